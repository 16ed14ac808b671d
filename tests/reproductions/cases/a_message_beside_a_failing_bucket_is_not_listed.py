"""While the bucket answers 503, a message is queued behind a turn that waits for a reply. The bucket returns at once.

T25: `list` gives the latest message first. CONTROL=1 leaves the bucket well.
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
        [outcome] = await asyncio.gather(turns.send("ada/waiting", "latest"), return_exceptions=True)
        bucket.failure = None
        if isinstance(outcome, runnel.Error):
            await asyncio.sleep(5)
            await turns.send("ada/waiting", "latest")
        await asyncio.sleep(30)
        names = [it["name"] for it in await turns.list("ada/")]
        judge(
            names == ["ada/waiting", "ada/other"],
            f"30 s after the latest message, to ada/waiting, the list is {names}.",
        )


asyncio.run(main())
