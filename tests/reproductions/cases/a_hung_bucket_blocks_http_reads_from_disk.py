"""The bucket hangs while a backend asks over HTTP for 100 old streams of one shard. With the same token, it reads one that is on the disks.

docs/operate/cold-history.md: while the bucket fails, "reads from the disks go on". docs/guarantees.md: "Nothing else waits for the bucket".
"""

# CONTROL=1 asks for the old streams through the Python client instead.
import asyncio
import contextlib
import http.client
import http.server
import os
import ssl
import threading
import time

from cluster import HTTP_PORT, Cluster, ip
from s3 import Bucket
from verdict import judge, require

import runnel

CONTROL, OLD = (
    os.environ.get("CONTROL") == "1",
    [f"old-{number}" for number in range(int(os.environ.get("CALLERS", 100)))],
)
bucket = Bucket()


def get(name):
    trust = ssl.create_default_context(cafile=os.environ["RUNNEL_TLS_CA"])
    began, connection = time.time(), http.client.HTTPSConnection(ip(1), HTTP_PORT, timeout=40, context=trust)
    connection.request(
        "GET", f"/v1/topics/chat/{name}", headers={"Authorization": f"Bearer {os.environ['RUNNEL_TOKEN']}"}
    )
    return connection.getresponse().status, round(time.time() - began, 1)


def keep_getting(name):
    while True:
        get(name)
        time.sleep(1)


async def keep_reading(client, name):
    while True:
        with contextlib.suppress(runnel.Error):
            await client.read(name, topic="chat")
        await asyncio.sleep(1)


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    os.environ.update(cluster.access)
    async with runnel.Client(cluster.servers) as client:
        await client.admin.create_topic("chat", groups=[], history=90 * 86400, idle=90 * 86400)
        await asyncio.gather(*[client.send(name, "old", topic="chat") for name in OLD])
        # An erase brings a checkpoint, to pack from.
        await asyncio.sleep(1)
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(12)
        require(bucket.packs(), "No pack was written.")
        await run("cluster", "set", "--cold-after", "15min")
        await client.send("new", "new", topic="chat")
        require(get("new")[0] == 200, "The new stream cannot be read even before the outage.")

        bucket.interfere = lambda request: request.command in ("GET", "HEAD") and time.sleep(300)
        _readers = [asyncio.create_task(keep_reading(client, name)) for name in OLD if CONTROL]
        for name in [] if CONTROL else OLD:
            threading.Thread(target=keep_getting, args=[name], daemon=True).start()
        await asyncio.sleep(3)
        seen = [await asyncio.to_thread(get, "new") for _ in range(3)]
        judge(
            all(status == 200 and took < 3 for status, took in seen),
            f"Reads of the new stream gave these statuses and seconds: {seen}.",
        )


asyncio.run(main())
