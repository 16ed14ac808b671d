"""Sixteen conversations of about 1 MiB are in a healthy bucket behind a link of 10 Mbit/s. Each loses its first turn to a trim.

Each can be read in a second, and all in 10 s. docs/operate/cold-history.md: the leader writes the living parts again, and erasure waits for
that. So `runnel cluster erase` must end.
"""

# CONTROL=1 trims only four of them.
import asyncio
import base64
import os
import threading
import time
from collections.abc import AsyncIterator
from typing import Any

from cluster import Cluster
from s3 import Bucket, Request
from verdict import judge, require, say

import runnel
from runnel.turns import Turn, Turns

CONTROL, COUNT, RATE = os.environ.get("CONTROL") == "1", 16, 10e6 / 8
bucket, link = Bucket(), threading.Lock()
free_at, carried = 0.0, 0


class SlowWriter:
    """All answers share one link, fairly."""

    def __init__(self, inner: Any) -> None:
        self.inner = inner

    def write(self, data: bytes) -> None:
        global free_at, carried
        for at in range(0, len(data), 8192):
            part = data[at : at + 8192]
            with link:
                done = free_at = max(free_at, time.time()) + len(part) / RATE
                carried += len(part)
            time.sleep(max(0, done - time.time()))
            self.inner.write(part)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.inner, name)


def slow_down(request: Request) -> None:
    if not isinstance(request.wfile, SlowWriter):
        request.wfile = SlowWriter(request.wfile)


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "Noted."


async def main() -> None:
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    names = [f"chat{number}" for number in range(COUNT + 1)]
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        for name in names:
            await turns.send(name, "An old secret")
        await asyncio.sleep(4)
        between = time.time() - 1
        for _ in range(2):
            for name in names:
                await turns.send(name, base64.b64encode(os.urandom(370_000)).decode())
        await asyncio.sleep(4)
        serving.cancel()
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        for _ in range(3):
            await asyncio.sleep(1.5)
            await run("cluster", "erase")
        require(sum(map(len, bucket.objects.values())) > COUNT * 700_000, "The conversations have not moved.")

        bucket.interfere = slow_down
        began = time.time()
        require(len(await turns.read(names.pop())) == 3, "A conversation can't be read.")
        say(f"Over the slow link, a conversation was read in {time.time() - began:.1f} s.")
        bucket.interfere = lambda request: False
        await run("cluster", "set", "--cold-after", "15min")
        await asyncio.sleep(1.5)
        for name in names[: 4 if CONTROL else COUNT]:
            require(await turns.trim(name, time.time() - between) == 1, "The first turn was not trimmed.")
        bucket.interfere, packs, before, began = slow_down, bucket.packs(), carried, time.time()
        await run("cluster", "set", "--cold-after", "100ms")
        erased = await asyncio.to_thread(cluster.cli, "cluster", "erase", "--timeout", "100s")
        took = time.time() - began
        while not bucket.packs() - packs and time.time() < began + 100:
            await asyncio.sleep(0.5)
        say(
            erased.stdout.strip()[-400:],
            erased.stderr.strip()[-400:],
            *(cluster.log(it) for it in cluster.ids),
        )
        judge(
            erased.returncode == 0 and bucket.packs() - packs,
            f"The erase ended with {erased.returncode} after {took:.0f} s. In {time.time() - began:.0f} s the nodes fetched "
            f"{(carried - before) >> 20} MiB, and wrote {len(bucket.packs() - packs)} packs.",
        )


asyncio.run(main())
