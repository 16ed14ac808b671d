"""Every round trip between three nodes takes two seconds, and nothing else is wrong. A send needs only one of them."""
import asyncio
from cluster import Cluster
from links import Links
from probes import connect, judge_slow_links

ROUND_TRIP, ROUNDS = 2000, 3


async def main():
    links, cluster = Links(), Cluster(3, shards=12)
    client, channels = await connect(cluster)
    links.slow_down(cluster.ids, ROUND_TRIP)
    await asyncio.sleep(30)
    await judge_slow_links(cluster, client, channels, ROUND_TRIP, ROUNDS)

asyncio.run(main())
