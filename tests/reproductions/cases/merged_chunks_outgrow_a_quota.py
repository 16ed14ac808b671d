"""A server has a quota of 4 KiB a second. Its handler yields 400 parts of 1 kB over 4 s, just after a large step.

docs/build/turns.md: records that a quota refuses "wait until that has passed. The handler goes on, and its chunks are merged meanwhile."
No part is above a quarter of a second's worth. So the turn must stay in its first attempt.
"""

# CONTROL=1 yields 200 parts, which are under a minute's worth together.
import asyncio
import os

from cluster import BIN, Cluster, sh
from verdict import judge

import runnel
from runnel.turns import Turns

attempts = []


async def answer(turn):
    attempts.append(turn.failures)
    await turn.step("fetch", lambda: "x" * 30_000)
    for _ in range(200 if os.environ.get("CONTROL") else 400):
        yield "y" * 1000
        await asyncio.sleep(0.01)


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    grants = "--send --consume --topic '*' --quota-bytes-per-second 4KiB"
    token = sh(f"cd {cluster.root} && '{BIN}' token create agents {grants}").strip()
    os.environ.update(cluster.access)
    async with runnel.Client(cluster.servers) as user, runnel.Client(cluster.servers, token=token) as server:
        turns = await Turns.open(user)
        _serving = asyncio.create_task((await Turns.open(server)).serve(answer))
        await turns.send("c", "report")
        await asyncio.sleep(30)
        status = (await turns.read("c"))[0]["status"]
        judge(
            attempts == [0],
            f"The turn is {status}. Its attempts began with these counts of failures: {attempts}.",
        )


asyncio.run(main())
