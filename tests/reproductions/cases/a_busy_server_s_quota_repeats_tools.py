"""100 turns run at once on a server with the manual's quota of 20 messages a second. Each calls a model, and then two tools side by side, of which one takes 15 s.

Each tool should run once. The control is RATE=1000.
"""

import asyncio
import collections
import logging
import os
import time

from cluster import BIN, Cluster, sh
from turn_servers import comes_to
from verdict import judge

import runnel
from runnel.turns import Turns

N, RATE = int(os.environ.get("N", 100)), os.environ.get("RATE", "20")
runs, calls = collections.Counter(), []


async def answer(turn):
    calls.append(1)

    async def tool(name, s):
        runs[turn.conversation, name] += 1
        await asyncio.sleep(s)

    await turn.step("model", lambda: tool("model", 1))
    await asyncio.gather(
        turn.step("slow", lambda: tool("slow", 15)), turn.step("fast", lambda: tool("fast", 0.1))
    )
    yield "done"


async def main():
    logging.disable(logging.CRITICAL)
    c = Cluster(3, shards=3, secure=True)
    os.environ.update(c.access)
    turns = await Turns.open(await runnel.Client(c.servers))
    token = sh(
        f"cd {c.root} && '{BIN}' token create agent --send --consume --topic '*' --expires 1h --quota-messages-per-second {RATE}"
    ).strip()
    asyncio.create_task((await Turns.open(await runnel.Client(c.servers, token=token))).serve(answer))
    await asyncio.gather(*(turns.send(f"c{i}", "?") for i in range(N)))
    began = time.time()
    while time.time() < began + 125:
        left = sum([not await comes_to(turns, f"c{i}", ["completed"], 0) for i in range(N)])
        if not left:
            break
        await asyncio.sleep(2)
    judge(
        not left and runs.total() == 3 * N,
        f"After {time.time() - began:.0f} s {left} turns are unfinished. {len(calls)} attempts; {len(runs)} tools have run {runs.total()} times.",
    )


asyncio.run(main())
