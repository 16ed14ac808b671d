"""While the bucket answers 503, eight clients each send one short message to an old conversation.

docs/operate/cold-history.md: messages are stored within about 2 s. CONTROL=1 leaves the bucket well.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator

from cluster import Cluster
from s3 import Bucket
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turn, Turns

bucket = Bucket()


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield str(await turn.wait("approval", "May I?")) if turn.content == "ask" else "Noted."


async def main() -> None:
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _serving = asyncio.create_task(turns.serve(answer))
        await turns.send("ada/waiting", "first")
        await turns.send("ada/waiting", "ask")
        require(await comes_to(turns, "ada/waiting", ["completed", "waiting"], 30), "The turn does not wait.")
        await turns.send("ada/other", "first")
        for words in ("erase", "set --cold-after 100ms", "set --bucket s3://bucket/history"):
            await asyncio.to_thread(cluster.cli, "cluster", *words.split(), check=True)
        require(await until(bucket.packs, 60), "No pack was written.")
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)

        bucket.failure = None if os.environ.get("CONTROL") else (503, b"")
        count = int(os.environ.get("SENDERS", 8))
        rivals = [await Turns.open(await runnel.Client(cluster.servers)) for _ in range(count)]

        async def send(rival: Turns) -> tuple[float, str]:
            began = time.time()
            [outcome] = await asyncio.gather(rival.send("ada/waiting", "hi"), return_exceptions=True)
            return round(time.time() - began, 1), "ok" if isinstance(outcome, str) else repr(outcome)[:40]

        outcomes = sorted(await asyncio.gather(*map(send, rivals)))
        judge(all(took < 5 and it == "ok" for took, it in outcomes), f"The sends took: {outcomes}.")


asyncio.run(main())
