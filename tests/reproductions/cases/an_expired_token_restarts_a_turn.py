"""A server's token expires during a tool, and its issuer is back 2 s later. TOKEN_EXPIRED is transient, so the tool must run once."""

# CONTROL=1 leaves the issuer up.
import asyncio
import os
import time

from cluster import BIN, Cluster, sh
from turn_servers import comes_to
from verdict import judge, say

import runnel
from runnel.turns import Turns

runs = []


async def answer(turn):
    async def tool():
        runs.append(turn.failures)
        await asyncio.sleep(20)

    task = asyncio.create_task(turn.step("tool", tool))
    try:
        while not task.done():
            yield "w "
            await asyncio.sleep(0.2)
    finally:
        task.cancel()


async def serve(turns):
    """Goes on as the FastAPI router does."""
    while True:
        try:
            await turns.serve(answer)
        except runnel.Error as error:
            say("`serve` has ended with", error.code.name)
        await asyncio.sleep(1)


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    os.environ.update(cluster.access)
    first = []

    def token():
        if (
            first
            and time.time() < first[0] + 6 + float(os.environ.get("GAP", 2))
            and not os.environ.get("CONTROL")
        ):
            raise OSError("the issuer is down")
        first.append(time.time())
        say("A token is issued.")
        life = "6s" if len(first) == 1 else "1h"
        return sh(
            f"cd {cluster.root} && '{BIN}' token create agents --send --consume --topic '*' --expires {life}"
        ).strip()

    async with runnel.Client(cluster.servers) as user, runnel.Client(cluster.servers, token=token) as server:
        turns = await Turns.open(user)
        _serving = asyncio.create_task(serve(await Turns.open(server)))
        await turns.send("c", "go")
        ended = await comes_to(turns, "c", ["completed"], 40)
        say([(it["status"], it["attempt"]) for it in await turns.read("c")])
        judge(
            ended and runs == [0],
            f"Ended: {bool(ended)}. The tool's runs had these counts of failures: {runs}.",
        )


asyncio.run(main())
