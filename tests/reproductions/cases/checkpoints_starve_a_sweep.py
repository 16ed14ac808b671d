"""A topic is recounted on a cold disk whose reads take 5 ms, under slow reads by a client and frequent checkpoints."""
import asyncio, os, shutil, time
import runnel
from cluster import Cluster, Knob, addr, shim
from verdict import judge, require, say


async def main():
    slow = Knob()
    cluster = Cluster(1, shards=1, env=lambda node: shim(SHIM_READ=slow))
    client = runnel.Client(cluster.servers)
    await client.admin.create_topic("chat")
    for at in range(0, 2000, 500):
        await asyncio.gather(*[client.send(f"c{n}", b"x", topic="chat") for n in range(at, at + 500)])
    await client.append("long", [b"x"] * 1000)
    await asyncio.sleep(11)
    slow.set(int(os.environ.get("READ_US", 5000)))

    async def read(reader):
        while True:
            await asyncio.gather(reader.read("long", timeout=60), return_exceptions=True)

    async def write():
        while True:
            await asyncio.gather(client.send("busy", b"x"), asyncio.sleep(0.1), return_exceptions=True)

    tasks = [asyncio.create_task(read(runnel.Client(cluster.servers))) for _ in range(9)] + [asyncio.create_task(write())]
    await asyncio.sleep(1)
    await client.admin.set_topic("chat", idle=7200)
    began = time.time()
    while time.time() < began + 60:
        status = await runnel.node_status(addr(1))
        census = next(it for it in status.topics if it.topic == "chat")
        if not census.is_incomplete:
            break
        await asyncio.sleep(0.5)
    judge(not census.is_incomplete, f"After {time.time() - began:.0f} s and {status.counters['checkpoints']} checkpoints, "
                                    f"{census.channels} of 2000 channels had been counted.")

asyncio.run(main())
