"""A conversation of 600 turns is trimmed. A job that has lost its place then sends its messages again, with their ids.

docs/build/turns.md: "A repeated message is stored once." docs/reference/turns-reference.md: "only a POST to a node, or a token that cannot read, can store an id twice".
"""

# CONTROL=1 does not trim.
import asyncio
import collections
import os

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

IDS, runs = [f"order-{number}" for number in range(600)], collections.Counter()


async def answer(turn):
    runs[turn.id] += 1
    yield "ok"


async def send_all(turns, ids):
    for id in ids:
        await turns.send("42", "refund it", id=id)
        require(await until(lambda: runs[id], 10), "A turn did not start.")  # noqa: B023
    await asyncio.sleep(2)


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _serving = asyncio.create_task(turns.serve(answer, history=0))
        await send_all(turns, IDS)
        require(
            os.environ.get("CONTROL") or await turns.trim("42", 0) == len(IDS),
            "The trim did not take all turns.",
        )
        await send_all(turns, IDS[::10])
        twice = [id for id in IDS if runs[id] > 1]
        judge(not twice, f"{len(twice)} of {len(IDS[::10])} repeated messages were answered again.")


asyncio.run(main())
