"""A survivor has missed a split, and has the last copy of the upper half. The lower half keeps its majority. Neither serves after the salvage.

docs/operate/disasters.md: a salvage "ends when every shard has a leader", and a salvaged shard has all that its remaining copy had received.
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
ABSENT, DRAINED, SHARDS = 5, 4, 5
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
        # Another shard may have been on all three lost nodes.
        failed = [it for it in failed if client.locate(it[0]).shard in (parent, child)]
        return len(failed), sorted({(client.locate(name).shard, error.code.name) for name, error in failed})


def split_all():
    for shard in range(1, SHARDS + 1):
        cluster.cli("cluster", "split", shard, check=True)
    time.sleep(0.3)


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
    if placed[it] != placed[it + SHARDS]
    and ABSENT in placed[it] & placed[it + SHARDS]
    and DRAINED not in placed[it]
]
# The control's shards may have been evened out in another way. It then loses the same nodes.
parted = parted or [it for it in range(1, SHARDS + 1) if CONTROL and placed[it + SHARDS] == {1, 2, ABSENT}]
require(parted, "The drain has parted no two halves.")
parent, child = parted[0], parted[0] + SHARDS
lost = sorted(placed[child] - {ABSENT} | {DRAINED})
say(
    f"Shard {parent} is on {placed[parent]}, and its upper half {child} on {placed[child]}. Nodes {lost} are lost."
)
cluster.kill(*lost)
cluster.start(ABSENT)
time.sleep(5)
result = salvage(cluster, *lost)
say("The salvage ended with", result.returncode, result.stdout, result.stderr)
require(result.returncode != 3, "The salvage was refused.")
if result.returncode:
    again = salvage(cluster)
    say("A second one ended with", again.returncode, again.stdout, again.stderr)
    say(cluster.log(ABSENT, 3))
count, shards = asyncio.run(unreadable())
cluster.show_status()
judge(
    not result.returncode and not count,
    f"The salvage ended with {result.returncode}. Afterwards {count} of {len(NAMES)} channels can't be read: {shards}.",
)
