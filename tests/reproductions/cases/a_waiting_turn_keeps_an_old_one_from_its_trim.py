"""A message comes while a turn runs, and its own turn then waits for an approval. A trim must take the first turn or say that it has not.

T27, and docs/build/turns-history.md of a6452b6b: `trim` "removes the oldest turns, as far as they all ended" before its limit, and they
leave every read and every handler's `history`. If it raises `Busy`, a trim after the approval must succeed.
CONTROL=1 sends the second message after the first turn's end.
"""

import asyncio
import os

from cluster import Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Busy, Turns


async def main():
    cluster, may_end, histories = Cluster(1, shards=1), asyncio.Event(), []

    async def answer(turn):
        await may_end.wait()
        if turn.id == "b":
            await turn.wait("approval")
            histories.append([it["content"] for it in turn.history])
        yield "ok"

    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _server = asyncio.create_task(turns.serve(answer))
        await turns.send("c", "secret", id="a")
        require(await comes_to(turns, "c", ["running"], 30), "The first turn did not start.")
        if os.environ.get("CONTROL"):
            may_end.set()
            require(await comes_to(turns, "c", ["completed"], 30), "The first turn did not end.")
        await turns.send("c", "refund", id="b")
        may_end.set()
        require(await comes_to(turns, "c", ["completed", "waiting"], 30), "The second turn did not wait.")
        await asyncio.sleep(3)
        [count] = await asyncio.gather(turns.trim("c", 1), return_exceptions=True)
        left = [it["content"] for it in await turns.read("c")]
        await turns.reply("c", "b", True, name="approval")
        require(await until(lambda: histories, 30), "The turn did not go on.")
        if isinstance(count, Busy):
            require(await comes_to(turns, "c", 2 * ["completed"], 30), "The second turn did not end.")
            count = await turns.trim("c", 2)
            left = [it["content"] for it in await turns.read("c")]
        judge(left == ["refund"], f"The trim took {count} turns. A read then had {left}.")


asyncio.run(main())
