"""A cluster of a6452b6b is upgraded. A topic is full, and a channel of ANOTHER topic is suspended for a second. The backlog is then deleted.

docs/reference/limits.md: a topic is counted afresh, and stays full meanwhile, only after a change of its settings or a split.
OLD_RUNNEL names a build of a6452b6b. With CONTROL=1 nothing is suspended.
"""

import asyncio
import logging
import os
import signal
import time

import cluster as harness
from cluster import Cluster
from verdict import judge, require

import runnel

CHANNELS = int(os.environ.get("CHANNELS", 200_000))


async def is_refused(client: runnel.Client, name: str, body: bytes) -> bool:
    try:
        await client.send(name, body, topic="chat")
    except runnel.Refused as error:
        require(error.code.name == "TOPIC_FULL", str(error))
        return True
    return False


async def main() -> None:
    present, harness.BIN = harness.BIN, os.environ.get("OLD_RUNNEL", "")
    require(harness.BIN, "Set OLD_RUNNEL.")
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers, timeout=60) as client:
        await client.admin.create_topic("chat", max_topic_unread_bytes=20_000_000)
        for first in range(0, CHANNELS, 5_000):
            await asyncio.gather(
                *[client.send(f"u{n}", "x", topic="chat") for n in range(first, first + 5_000)]
            )
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    harness.BIN = present
    cluster.found()
    client = await runnel.Client(cluster.servers, timeout=60)
    while not await is_refused(client, "backlog", bytes(100_000)):
        await asyncio.sleep(0.01)
    await asyncio.sleep(2)
    await client.send("other", "x")
    if os.environ.get("CONTROL") != "1":
        await client.suspend("other", 1)
    await client.delete("backlog", topic="chat", force=True)
    began = time.monotonic()
    while await is_refused(client, "probe", b"x"):
        await asyncio.sleep(0.1)
    span = time.monotonic() - began
    judge(span < 4, f"Sends were refused with TOPIC_FULL for {span:.1f} s after the backlog had gone.")


logging.disable(logging.ERROR)
asyncio.run(main())
