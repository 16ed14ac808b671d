"""Every round trip between three nodes takes two seconds, and nothing else is wrong. A send needs only one of them."""
import asyncio
from cluster import Cluster
from links import Links
from probes import connect, failing, probe, tally
from verdict import judge, say

ROUND_TRIP, ROUNDS = 2000, 3


async def main():
    links, cluster = Links(), Cluster(3, shards=12)
    client, channels = await connect(cluster)
    links.slow_down(cluster.ids, ROUND_TRIP)
    await asyncio.sleep(30)
    failed = 0
    for _ in range(ROUNDS):
        outcomes = await probe(client, channels, 10)
        say("Sends that were given 10 s:", tally(outcomes))
        failed += len(failing(outcomes))
    cluster.show_status()
    judge(not failed, f"With all three nodes up and a round trip of {ROUND_TRIP} ms, {failed} of {ROUNDS * len(channels)} "
                      "sends were not acknowledged within 10 s.")

asyncio.run(main())
