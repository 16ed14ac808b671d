"""A group is added to a topic with many channels, the disks become nearly full, and the group's pool tries to consume."""
import asyncio, os, shutil, time
import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require, say

CHANNELS = 100_000
# With FREE_MIB=600 the disks never become nearly full, and the case passes.
FREE_MIB = int(os.environ.get("FREE_MIB", 110))


async def main():
    cluster = Cluster(3, shards=3, disk_mib=900)
    client, _ = await connect(cluster)
    await client.admin.create_topic("chat", groups=[])
    for first in range(0, CHANNELS, 2000):
        await asyncio.gather(*[client.send(f"chat{n:06}", b"hello", topic="chat") for n in range(first, first + 2000)])
    await asyncio.sleep(11)

    await client.admin.set_topic("chat", add_groups=["audit"])
    for node in cluster.ids:
        with open(f"{cluster.disk(node)}/other", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(cluster.disk(node)).free - (FREE_MIB << 20)))
    await asyncio.sleep(6)
    consumed = set()

    async def consume(loan):
        async for message in loan:
            await loan.commit(message)
            consumed.add(loan.channel)

    async def wait_for_all(seconds):
        end = time.time() + seconds
        while len(consumed) < 100 and time.time() < end:
            await asyncio.sleep(0.2)
        return len(consumed)

    pool = asyncio.create_task(client.join(topic="chat", group="audit", prefix="chat0999").run(consume))
    while_full = await wait_for_all(60)
    say(f"The pool consumed {while_full} of its 100 channels.")
    await asyncio.to_thread(cluster.show_status)
    if while_full < 100:
        async with client.attach("chat099899", topic="chat", group="audit") as hold:
            await hold.commit(await hold.next())
        say("A named attach, a delivery and a commit all work meanwhile.")
        for node in cluster.ids:
            os.remove(f"{cluster.disk(node)}/other")
        require(await wait_for_all(60) == 100, "The pool did not work even with room.")
        say("With room, the pool consumed all.")
    judge(while_full == 100, f"With {FREE_MIB} MiB free beside the reserve, the new group's pool was lent {while_full} of 100 unread channels in 60 s.")

asyncio.run(main())
