"""Sixty short messages were queued in a topic with a `max_message_bytes` of 4 KiB. A trim of the first six is refused.

The changelog: "Turns can be trimmed ... under a low `max_message_bytes`". CONTROL=1 has twenty messages.
"""

import asyncio
import os
import time

from cluster import Cluster
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    await asyncio.sleep(0.2)
    yield "ok"


async def main() -> None:
    cluster, count = Cluster(1, shards=1), 20 if os.environ.get("CONTROL") else 60
    turns = await Turns.open(await runnel.Client(cluster.servers))
    cluster.cli("topic", "set", "turns", "--max-message-bytes", 4096, check=True)
    for _ in range(count):
        await turns.send("c", "x")
    _server = asyncio.create_task(turns.serve(answer))
    require(await comes_to(turns, "c", ["completed"] * count, 90), "The turns did not end.")
    age = time.time() - (await turns.read("c"))[5]["ended_at"] / 1000
    [outcome] = await asyncio.gather(turns.trim("c", age), return_exceptions=True)
    judge(isinstance(outcome, int) and outcome > 0, f"The trim gave: {outcome}")


asyncio.run(main())
