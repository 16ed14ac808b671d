"""A user comes back to a conversation that has moved to the bucket, and sends a message while the bucket answers 503.

docs/operate/cold-history.md: while the bucket fails, sends "go on", and a turn in an old conversation only "can't begin, since its worker
replays that". So the message must be stored, and be answered once the bucket is back.
"""

# CONTROL=1 leaves the bucket working.
import asyncio
import os

from cluster import Cluster
from s3 import Bucket
from turn_servers import comes_to, statuses
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

bucket = Bucket()


async def answer(turn):
    yield "Noted."


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("chat", "first")
        require(await comes_to(turns, "chat", ["completed"], 20), "The first turn was not answered.")
        # An erase brings a checkpoint, to pack from.
        await asyncio.sleep(1)
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(12)
        require(bucket.packs(), "No pack was written.")

        bucket.failure = None if os.environ.get("CONTROL") == "1" else (503, b"")
        try:
            await turns.send("chat", "second")
        except runnel.Error as error:
            say(type(error).__name__, error)
        bucket.failure = None
        judge(
            await comes_to(turns, "chat", ["completed"] * 2, 15),
            f"After two sends the turns are {await statuses(turns, 'chat')}.",
        )
        serving.cancel()


asyncio.run(main())
