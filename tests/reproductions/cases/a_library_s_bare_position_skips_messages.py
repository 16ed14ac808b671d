"""After a restore, a library's `read` from a position that was stored without its generation skips new messages.

docs/guarantees.md, 15: a restore "never silently skips messages". With CONTROL=1 the read names the position's generation.
"""

import asyncio
import os

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge

import runnel

cluster = Cluster(1, shards=1)


async def send(bodies: list[str]) -> runnel.Position:
    async with runnel.Client(cluster.servers) as client:
        positions = [await client.send("chat", body) for body in bodies]
        return positions[-1]


async def read(start: runnel.Position) -> list[str] | None:
    async with runnel.Client(cluster.servers) as client:
        try:
            page = await client.read("chat", start=start, generation=0 if os.environ.get("CONTROL") else None)
        except runnel.Refused:
            return None
        return [message.text for message in page.messages]


async def follow_one_by_one(count: int) -> list[str]:
    async with runnel.Client(cluster.servers) as client:
        texts, after = [], None
        for _ in range(count):
            answer = await client.follow("chat", after, max_bytes=1)
            texts, after = texts + [message.text for message in answer.messages], answer.next_after
        return texts


asyncio.run(send(["kept"]))
back_up(cluster)
stored = asyncio.run(send(["lost"] * 3))
restore(cluster)
cluster.found()
new = [f"new{number}" for number in range(5)]
asyncio.run(send(new))
if (followed := asyncio.run(follow_one_by_one(6))) != ["kept", *new]:
    judge(False, f"Follows from each `next_after` gave {followed}.")
found = asyncio.run(read(stored))
judge(found in (None, new), f"The read gave {found or 'a refusal'}.")
