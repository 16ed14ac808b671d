"""A program watches an old conversation while the bucket hangs, and sends and stops in it with the same client.

The promise (docs/operate/cold-history.md): sends, stops and replies go on while the bucket fails. Only the watch needs the old records.
With CONTROL=1 the program does not watch. FAULT=503 has the bucket refuse instead.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Awaitable

from cluster import Cluster
from s3 import Bucket
from turn_servers import comes_to, until
from verdict import judge, require, say

import runnel
from runnel.turns import Turn, Turns

bucket = Bucket()


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "Noted."


async def watch_for_ever(turns: Turns, name: str) -> None:
    while True:
        try:
            async for _ in turns.watch(name):
                pass
        except runnel.Error as error:
            say("The watch has ended:", error)
            await asyncio.sleep(0.1)


async def failure_of(what: str, call: Awaitable[object]) -> str | None:
    began = time.time()
    try:
        await call
    except runnel.Error as error:
        return f"{what} after {time.time() - began:.1f} s: {error}"
    say(f"{what} took {time.time() - began:.1f} s.")
    return None


async def main() -> None:
    cluster, names = Cluster(1, shards=1), ("sent", "stopped", "deleted")
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        for name in names:
            await turns.send(name, "first")
            require(await comes_to(turns, name, ["completed"], 30), "A turn was not answered.")
        serving.cancel()
        await asyncio.wait([serving])
        await turns.send("stopped", "second", id="second")
    # An erase takes a checkpoint, from which packs are made.
    for words in ("erase", "set --cold-after 100ms", "set --bucket s3://bucket/history"):
        await asyncio.to_thread(cluster.cli, "cluster", *words.split(), check=True)
    require(await until(bucket.packs, 60), "No pack was written.")
    await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)
    if os.environ.get("FAULT") == "503":
        bucket.failure = (503, b"")
    else:
        bucket.interfere = lambda request: time.sleep(120)

    async with runnel.Client(cluster.servers, timeout=float(os.environ.get("TIMEOUT", 6))) as client:
        turns = await Turns.open(client)
        for name in () if os.environ.get("CONTROL") else names:
            asyncio.create_task(watch_for_ever(turns, name))
        await asyncio.sleep(0)
        failures = await asyncio.gather(
            failure_of("The send", turns.send("sent", "second")),
            failure_of("The stop", turns.stop("stopped", "second")),
            failure_of("The deletion", turns.delete("deleted")),
        )
        judge(not any(failures), f"These calls have failed: {list(filter(None, failures))}")


asyncio.run(main())
