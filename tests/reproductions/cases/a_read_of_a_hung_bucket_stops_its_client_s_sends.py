"""One read waits for a bucket that hangs, and its client's sends to other channels of that shard stop until the read has ended.

Only the read may wait for the bucket. But it counts as the session's oldest awaited call, and no call leaves the client that is more than
65,535 numbers above that one. With CONTROL=1 another client makes the read.
"""

import asyncio
import os
import time

import s3
from cluster import Cluster
from verdict import judge, require, say

import runnel

STREAMS, PER_S, SECONDS = 200, int(os.environ.get("PER_S", 100)), 12


async def main() -> None:
    bucket = s3.Bucket()
    cluster = Cluster(3, shards=3)
    cluster.cli("cluster", "set", "--bucket", "s3://bucket/history", check=True)
    cluster.cli("cluster", "set", "--cold-after", "200ms", check=True)
    server, other = runnel.Client(cluster.servers), runnel.Client(cluster.servers)
    await asyncio.gather(*[server.send("old", os.urandom(10_000), topic="streams") for _ in range(200)])
    for _ in range(600):
        if bucket.packs():
            break
        await asyncio.sleep(0.1)
    require(bucket.packs(), "Nothing moved to the bucket.")
    await asyncio.sleep(12)
    shard = server.locate("old", topic="streams").shard
    names = [name for n in range(10 * STREAMS) if server.locate(name := f"answer-{n}").shard == shard][
        :STREAMS
    ]
    bucket.interfere = lambda request: time.sleep(60)
    reading = (other if os.environ.get("CONTROL") else server).read("old", topic="streams")
    writers, waits, end = [server.writer(name) for name in names], [], time.time() + SECONDS

    async def chat() -> None:
        while time.time() < end:
            began = time.time()
            await server.send(names[0], "hello")
            waits.append(time.time() - began)
            await asyncio.sleep(0.05)

    chatting, began, written = asyncio.create_task(chat()), time.time(), 0
    while time.time() < end:
        for writer in writers:
            await writer.write("token")
        written += 1
        await asyncio.sleep(began + written / PER_S - time.time())
    await asyncio.gather(chatting, *[writer.flush() for writer in writers])
    require(reading.done() and reading.exception(), "The read did not need the bucket.")
    say(f"The read ended with {reading.exception().code.name}, beside {written * STREAMS} tokens.")
    judge(max(waits) < 1.5, f"The slowest of {len(waits)} sends to a live channel took {max(waits):.1f} s.")


asyncio.run(main())
