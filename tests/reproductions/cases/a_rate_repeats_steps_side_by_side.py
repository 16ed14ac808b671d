"""A handler runs 80 steps side by side, under a quota of 5 messages a second. No record is refused for as long as a second.

Each tool should run once. CONTROL is RATE=1000.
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

STEPS, RATE = int(os.environ.get("STEPS", 80)), os.environ.get("RATE", "5")
runs, attempts = collections.Counter(), []


async def answer(turn):
    attempts.append(time.time())

    async def tool(number):
        runs[number] += 1
        await asyncio.sleep(float(os.environ.get("TOOL", 3)))
        return number

    results = await asyncio.gather(*(turn.step(f"tool-{n}", lambda n=n: tool(n)) for n in range(STEPS)))
    yield f"{len(results)} results"


async def main():
    logging.disable(logging.CRITICAL)
    c = Cluster(3, shards=3, secure=True)
    os.environ.update(c.access)
    turns = await Turns.open(await runnel.Client(c.servers))
    token = sh(
        f"cd {c.root} && '{BIN}' token create agent --send --consume --topic '*' --expires 1h --quota-messages-per-second {RATE}"
    ).strip()
    asyncio.create_task((await Turns.open(await runnel.Client(c.servers, token=token))).serve(answer))
    await turns.send("c", "?")
    began = time.time()
    while time.time() < began + 80 and not await comes_to(turns, "c", ["completed"], 0):
        await asyncio.sleep(1)
    [turn] = await turns.read("c")
    judge(
        turn["status"] == "completed" and runs.total() == STEPS,
        f"After {time.time() - began:.0f} s the turn is {turn['status']}, in attempt {turn['attempt']} (begun at {[round(it - began) for it in attempts]} s). "
        f"{len(runs)} of {STEPS} tools have run, {runs.total()} times in all, and one of them {max(runs.values())} times.",
    )


asyncio.run(main())
