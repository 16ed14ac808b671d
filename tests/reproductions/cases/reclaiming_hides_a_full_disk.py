"""Nodes reclaim a segment of tiny messages from disks whose reads take 200 ms, while something else fills one disk."""
import asyncio, os, shutil, time
import runnel
from cluster import Cluster, Knob, addr, shim
from verdict import judge, require, say


async def counters(node):
    return (await runnel.node_status(addr(node))).counters


async def main():
    slow = Knob()
    cluster = Cluster(1, shards=1, disk_mib=2048, env=lambda node: shim(SHIM_READ=slow))
    client = runnel.Client(cluster.servers)
    await client.admin.create_topic("tokens", history=1)
    for n in range(200):
        await client.append(f"answer-{n}", [b"xxxx"] * 500, topic="tokens")
    await client.admin.create_topic("bulk", groups=[], history=1)
    slow.set(200_000)
    for n in range(80):
        await client.send("bulk", os.urandom(1 << 19), topic="bulk")
    before = (await counters(1))["segment_reads"]
    end = time.time() + 60
    while (await counters(1))["segment_reads"] < before + 2000:
        require(time.time() < end, "The node did not begin to reclaim the segment.")
        await client.send("bulk", b"x", topic="bulk")
        await asyncio.sleep(0.5)

    with open(cluster.disk(1) + "/other", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(cluster.disk(1)).free - (100 << 20))
    # A step that has ended has freed a segment, and the disk is then rightly not nearly full.
    is_under_way = (await counters(1))["segments_reclaimed"] == 0
    require(is_under_way and shutil.disk_usage(cluster.disk(1)).free <= 100 << 20, "The step of reclaiming ended too soon.")
    began = time.time()
    while time.time() < began + 30:
        try:
            await client.send("bulk", b"x", topic="bulk")
        except runnel.Error as error:
            require(error.code.name == "DISK_FULL", f"A send failed: {error}")
            break
        await asyncio.sleep(0.2)
    took = time.time() - began
    say("Reads of segments meanwhile:", (await counters(1))["segment_reads"] - before)
    judge(took < 5, f"The node took sends for {took:.1f} s after its disk had become nearly full.")

asyncio.run(main())
