"""After a restore, a library's `expected_last` that names a lost message is met by the new message at that position.

Its writer has not seen that message. With CONTROL=1 the channel has grown beyond the position.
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


async def append_after(last: runnel.Position) -> None:
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(client.append("chat", "conditional", expected_last=last), return_exceptions=True)


asyncio.run(send("kept"))
back_up(cluster)
stored = asyncio.run(send("lost"))
restore(cluster)
cluster.found()
for _ in range(2 if os.environ.get("CONTROL") else 1):
    asyncio.run(send("new"))
asyncio.run(append_after(stored))
bodies = cluster.cli("read", "chat", "--raw", check=True).stdout.split()
judge("conditional" not in bodies, f"The channel has {bodies}.")
