"""A server of turns has a quota of 20 messages a second. It streams four answers of 3 s at once, each beside a tool in a step.

docs/operate/quotas.md: a worker of turns "waits while it is at a quota". docs/build/turns-agents.md lists the cases in which a step runs
again, and docs/build/turns.md those in which a turn is taken over. Nothing fails here, so each tool must run once, and each turn end.
"""

# CONTROL=1 gives the server a quota that it does not reach.
import asyncio
import collections
import os

from cluster import BIN, Cluster, sh
from turn_servers import until
from verdict import judge

import runnel
from runnel.turns import Turns

RATE = 10_000 if os.environ.get("CONTROL") else int(os.environ.get("RATE", 20))
NAMES = [f"chat-{number}" for number in range(int(os.environ.get("TURNS", 4)))]
runs = collections.Counter()


async def answer(turn):
    async def refund():
        runs[turn.conversation] += 1
        await asyncio.sleep(3)
        return "refunded"

    tool = asyncio.create_task(turn.step("refund", refund))
    try:
        for number in range(60):
            await asyncio.sleep(0.05)
            yield f"{number} "
        yield await tool
    finally:
        tool.cancel()


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    token = sh(
        f"cd {cluster.root} && '{BIN}' token create agents --send --consume --topic '*' --quota-messages-per-second {RATE}"
    ).strip()
    os.environ.update(cluster.access)
    async with runnel.Client(cluster.servers) as user, runnel.Client(cluster.servers, token=token) as server:
        turns = await Turns.open(user)
        _serving = asyncio.create_task((await Turns.open(server)).serve(answer))
        for name in NAMES:
            await turns.send(name, "refund my order")

        async def states():
            return [(await turns.read(name))[0] for name in NAMES]

        async def have_ended():
            return all(turn["ended_at"] for turn in await states())

        await until(have_ended, 45)
        seen = [
            f"{turn['status']} after {turn['attempt']} attempts, with {runs[name]} runs of its tool"
            for name, turn in zip(NAMES, await states(), strict=False)
        ]
        judge(await have_ended() and set(runs.values()) == {1}, f"The turns are: {'; '.join(seen)}.")


asyncio.run(main())
