"""A node dies with a split in its log, and the lower half gains the fourth node. The other two are lost.

The salvage says that the upper half "will go on from the one copy" on that node, and then starts it empty.
docs/operate/disasters.md: a salvaged shard "has all that its remaining copy had received". With CONTROL=1 the node dies once it has started the child.
"""

import asyncio
import os
import time

from cluster import Knob, shim
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

import runnel

CONTROL, NAMES = os.environ.get("CONTROL") == "1", [f"c{number}" for number in range(100)]
syncs = {node: Knob() for node in range(1, 5)}
cluster = founded_by_init(4, shards=1, env=lambda node: shim(SHIM_SYNC=syncs[node]))


async def main():
    shard = cluster.status()["shards"][1]
    absent = max(set(shard["nodes"]) - {shard["leader"]})
    lost = sorted(set(shard["nodes"]) - {absent})
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(client.send(name, name) for name in NAMES))
        require(cluster.comes_to_rest(), "The replicas did not catch up.")
        # Slow syncs only widen the time between the split's entry and the child's start.
        syncs[absent].set(0 if CONTROL else 100)
        split = asyncio.create_task(
            asyncio.to_thread(cluster.cli, "cluster", "split", 1, "--deadline", "60s", check=True)
        )
        while "splitting" not in cluster.log(shard["leader"], 20):
            await asyncio.sleep(0.002)
        await asyncio.sleep(0.25)
        cluster.kill(absent)
        syncs[absent].set(0)
        require(("split off" in cluster.log(absent, 20)) == CONTROL, "The node died at the wrong moment.")
        await split
        await asyncio.sleep(1)
        shards = (await client.admin.describe()).shards
        cluster.kill(*lost)
        say([(it.id, list(it.nodes), "leaving", list(it.leaving)) for it in shards])
        require(
            {absent, 4} <= set(shards[1].nodes) and 4 not in shards[2].nodes,
            "The halves were placed in another way.",
        )
    cluster.start(absent)
    time.sleep(5)
    result = salvage(cluster, *lost)
    say(result.stdout, result.stderr, cluster.log(absent, 7))
    require(result.returncode == 0, "The salvage failed.")
    async with runnel.Client(cluster.servers) as client:
        pages = await asyncio.gather(*(client.read(name) for name in NAMES), return_exceptions=True)
    errors = [page.code.name for page in pages if isinstance(page, Exception)]
    judge(
        not errors,
        f"Of {len(NAMES)} channels that node {absent} had on its disk, {len(errors)} can't be read: {set(errors)}.",
    )


asyncio.run(main())
