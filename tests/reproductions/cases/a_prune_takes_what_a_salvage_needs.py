"""While one node is down, a conversation in the bucket is deleted, and the bucket is pruned. The other two nodes are lost.

docs/operate/disasters.md: a salvaged shard "has all that its remaining copy had received". That copy had received the second turn, and
not the deletion, so the turn must be read after the salvage.
"""

# CONTROL=1 leaves out the prune.
import asyncio
import os
import re
import time

from cluster import Cluster, addr
from s3 import Bucket
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

bucket = Bucket()


async def answer(turn):
    yield "Noted."


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)

    async def await_packs(count):
        end = time.time() + 30
        while sum(name.endswith(".cold") for name in list(bucket.objects)) < count:
            require(time.time() < end, "Too few packs were written.")
            # It brings a checkpoint, to pack from.
            await run("cluster", "prune-bucket", "--dry-run")
            await asyncio.sleep(1)
        await asyncio.sleep(2)

    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("chat", "first")
        await turns.send("chat", "second")
        await asyncio.sleep(2)
        serving.cancel()
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await await_packs(1)
        cluster.kill(1)
        await asyncio.sleep(3)
        await turns.delete("chat")
        if os.environ.get("CONTROL") != "1":
            pruned = await asyncio.to_thread(bucket.prune_twice, cluster.cli, "--wait", "10s")
            say(pruned.stdout.strip(), pruned.stderr.strip())

    cluster.kill(2, 3)
    cluster.start(1)
    await asyncio.sleep(3)
    asked = cluster.cli("cluster", "salvage", "--lost", "2,3")
    flag = re.search(r"--accept-data-loss (\w+)", asked.stdout + asked.stderr)
    require(flag, f"No salvage was offered: {asked.stderr}")
    await run("cluster", "salvage", "--lost", "2,3", "--accept-data-loss", flag[1], "--ignore-backups")
    # Until its next checkpoint, a node takes a missing pack for a passing failure.
    await run("cluster", "prune-bucket", "--dry-run")
    async with runnel.Client(addr(1)) as client:
        try:
            read = [turn["content"] for turn in await (await Turns.open(client)).read("chat")]
        except runnel.Error as error:
            judge(False, f"After the salvage, a read of the conversation was refused: {error}")
        judge("second" in read, f"After the salvage the conversation has {read}.")


asyncio.run(main())
