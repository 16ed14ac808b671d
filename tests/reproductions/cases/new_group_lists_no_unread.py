"""A group is added to a topic with many channels, and its unread channels are listed as soon as that is answered."""
import asyncio
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

CHANNELS = 100_000


async def main():
    cluster = Cluster(3, shards=3)
    client, _ = await connect(cluster)
    await client.admin.create_topic("chat", groups=[])
    for first in range(0, CHANNELS, 2000):
        await asyncio.gather(*[client.send(f"chat{n:06}", b"hello", topic="chat") for n in range(first, first + 2000)])
    await asyncio.sleep(11)

    async def listed():
        return len([it async for it in client.channels("chat0999", topic="chat", unread=True, group="audit")])

    await client.admin.set_topic("chat", add_groups=["audit"])
    unread = (await client.inspect("chat099999", topic="chat")).groups["audit"].unread
    at_once = await listed()
    await asyncio.sleep(20)
    later = await listed()
    say(f"Inspect shows {unread} unread. The listing had {at_once} of 100 channels at once, and {later} after 20 s.")
    require(unread == 1 and later == 100, "The group did not start at the oldest message.")
    judge(at_once == 100, f"The listing of unread channels succeeded with {at_once} of 100, after the new group had been answered.")

asyncio.run(main())
