"""A node dies with a split in its log, and only the lower half is moved off it. When it returns for a salvage, it deletes the last copy of the upper half.

docs/operate/disasters.md: a salvaged shard "has all that its remaining copy had received". With CONTROL=1 it dies just before the split.
"""

import asyncio
import os
import time
import zlib

from cluster import Knob, shim
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

import runnel

CONTROL, NAMES = os.environ.get("CONTROL") == "1", [f"c{number}" for number in range(100)]
LARGE = next(f"large{it}" for it in range(99) if zlib.crc32(b"default\0large%d" % it) * 0x9E3779B1 & 1 << 31)
syncs = {node: Knob() for node in range(1, 5)}
# The low rate stands in for a large shard.
cluster = founded_by_init(
    4, shards=1, env=lambda node: {"RUNNEL_MOVE_RATE": "64KiB"} | shim(SHIM_SYNC=syncs[node])
)


async def main():
    shard = cluster.status()["shards"][1]
    absent = max(set(shard["nodes"]) - {shard["leader"]})
    lost = sorted(set(shard["nodes"]) - {absent})
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(client.send(name, name) for name in NAMES))
        for _ in range(40):
            await client.send(LARGE, os.urandom(300_000))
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
        await client.admin.drain_node(absent)
        while absent in [*(shards := (await client.admin.describe()).shards)[1].nodes, *shards[1].leaving]:
            await asyncio.sleep(0.02)
        await asyncio.sleep(0.5)
        cluster.kill(*lost)
        require(absent in [*shards[2].nodes, *shards[2].leaving], "The upper half has moved too.")
    cluster.start(absent)
    time.sleep(5)
    result = salvage(cluster, *lost)
    say(result.stdout, result.stderr, cluster.log(absent, 7))
    require(result.returncode != 3, "The salvage was refused.")
    async with runnel.Client(cluster.servers) as client:
        pages = await asyncio.gather(*(client.read(name) for name in NAMES), return_exceptions=True)
    errors = [page.code.name for page in pages if isinstance(page, Exception)]
    judge(
        not errors,
        f"Of {len(NAMES)} channels that node {absent} had on its disk, {len(errors)} can't be read: {set(errors)}.",
    )


asyncio.run(main())
