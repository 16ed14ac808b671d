"""Agent servers attach to backlogs and are restarted, on disks whose reads take 0.1 ms. When all have gone, another client reads one message."""
import asyncio, os, time
import runnel
from cluster import Cluster, Knob, addr, scattered, shim
from verdict import judge, require, say

# With RESTARTS=1 the case passes. There are never more than AGENTS of them at a time.
AGENTS, HOLDS, RESTARTS = 10, 16, int(os.environ.get("RESTARTS", 15))
READ_MICROS, MESSAGES = int(os.environ.get("READ_MICROS", 100)), 500


async def timed_read(client):
    began = time.time()
    try:
        await client.read("transcript")
        return round(time.time() - began, 2)
    except runnel.Error as error:
        return error.code.name


async def total(cluster, counter):
    return sum([(await runnel.node_status(addr(node))).counters[counter] for node in cluster.ids])


async def main():
    delay = Knob()
    cluster = Cluster(3, shards=1, env=lambda node: scattered(shim(SHIM_READ=delay), 126))
    bystander = runnel.Client(cluster.servers)
    await bystander.send("transcript", b"hello")
    for agent in range(AGENTS):
        await asyncio.gather(*(bystander.append(f"backlog{agent}-{n}", [os.urandom(100)] * MESSAGES) for n in range(HOLDS)))
    # Until the backlogs have left the nodes' memory.
    await asyncio.sleep(11)
    delay.set(READ_MICROS)
    before = await timed_read(bystander)
    require(isinstance(before, float) and before < 1, f"A read gave {before} at the start.")

    async def live_briefly(agent):
        async with runnel.Client(cluster.servers) as client:
            await asyncio.gather(*(client.attach(f"backlog{agent}-{n}") for n in range(HOLDS)))
            await asyncio.sleep(0.2)

    for _ in range(RESTARTS):
        await asyncio.gather(*map(live_briefly, range(AGENTS)))
    await asyncio.sleep(1)
    require(await total(cluster, "holds") == 0, "Some holds have outlived their clients.")
    began, reads = time.time(), await total(cluster, "segment_reads")
    first = outcome = await timed_read(bystander)
    while not isinstance(outcome, float) and time.time() < began + 120:
        outcome = await timed_read(bystander)
    waited, wasted = time.time() - began, await total(cluster, "segment_reads") - reads
    say(f"With no hold left, the nodes read {wasted} messages in {waited:.0f} s.")
    judge(isinstance(first, float), f"After all agent servers had gone, a read of one message gave {first}. One succeeded after {waited:.0f} s.")

asyncio.run(main())
