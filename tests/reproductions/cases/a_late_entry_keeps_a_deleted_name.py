"""Each of 200 users has a conversation that is deleted at the moment when a busy server sends to it, or renames it. Nothing fails.

CHANGELOG.md: "Deleted conversations' names leave their folder's index". Where the deletion came second, the conversation is gone,
so after `cluster erase` its name must be in no read and on no disk.
"""

# CONTROL=1 deletes each only once the other call has returned.
import asyncio
import collections
import contextlib
import os
import random
import time

from cluster import Cluster
from searching import contents
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    await asyncio.sleep(0 if turn.content == "hello" else 1)
    yield "ok"


async def be_busy():
    """The server has other requests, which take 10 ms each."""
    while True:
        time.sleep(0.01)
        await asyncio.sleep(0)


async def main():
    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _serving = asyncio.create_task(turns.serve(answer))
        names = {f"user{number}/divorce-{number:03}": ("send", "rename")[number % 2] for number in range(200)}

        async def write(name):
            with contextlib.suppress(runnel.Refused):
                await getattr(turns, names[name])(name, "more")

        async def delete(name):
            async with runnel.Client(cluster.servers) as other:
                await asyncio.sleep(random.random() * 0.1)
                await Turns(other, "turns").delete(name)

        for name in names:
            await turns.send(name, "hello")
        for name in names:
            require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
            busy, deleting = asyncio.create_task(be_busy()), asyncio.to_thread(asyncio.run, delete(name))
            if os.environ.get("CONTROL"):
                await write(name)
                await deleting
            else:
                await asyncio.gather(write(name), deleting)
            busy.cancel()
        await asyncio.sleep(20)
        gone = [name for name in names if not await turns.read(name)]
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)
        files = b"".join(content for _, content in contents(*map(cluster.disk, cluster.ids)))
        stored = [name for name in gone if name.split("/")[1].encode() in files]
        index = lambda name: (
            cluster.cli("read", f"{name.split('/')[0]}/.conversations", "--topic", "turns").stdout
        )
        readable = collections.Counter(names[name] for name in stored if name.split("/")[1] in index(name))
        judge(
            not stored,
            f"Of {len(gone)} deleted conversations, {len(stored)} have their names on the disks after an erase. `runnel read` prints {dict(readable)}.",
        )


asyncio.run(main())
