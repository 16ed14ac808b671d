"""One node's syncs are very slow, and another's hang. One client reads a page. The other shards and that read must be served in 10 s."""
import asyncio, os, time
import runnel
from cluster import Cluster
from machine import Machine
from pulses import observe, require_quick, start_pulses
from verdict import judge, say

SYNC_MS = int(os.environ.get("SYNC_MS", 1500))


async def main():
    machines = {node: Machine() for node in (1, 2, 3)}
    cluster = Cluster(3, shards=6, env=lambda node: machines[node].env)
    pulses = await start_pulses(cluster)
    machines[2].set("sync_ms", SYNC_MS)
    await require_quick(pulses, 9, "with the slow disk alone")
    for knob in os.environ.get("HANG", "syncs_hang").split(","):
        machines[1].set(knob, 1)
    reads = {}

    async def read(shard, name):
        await asyncio.sleep(8)
        began, reads[shard] = time.time(), "never"
        try:
            # From the start, since the last messages alone would come from memory.
            count = len((await pulses.client.read(name, timeout=60)).messages)
        except runnel.Error as error:
            count = error.code.name
        reads[shard] = (round(time.time() - began, 1), count)
    if not os.environ.get("CONTROL"):
        for shard, name in pulses.channels.items():
            pulses.spawn(read(shard, name))
    is_well, summary = await observe(pulses, 45)
    are_read = all(it != "never" and it[0] <= 10 and isinstance(it[1], int) for it in reads.values())
    judge(is_well and are_read, f"With syncs of {SYNC_MS} ms beside a hung disk, {summary} Reads: {reads}")

asyncio.run(main())
