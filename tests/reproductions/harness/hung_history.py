"""A cluster in which the history of the channel `chat`, in the topic `chats`, is in a bucket that hangs."""

import asyncio
import os
import time

import s3
from cluster import Cluster
from verdict import require

import runnel


async def with_hung_history() -> Cluster:
    """With CONTROL=1 the bucket stays well."""
    bucket, cluster = s3.Bucket(), Cluster(3, shards=3)
    cluster.cli("cluster", "set", "--bucket", "s3://bucket/history", check=True)
    cluster.cli("cluster", "set", "--cold-after", "200ms", check=True)
    cluster.cli("topic", "create", "chats", "--history", "never", "--idle", "never", check=True)
    async with runnel.Client(cluster.servers) as client:
        sent = await asyncio.gather(
            *[client.send("chat", os.urandom(10_000), topic="chats") for _ in range(100)]
        )
        async with client.attach("chat", topic="chats") as hold:
            await hold.commit(sent[-1])
    for _ in range(600):
        if bucket.packs():
            break
        await asyncio.sleep(0.1)
    require(bucket.packs(), "Nothing moved to the bucket.")
    await asyncio.sleep(12)
    if not os.environ.get("CONTROL"):
        bucket.interfere = lambda request: time.sleep(60)
    return cluster
