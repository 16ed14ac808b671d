"""A turn is trimmed, and `cluster erase --archive` succeeds. A restore of the backup before has the turn again.

CONTROL=1 deletes the whole conversation instead.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator

from cluster import Cluster
from operator_steps import back_up, restore
from turn_servers import comes_to
from verdict import judge, require, say

import runnel
from runnel.turns import Turn, Turns


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "Noted."


async def main() -> None:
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
        first = await asyncio.to_thread(back_up, cluster)
        if os.environ.get("CONTROL"):
            await turns.delete("chat")
        else:
            require(await turns.trim("chat", time.time() - between) == 1, "The first turn was not trimmed.")
    erased = cluster.cli(
        "cluster", "erase", "--channel", "chat", "--archive", f"{cluster.root}/archive", check=True
    )
    say(erased.stderr)
    restore(cluster, "--backup", first)
    cluster.found()
    async with runnel.Client(cluster.servers) as client:
        contents = [turn["content"] for turn in await (await Turns.open(client)).read("chat")]
    judge("secret" not in contents, f"After the erasure and a restore, the conversation has {contents}.")


asyncio.run(main())
