"""Shards are handed to a node that has come back, while a distant server holds a channel in each and loses no connection."""
import asyncio, time
from callers import client_at
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge, require

SERVER = 2


async def main():
    links, cluster = Links(), Cluster(3, shards=12)
    client, channels = await connect(cluster)
    cluster.kill(1)
    server = client_at(SERVER, cluster.servers)
    holds = [await server.attach(name) for name in channels.values()]
    links.harm(both_ways([SERVER], [host(node) for node in cluster.ids]), 50)
    cluster.start(1)
    answers, hidden, end = 0, set(), time.time() + 40
    while time.time() < end and sum(client.locate(name).leader == 1 for name in channels.values()) < 3:
        for name in channels.values():
            answers += 1
            if (await client.inspect(name)).groups["default"].holder is None:
                hidden.add(name)
    require(time.time() < end, "The node that came back was given no shards.")
    # A commit that succeeds shows that its hold has been in force all along.
    for hold in holds:
        await hold.commit(await hold.next())
    judge(not hidden, f"In {answers} answers, `inspect` said that nobody held {len(hidden)} of {len(holds)} channels whose holds never ended.")

asyncio.run(main())
