"""A node misses a split, and only the lower half is moved off it. When it returns for a salvage, it deletes the last copy of the upper half.

docs/operate/disasters.md: a salvaged shard "has all that its remaining copy had received". The node is still one of that shard's three, and its
disk has every message. With CONTROL=1 it goes down just after the split, and not before.
"""

import asyncio
import os
import time

from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

import runnel

CONTROL, NAMES = os.environ.get("CONTROL") == "1", [f"c{number}" for number in range(100)]
# The low rate stands in for a large shard.
cluster = founded_by_init(4, shards=1, env=lambda _: {"RUNNEL_MOVE_RATE": "1MiB"})


def split():
    cluster.cli("cluster", "split", 1, check=True)
    time.sleep(2)


async def main():
    *lost, absent = sorted(cluster.status()["shards"][1]["nodes"])
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(client.send(name, name) for name in NAMES))
        require(cluster.comes_to_rest(), "The replicas did not catch up.")
    if CONTROL:
        split()
    cluster.kill(absent)
    if not CONTROL:
        split()
    async with runnel.Client(cluster.servers) as client:
        await client.ready()
        large = next(f"large{it}" for it in range(99) if client.locate(f"large{it}").shard == 2)
        for _ in range(150):
            await client.send(large, os.urandom(1_000_000))
        await asyncio.sleep(22)
        await client.admin.drain_node(absent)
        while absent in [*(shards := (await client.admin.describe()).shards)[1].nodes, *shards[1].leaving]:
            await asyncio.sleep(0.02)
        await asyncio.sleep(0.3)
        cluster.kill(*lost)
        say([(it.id, list(it.nodes), "leaving", list(it.leaving)) for it in shards])
        require(absent in [*shards[2].nodes, *shards[2].leaving], "The upper half has moved too.")
    cluster.start(absent)
    time.sleep(5)
    result = salvage(cluster, *lost)
    say(result.stdout, result.stderr, cluster.log(absent, 12))
    require(result.returncode != 3, "The salvage was refused.")
    async with runnel.Client(cluster.servers) as client:
        pages = await asyncio.gather(*(client.read(name) for name in NAMES), return_exceptions=True)
    errors = [page.code.name for page in pages if isinstance(page, Exception)]
    judge(
        not errors,
        f"Of {len(NAMES)} channels that node {absent} had on its disk, {len(errors)} can't be read: {set(errors)}.",
    )


asyncio.run(main())
