"""A program watches a long conversation, and then imports into it, or deletes it with `client.delete`.

The snapshot should have none of this client's later calls. With CONTROL=1 the program takes it first.
"""

import asyncio
import contextlib
import os

from cluster import Cluster
from verdict import judge

import runnel
from runnel.turns import Turns

TURNS = 300


async def main() -> None:
    servers = Cluster(3, shards=3).servers
    client, other = await runnel.Client(servers), await Turns.open(await runnel.Client(servers))
    turns, seen = await Turns.open(client), {}
    changes = {
        "imported": lambda name: turns.import_([{"conversation": name, "id": "new", "content": "?"}]),
        "deleted": lambda name: client.delete(name, topic="turns", force=True),
    }
    for name, change in changes.items():
        lines = [{"conversation": name, "id": str(n), "content": "x" * 20_000} for n in range(TURNS)]
        await other.import_(lines)
        async with contextlib.aclosing(turns.watch(name)) as events:
            early = await anext(events) if os.environ.get("CONTROL") else None
            await change(name)
            seen[name] = len((early or await anext(events))["turns"])
    judge(set(seen.values()) == {TURNS}, f"There were {TURNS} turns, and the snapshots have {seen}.")


asyncio.run(main())
