"""A topic's `history` is shortened while the bucket answers 404 NoSuchBucket for 4 s. No pack is lost.

docs/reference/semantics.md: once the change is answered, the new `history` holds for every channel, so a read message stays for at most
1.25 times as long. docs/operate/cold-history.md: while the bucket fails, the change "may not be answered until the bucket is back".
"""

# CONTROL=1 has the bucket answer 503 instead.
import asyncio
import os
import time

from cluster import Cluster
from s3 import Bucket
from verdict import judge, require, say

import runnel

CONTROL, HISTORY = os.environ.get("CONTROL") == "1", 24
bucket = Bucket()


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    async with runnel.Client(cluster.servers) as client:
        await client.admin.create_topic("chat", groups=[], history=90 * 86400, idle=90 * 86400)
        await client.send("c", "old", topic="chat")
        sent = time.time()
        await asyncio.sleep(HISTORY * 1.25)
        await client.send("c", "new", topic="chat")
        # An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(2)
        require(bucket.packs(), "No pack was written.")
        await run("cluster", "erase")

        bucket.failure = (503, b"") if CONTROL else (404, b"<Error><Code>NoSuchBucket</Code></Error>")
        change = client.admin.set_topic("chat", history=HISTORY, timeout=30)
        await asyncio.sleep(4)
        say("The change was answered during the outage:", change.done())
        bucket.failure = None
        await change
        await asyncio.sleep(3)
        held, age = [it.text for it in (await client.read("c", topic="chat")).messages], time.time() - sent
        require("new" in held, "The machine was too slow, and the new message has left the history too.")
        judge(
            "old" not in held,
            f"Under a history of {HISTORY} s, when the old message was {age:.0f} s old, a read gave {held}.",
        )


asyncio.run(main())
