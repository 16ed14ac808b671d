"""Conversations whose first turns are in the bucket wait for an approval, while the bucket answers 503 or hangs.

A reply, a stop and a new message must all be stored, and take effect once the bucket is back.
"""

import asyncio
import threading
import time
from collections.abc import AsyncIterator

from cluster import Cluster
from s3 import Bucket
from turn_servers import comes_to, statuses
from verdict import judge, require

import runnel
from runnel.turns import Turn, Turns

OUTCOMES = {"replied": ["completed"] * 2, "stopped": ["completed", "stopped", "completed"]}
bucket, is_back = Bucket(), threading.Event()


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield str(await turn.wait("approval", "May I?")) if turn.content == "ask" else "Noted."


async def write(turns: Turns, fault: str) -> None:
    try:
        for _repeat in range(2):
            await turns.reply(f"{fault}-replied", "second", "yes", name="approval")
        await turns.stop(f"{fault}-stopped", "second")
        for _repeat in range(2):
            await turns.send(f"{fault}-stopped", "third", id="third")
    except runnel.Error as error:
        judge(False, f"While the bucket was {fault}, a call ended with: {error}")


async def main() -> None:
    cluster = Cluster(1, shards=1)
    wanted = {f"{fault}-{name}": it for fault in ("failing", "hung") for name, it in OUTCOMES.items()}
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        for name in wanted:
            await turns.send(name, "first")
            await turns.send(name, "ask", id="second")
            require(await comes_to(turns, name, ["completed", "waiting"], 30), "A turn does not wait.")
        # An erase takes a checkpoint, from which packs are made.
        for words in ("erase", "set --cold-after 100ms", "set --bucket s3://bucket/history"):
            await asyncio.to_thread(cluster.cli, "cluster", *words.split(), check=True)
        end = time.time() + 60
        while not bucket.packs():
            require(time.time() < end, "No pack was written.")
            await asyncio.sleep(0.2)
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)
        serving.cancel()
        await asyncio.wait([serving])

    # The first client remembers the conversations, and would not need the bucket.
    async with runnel.Client(cluster.servers) as client:
        bucket.failure = (503, b"")
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        reads = await asyncio.gather(*map(turns.read, wanted), return_exceptions=True)
        require(all(isinstance(it, runnel.Error) for it in reads), "A conversation has not moved.")
        await write(turns, "failing")
        bucket.failure, bucket.interfere = None, lambda request: not is_back.wait()
        await write(turns, "hung")
        is_back.set()
        for name, outcome in wanted.items():
            if not await comes_to(turns, name, outcome, 60):
                judge(False, f"The turns of {name} are {await statuses(turns, name)}.")
        serving.cancel()
        judge(True, "Every call has taken effect, once.")


asyncio.run(main())
