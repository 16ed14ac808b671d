"""Two of three nodes have slow syncs, and nothing fails. A handover must not keep a message waiting for over 10 s."""
# SYNCS gives each node's milliseconds. SYNCS=2000,2000,0 is a control, in which no leader hands over.
import asyncio, os
from cluster import Cluster, Knob, shim
from pulses import observe, start_pulses
from verdict import judge

SYNCS = [int(it) for it in os.environ.get("SYNCS", "2000,1500,0").split(",")]


async def main():
    knobs = [Knob() for _ in SYNCS]
    cluster = Cluster(3, shards=6, env=lambda node: shim(SHIM_SYNC=knobs[node - 1]))
    pulses = await start_pulses(cluster)
    for knob, millis in zip(knobs, SYNCS):
        knob.set(millis)
    is_well, summary = await observe(pulses, 30)
    judge(is_well, f"With syncs of {SYNCS} ms, {summary}")

asyncio.run(main())
