"""A backup is taken while a turn is being answered. The turn ends, another backup is taken, and the first is restored.

docs/operate/backups.md: a backup "has every call that was acknowledged before", and "a channel that still exists comes back as it was".
docs/build/turns.md: `turn.resume()` "returns the text so far". Nobody deletes or trims anything. With CONTROL=1 there is no second backup.
"""

import asyncio
import os
from collections.abc import AsyncIterator

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require

import runnel
from runnel.turns import Turn, Turns

FIRST = "The first half. "


async def main() -> None:
    cluster, go_on = Cluster(3, shards=2), asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield FIRST
        await go_on.wait()
        yield "The rest."

    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("ada/1", "hello")
        await asyncio.sleep(2)
        require((await turns.read("ada/1"))[0]["text"] == FIRST, "The first half was not stored.")
        first = await asyncio.to_thread(back_up, cluster)
        go_on.set()
        await asyncio.sleep(10)
        serving.cancel()
    if os.environ.get("CONTROL") != "1":
        back_up(cluster)
    restore(cluster, "--backup", first)
    cluster.found()
    async with runnel.Client(cluster.servers) as client:
        [turn] = await (await Turns.open(client)).read("ada/1")
    judge(
        turn["text"] == FIRST,
        f"After the restore the turn is {turn['status']}, with the text {turn['text']!r}.",
    )


asyncio.run(main())
