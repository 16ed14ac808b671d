"""One pack can't be fetched, and its shard then moves nothing more to the bucket, although that takes every upload.

The bucket answers 500 for that pack alone, as SeaweedFS does for an object on a dead volume server. The pack has a trimmed conversation,
whose rest is to be packed again, and every pass ends there. A channel's read messages must move once it has been quiet for `cold_after`,
or the disks fill. With CONTROL=1 the pack is missing altogether, and gets 404.
"""

import asyncio
import os
import time

from cluster import Cluster
from s3 import Bucket
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
unreadable, refusals = set(), []


def interfere(request):
    if request.key in unreadable:
        refusals.append(request.key)
        return request.answer(404 if CONTROL else 500)


bucket.interfere = interfere
cluster = Cluster(1, shards=1)


def run(*words):
    return cluster.cli(*words, check=True)


def packs():
    return {it for it in list(bucket.objects) if it.endswith(".cold")}


async def answer(turn):
    yield "Noted."


def move_to_bucket():
    run("cluster", "erase")  # It takes a checkpoint, from which packs are made.
    run("cluster", "set", "--cold-after", "100ms")
    run("cluster", "set", "--bucket", "s3://bucket/history")
    for _ in range(2):
        time.sleep(1.5)
        run("cluster", "erase")
    # This stands for the minutes between two passes.
    run("cluster", "set", "--cold-after", "never")


async def trim_a_cold_conversation():
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        for text in ["first", "second"]:
            began = time.time()
            await turns.send("old", text)
            await asyncio.sleep(3)
        serving.cancel()
        await asyncio.to_thread(move_to_bucket)
        require(await turns.trim("old", time.time() - began + 0.5) == 1, "No turn was trimmed.")


asyncio.run(trim_a_cold_conversation())
run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
require(packs(), "Nothing has moved.")
unreadable |= packs()
run("send", "-t", "chat", "new", "hello")
run("consume", "-t", "chat", "new", "-n", "1")
# This takes a checkpoint too. An erase would rightly wait for the pack, whose key opens a trimmed turn.
run("cluster", "prune-bucket", "--dry-run")
run("cluster", "set", "--cold-after", "100ms")
end = time.time() + 45
while packs() == unreadable and time.time() < end:
    time.sleep(1)
require(refusals or packs() != unreadable, "The pack was never asked for.")
say(cluster.log(1))
judge(
    packs() != unreadable,
    f"{len(packs() - unreadable)} packs were written, and the old one was asked for {len(refusals)} times.",
)
