"""After a restore, a holder commits a position that it had stored before, and so passes over a new message.

With CONTROL=1 the stored position is of a message that the backup has.
"""

import asyncio
import os

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge

import runnel

cluster = Cluster(1, shards=1)


async def send(body: str) -> runnel.Position:
    async with runnel.Client(cluster.servers) as client:
        return await client.send("chat", body)


async def unread_after_commit(stored: runnel.Position) -> int:
    async with runnel.Client(cluster.servers) as client, client.attach("chat") as held:
        await asyncio.gather(held.commit(stored), return_exceptions=True)
        return (await client.inspect("chat")).groups["default"].unread


kept = asyncio.run(send("kept"))
back_up(cluster)
lost = asyncio.run(send("lost"))
restore(cluster)
cluster.found()
asyncio.run(send("new"))
unread = asyncio.run(unread_after_commit(kept if os.environ.get("CONTROL") else lost))
judge(unread > 0, f"{unread} messages are unread, and nobody has seen the new one.")
