"""A survivor has missed a split, and the lower half is salvaged from it. The upper half, which kept its majority, then has no leader.

docs/operate/disasters.md: a salvage "ends when every shard has a leader", and shards that had a majority pause for a fraction of a second.
With CONTROL=1 the survivor goes down just after the splits, and not before.
"""

import asyncio
import os
import time

from cluster import addr
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL") == "1"
ABSENT, DRAINED, SHARDS = 5, 4, 10
NAMES = [f"c{number}" for number in range(200)]
cluster = founded_by_init(5, shards=SHARDS)


async def fill():
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(client.send(name, name) for name in NAMES))


async def unreadable():
    async with runnel.Client(cluster.servers) as client:
        pages = await asyncio.gather(*(client.read(name) for name in NAMES), return_exceptions=True)
        failed = [
            (name, page) for name, page in zip(NAMES, pages, strict=False) if isinstance(page, Exception)
        ]
        return len(failed), sorted({(client.locate(name).shard, error.code.name) for name, error in failed})


def split_all():
    for shard in range(1, SHARDS + 1):
        cluster.cli("cluster", "split", shard, check=True)
    time.sleep(2)


asyncio.run(fill())
time.sleep(1)
if CONTROL:
    split_all()
cluster.kill(ABSENT)
if not CONTROL:
    split_all()
cluster.cli("node", "drain", addr(DRAINED), "--no-wait", check=True)
time.sleep(12)
placed = {shard["shard"]: set(shard["nodes"]) for shard in cluster.status()["shards"]}
parted = [
    it
    for it in range(1, SHARDS + 1)
    if placed[it] != placed[it + SHARDS] and ABSENT in placed[it] & placed[it + SHARDS]
]
require(parted, "The drain has parted no two halves.")
parent, child = parted[0], parted[0] + SHARDS
lost = sorted(placed[parent] - {ABSENT})
say(
    f"Shard {parent} is on {placed[parent]}, and its upper half {child} on {placed[child]}. Nodes {lost} are lost."
)
cluster.kill(*lost)
cluster.start(ABSENT)
time.sleep(5)
result = salvage(cluster, *lost)
say("The salvage ended with", result.returncode, result.stdout, result.stderr)
require(result.returncode != 3, "The salvage was refused.")
count, shards = asyncio.run(unreadable())
cluster.show_status()
judge(
    not result.returncode and not count,
    f"The salvage ended with {result.returncode}. Afterwards {count} of {len(NAMES)} channels can't be read: {shards}.",
)
