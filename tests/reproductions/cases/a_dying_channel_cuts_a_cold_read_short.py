"""A plain `read` waits for a failing bucket, while its channel is deleted and erased.

docs/internals/reads.md: a plain read ends only at its limit, at about 1 MiB or at the channel's end, or else fails.
"""

# CONTROL=1 leaves the deletion out.
import asyncio
import os

from cluster import Cluster
from s3 import Bucket
from verdict import judge, require

import runnel

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    client = await runnel.Client(cluster.servers, timeout=30)
    await client.append("c", ["old"] * 40, topic="streams")
    await run("cluster", "erase")
    await run("cluster", "set", "--cold-after", "100ms")
    await run("cluster", "set", "--bucket", "s3://bucket/history")
    await asyncio.sleep(2)
    require(bucket.packs(), "No pack was written.")
    await run("cluster", "set", "--cold-after", "never")
    await client.append("c", ["new"] * 40, topic="streams")
    await run("cluster", "erase")
    # The leader must not have the messages in memory.
    cluster.kill(*cluster.ids)
    await asyncio.to_thread(cluster.found)
    await client.inspect("c", topic="streams")

    bucket.failure = (503, b"")
    read = client.read("c", topic="streams")
    await asyncio.sleep(0.3)
    if not CONTROL:
        # The reader's own deletion would wait for its read.
        async with runnel.Client(cluster.servers, timeout=30) as deleter:
            await deleter.delete("c", topic="streams")
    await run("cluster", "erase")
    require(not read.done(), "The read did not wait for the bucket.")
    bucket.failure = None
    try:
        page = await read
    except runnel.Refused as error:
        require(error.code.name != "UNAVAILABLE", "The erase took so long that the read gave the bucket up.")
        judge(not CONTROL, f"The read failed: {error}")
    judge(
        len(page.messages) == 80,
        f"The read gave {len(page.messages)} of 80 messages, and the end {page.end}.",
    )


asyncio.run(main())
