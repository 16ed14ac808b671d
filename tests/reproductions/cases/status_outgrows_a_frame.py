"""A node leads 64 shards, each of which has something unread in 250 topics with long names."""
import asyncio
import runnel
from cluster import Cluster, addr
from descriptions import Description
from verdict import judge, say


async def main():
    cluster = Cluster(1, shards=64)
    client = runnel.Client(cluster.servers)
    topics = [f"{n:03}".ljust(255, "x") for n in range(250)]
    for at in range(0, len(topics), 25):
        await asyncio.gather(*[client.admin.create_topic(topic, timeout=60) for topic in topics[at:at + 25]])
    description = Description(await client.admin.describe())
    for topic in topics:
        names = {description.shard_of(topic.encode(), b"%d" % n): str(n) for n in range(600)}
        await asyncio.gather(*[client.send(name, b"x", topic=topic) for name in names.values()])
    status = await asyncio.to_thread(cluster.cli, "cluster", "status")
    say("Status:", (status.stdout + status.stderr)[:300])
    try:
        unread = sum(topic.unread_channels for topic in (await runnel.node_status(addr(1))).topics)
    except runnel.Error as error:
        judge(False, f"The node's status could not be read: {error}")
    judge(status.returncode == 0, f"The node's status has {unread} unread channels, and the command ended with {status.returncode}.")

asyncio.run(main())
