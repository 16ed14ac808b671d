"""In an upgrade, a leader of this build dies while messages with ids of their own are on their way, and one of 38686322 takes over.

The promise: a failover costs time, and every call is answered once. The earlier leader drops an append's later fields, so it must not
take a retry for another call. The conversations are deleted and begun again throughout, which must refuse no message.
It needs EARLIER=PATH, which is that build. With CONTROL=1 all nodes run this one.
"""

import asyncio
import os

import cluster as harness
from cluster import Cluster
from verdict import judge, require

import runnel
from runnel.turns import Turns

EARLIER, LATEST = harness.BIN if os.environ.get("CONTROL") else os.environ.get("EARLIER"), harness.BIN
require(EARLIER, "Set EARLIER to the program of 38686322.")
cluster = Cluster(3, shards=6, start=False, inits=False)
for node in reversed(cluster.ids):
    harness.BIN = LATEST if node == 1 else EARLIER
    cluster.start(node)
cluster.init()


async def converse(turns: Turns, name: str, end: asyncio.Event) -> int:
    rounds = 0
    while not end.is_set():
        rounds += 1
        await turns.send(name, rounds, id="first")
        assert [turn["content"] for turn in await turns.read(name)] == [rounds]
        await turns.delete(name)
    return rounds


async def main() -> None:
    turns, end = await Turns.open(await runnel.Client(cluster.servers)), asyncio.Event()
    users = asyncio.gather(*(converse(turns, f"chat{n}", end) for n in range(100)), return_exceptions=True)
    for _ in range(4):
        require(await asyncio.to_thread(cluster.comes_to_rest), "The cluster did not come to rest.")
        await asyncio.sleep(5)
        await asyncio.to_thread(cluster.kill, 1)
        await asyncio.sleep(2)
        await asyncio.to_thread(cluster.start, 1)
    end.set()
    failures = [it for it in await users if isinstance(it, BaseException)]
    rounds = sum(it for it in users.result() if isinstance(it, int))
    judge(not failures, f"In {rounds} rounds, {len(failures)} of 100 users have failed: {failures[:1]}")


asyncio.run(main())
