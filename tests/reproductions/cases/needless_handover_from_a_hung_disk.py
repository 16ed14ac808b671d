"""One node's syncs take 2 s, and another's hang. Nobody reads a backlog, so a handover must not keep a message waiting for over 10 s."""
# With CONTROL=1 no disk hangs. SYNC_MS sets how slow the slow one is.
import asyncio, os
from cluster import Cluster
from machine import Machine
from pulses import observe, require_quick, start_pulses
from verdict import judge

SYNC_MS = int(os.environ.get("SYNC_MS", 2000))


async def main():
    machines = {node: Machine() for node in (1, 2, 3)}
    cluster = Cluster(3, shards=6, env=lambda node: machines[node].env)
    pulses = await start_pulses(cluster)
    machines[2].set("sync_ms", SYNC_MS)
    await require_quick(pulses, 9, "with the slow disk alone")
    machines[1].set("syncs_hang", int(not os.environ.get("CONTROL")))
    is_well, summary = await observe(pulses, 45)
    judge(is_well, f"With syncs of {SYNC_MS} ms beside a hung disk, {summary}")

asyncio.run(main())
