"""A topic without groups has `max_unread_bytes`. Its `history` is shortened, and most of a channel's messages, which are in the bucket, go.

docs/reference/limits.md: without groups, that limit counts what the channel holds. It holds one small message, so a send must be accepted.
"""

# CONTROL=1 sets no bucket.
import asyncio
import os

from cluster import Cluster
from s3 import Bucket
from verdict import judge, require

import runnel

CONTROL, HISTORY, LIMIT = os.environ.get("CONTROL") == "1", 24, 100_000
bucket = Bucket()


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    async with runnel.Client(cluster.servers) as client:
        await client.admin.create_topic(
            "chat", groups=[], history=90 * 86400, idle=90 * 86400, max_unread_bytes=LIMIT
        )
        await client.send("c", "x" * (LIMIT - 1000), topic="chat")
        await asyncio.sleep(HISTORY * 1.25)
        await client.send("c", "y" * 2000, topic="chat")
        # An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        if not CONTROL:
            await run("cluster", "set", "--cold-after", "100ms")
            await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(2)
        require(CONTROL or bucket.packs(), "No pack was written.")

        await client.admin.set_topic("chat", history=HISTORY)
        await asyncio.sleep(3)
        held = [len(it.body) for it in (await client.read("c", topic="chat")).messages]
        require(held == [2000], f"The channel should hold only its second message, and has {held}.")
        try:
            await client.send("c", "hello", topic="chat")
        except runnel.Refused as error:
            judge(
                False,
                f"The channel held 2000 bytes under a limit of {LIMIT}, and a send was refused: {error}",
            )
        judge(True, "The send was accepted.")


asyncio.run(main())
