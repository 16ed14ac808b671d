"""A leader reaches only one other node, whose disk is a little slow. It has too few witnesses to confirm anything, and must hand over.

The promise (guarantee 11): a shard serves within 10 s while a majority of its replicas can reach each other. All nodes but the first do.
SYNC gives the milliseconds of node 2's syncs. SYNC=0 and CUT=0 are controls. With ALL=1 every disk is that slow.
"""

import asyncio
import os

from cluster import Cluster, Knob, shim
from links import Links, both_ways, host
from pulses import observe, require_quick, start_pulses
from verdict import judge

NODES, SYNC = int(os.environ.get("NODES", 5)), int(os.environ.get("SYNC", 300))


async def main() -> None:
    links, knobs = Links(), [Knob() for _ in range(NODES)]
    cluster = Cluster(NODES, shards=4 * NODES, env=lambda node: shim(SHIM_SYNC=knobs[node - 1]))
    pulses = await start_pulses(cluster)
    for knob in knobs if os.environ.get("ALL") else knobs[1:2]:
        knob.set(SYNC)
    await require_quick(pulses, 8, "with slow syncs alone")
    if os.environ.get("CUT") != "0":
        links.cut(both_ways([host(1)], [host(node) for node in cluster.ids[2:]]))
    is_well, summary = await observe(pulses, 30)
    cluster.show_status()
    judge(is_well, f"With syncs of {SYNC} ms, {summary}")


asyncio.run(main())
