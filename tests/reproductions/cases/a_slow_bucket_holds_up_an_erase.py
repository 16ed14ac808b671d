"""Forty old conversations are trimmed while the bucket takes 3 s for each read. Then a channel that never moved is deleted and erased.

docs/guarantees.md: "Nothing else waits for the bucket, except the answer to a change of `history`". So `runnel cluster erase`, which
takes about 2 s here, must end within 45 s.
"""

# CONTROL=1 leaves the bucket quick.
import asyncio
import os
import time

from cluster import Cluster
from s3 import Bucket
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

CONTROL, NAMES = os.environ.get("CONTROL") == "1", [f"chat-{number}" for number in range(40)]
bucket = Bucket()


async def answer(turn):
    yield "Noted."


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await asyncio.gather(*[turns.send(name, "first") for name in NAMES])
        await asyncio.sleep(4)
        between = time.time() - 1
        await asyncio.gather(*[turns.send(name, "second") for name in NAMES])
        await asyncio.sleep(2)
        serving.cancel()
        # An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(2)
        require(bucket.packs(), "No pack was written.")
        await run("cluster", "set", "--cold-after", "never")
        for name in NAMES:
            require(await turns.trim(name, time.time() - between) == 1, "A turn was not trimmed.")
        await run("cluster", "erase")

        if not CONTROL:
            bucket.interfere = lambda request: request.command == "GET" and time.sleep(3)
        await run("cluster", "set", "--cold-after", "100ms")
        await asyncio.sleep(2)
        await client.send("alice", "secret")
        await client.delete("alice", force=True)
        began = time.time()
        erased = await asyncio.to_thread(cluster.cli, "cluster", "erase", "--timeout", "45s")
        say(erased.stdout.strip(), erased.stderr.strip().rpartition("\n")[2])
        judge(
            erased.returncode == 0,
            f"The erase ended with {erased.returncode} after {time.time() - began:.0f} s.",
        )


asyncio.run(main())
