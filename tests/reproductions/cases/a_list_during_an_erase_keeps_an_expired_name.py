"""`cluster erase` succeeds, and every node's files have the name of a conversation that had expired long before.

The promises: guarantee 14 and O34: the command succeeds only when the names are gone.
The trigger: the command now orders the erasure first, and again only if it has itself taken a name out of a folder's list. Here the
folder's owner lists it a few seconds after the order, which takes the name out first. Other users' folders keep the command busy
until then. With CONTROL=1 nobody lists the folder.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator

from cluster import Cluster
from searching import files_with
from turn_servers import comes_to
from verdict import judge, require, say

import runnel
from runnel.turns import Turn, Turns

SECRET = "divorce-lawyer-4711"
FOLDERS = int(os.environ.get("FOLDERS", 60_000))
IDLE = 8


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "Noted."


async def main() -> None:
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        cluster.cli("topic", "set", "turns", "--idle", f"{IDLE}s", check=True)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send(f"zoe/{SECRET}", "Hello")
        require(await comes_to(turns, f"zoe/{SECRET}", ["completed"], 30), "The turn was not answered.")
        await asyncio.sleep(1)
        serving.cancel()
        await asyncio.sleep(1)
        while (await client.inspect(f"zoe/{SECRET}", topic="turns")).exists:
            await turns.send(f"zoe/recipe-{time.time():.0f}", "Hello")
            await asyncio.sleep(2)
        cluster.cli("topic", "set", "turns", "--idle", "30d", check=True)
        for first in range(0, FOLDERS, 500):
            await asyncio.gather(*(turns.send(f"user-{n}/chat", "Hello") for n in range(first, first + 500)))
        require(
            files_with(SECRET, *map(cluster.data, cluster.ids)),
            "The search did not find the name before the erasure.",
        )

        began = time.time()
        erasing = asyncio.create_task(
            asyncio.to_thread(cluster.cli, "cluster", "erase", "--timeout", "150s", check=True)
        )
        while not all(
            node["erasure"]["erased_before"] > began * 1000
            for node in (await asyncio.to_thread(cluster.status))["nodes"]
        ):
            await asyncio.sleep(0.1)
        if not os.environ.get("CONTROL"):
            say(
                f"{time.time() - began:.1f} s after the command began, zoe has",
                len(await turns.list("zoe/")),
                "conversations.",
            )
        say((await erasing).stdout.strip(), f"That took {time.time() - began:.1f} s.")
        await asyncio.sleep(5)
    files = files_with(SECRET, *map(cluster.data, cluster.ids))
    judge(
        not files,
        f"After a successful erasure, {len(files)} files have the name of a conversation that had expired before it.",
    )


asyncio.run(main())
