"""An old conversation has moved to the bucket. Its first turn is trimmed, and then the bucket fails.

docs/guarantees.md 14: what was deleted is erased within `erase_within`. With CONTROL=1 the bucket works.
"""

import asyncio
import json
import os
import time
from collections.abc import AsyncIterator

from cluster import Cluster
from s3 import Bucket
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turn, Turns


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "Noted."


async def main() -> None:
    bucket = Bucket()
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("chat", "secret")
        require(await comes_to(turns, "chat", ["completed"], 30), "A turn was not answered.")
        await asyncio.sleep(4)
        between = time.time() - 2
        await turns.send("chat", "harmless")
        require(await comes_to(turns, "chat", ["completed"] * 2, 30), "A turn was not answered.")
        serving.cancel()
        # An erase takes a checkpoint, from which packs are made.
        for words in ("erase", "set --cold-after 100ms", "set --bucket s3://bucket/history"):
            await asyncio.to_thread(cluster.cli, "cluster", *words.split(), check=True)
        end = time.time() + 60
        while not bucket.packs():
            require(time.time() < end, "No pack was written.")
            await asyncio.sleep(0.2)
        for words in ("erase", "set --cold-after 15min"):
            await asyncio.to_thread(cluster.cli, "cluster", *words.split(), check=True)

        if os.environ.get("CONTROL") != "1":
            bucket.interfere = lambda request: request.command == "PUT" and request.answer(503)
        require(await turns.trim("chat", time.time() - between) == 1, "The first turn was not trimmed.")
    trimmed_at = time.time()
    cluster.cli("cluster", "set", "--erase-within", "10s", check=True)
    await asyncio.sleep(20)
    erasure = json.loads(cluster.cli("cluster", "status", "--json").stdout)["nodes"][0]["erasure"]
    judge(
        erasure["erased_before"] > 1000 * trimmed_at, f"After twice `erase_within`, the node says {erasure}."
    )


asyncio.run(main())
