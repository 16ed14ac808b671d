"""A node dies with a split in its log. The upper half splits further, the node is drained, and the other two are lost meanwhile.

The salvage says that shards 1 and 4 "will go on from the one copy" on that node, and shards 2 and 3, which lie between, from another.
docs/operate/disasters.md: a salvaged shard "has all that its remaining copy had received". With CONTROL=1 the node dies just before the split.
"""

import asyncio
import os
import time
import zlib

from cluster import Knob, shim
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

import runnel

CONTROL, NAMES = os.environ.get("CONTROL") == "1", [f"c{number}" for number in range(200)]
syncs = {node: Knob() for node in range(1, 5)}
# The low rate stands in for large shards.
cluster = founded_by_init(
    3, shards=1, env=lambda node: {"RUNNEL_MOVE_RATE": "64KiB"} | shim(SHIM_SYNC=syncs[node])
)


def name_in(eighth):
    return next(
        f"large{it}"
        for it in range(999)
        if zlib.crc32(b"default\0large%d" % it) * 0x9E3779B1 >> 29 & 7 == eighth
    )


async def unreadable():
    async with runnel.Client(cluster.servers) as client:
        pages = await asyncio.gather(*(client.read(name) for name in NAMES), return_exceptions=True)
    return [page.code.name for page in pages if isinstance(page, Exception)]


async def main():
    shard = cluster.status()["shards"][1]
    absent = max(set(shard["nodes"]) - {shard["leader"]})
    lost = sorted(set(shard["nodes"]) - {absent})
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(client.send(name, name) for name in NAMES))
        for name in [name_in(0), name_in(7)] * 40:
            await client.send(name, os.urandom(300_000))
        require(cluster.comes_to_rest(), "The replicas did not catch up.")
        # Slow syncs only widen the time between the split's entry and the child's start.
        syncs[absent].set(100)
        if CONTROL:
            cluster.kill(absent)
        split = asyncio.create_task(
            asyncio.to_thread(cluster.cli, "cluster", "split", 1, "--deadline", "60s", check=True)
        )
        while "splitting" not in cluster.log(shard["leader"], 20):
            await asyncio.sleep(0.002)
        await asyncio.sleep(0.25)
        cluster.kill(absent)
        syncs[absent].set(0)
        require("split off" not in cluster.log(absent, 20), "The node had started the child already.")
        await split
        for further in 2, 3:
            await asyncio.sleep(1)
            cluster.cli("cluster", "split", further, check=True)
        cluster.start(4, join=True)
        await asyncio.sleep(3)
        await client.admin.drain_node(absent)
        await asyncio.sleep(3)
        left = {it.id for it in (await client.admin.describe()).shards if absent in [*it.nodes, *it.leaving]}
        cluster.kill(*lost)
        require(left == {1, 4}, f"The node is left with the shards {left}.")
    cluster.start(absent)
    time.sleep(5)
    result = salvage(cluster, *lost)
    say(result.returncode, result.stdout, result.stderr, cluster.log(absent, 9))
    require(result.returncode != 3, "The salvage was refused.")
    if errors := await unreadable():
        say(f"{len(errors)} channels can't be read: {set(errors)}. The node is restarted.")
        cluster.show_status()
        cluster.kill(absent)
        cluster.start(absent)
        time.sleep(8)
        errors = await unreadable()
    judge(
        not errors,
        f"Of {len(NAMES)} channels that node {absent} had on its disk, {len(errors)} can't be read: {set(errors)}.",
    )


asyncio.run(main())
