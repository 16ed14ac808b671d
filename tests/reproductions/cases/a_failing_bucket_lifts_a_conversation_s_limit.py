"""While the bucket answers 503, a user sends 22 messages of 900 kB to an old conversation, and as many clients send one at once.

T7: a `send` past `max_bytes` (16 MiB) is refused. CONTROL=1 leaves the bucket well.
"""

import asyncio
import os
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
        rivals = [await Turns.open(await runnel.Client(cluster.servers)) for _ in range(22)]
        sends = (rival.send("ada/waiting", "x" * 900_000) for rival in rivals)
        outcomes = await asyncio.gather(*sends, return_exceptions=True)
        for _ in range(22):
            outcomes += await asyncio.gather(turns.send("ada/waiting", "x" * 900_000), return_exceptions=True)
            if isinstance(outcomes[-1], runnel.Error):
                break
        stored = sum(isinstance(it, str) for it in outcomes)
        judge(stored * 900_000 <= 16 << 20, f"{stored} messages of 900 kB were accepted.")


asyncio.run(main())
