"""A handler runs many steps side by side, each of which has an effect and then takes 12 s. Nothing fails, and there is no quota.

A round trip between nodes takes DELAY ms, as between regions. "Steps may run side by side", and one runs again only if it raised, or its server died or froze.
CONTROL=1 gives the client a timeout of 60 s in place of the default.
"""

import asyncio
import collections
import logging
import os
import time

from cluster import Cluster
from long_links import ADDRESSES, LongLinks
from turn_servers import comes_to
from verdict import judge

import runnel
from runnel.turns import Turns

STEPS, DELAY = int(os.environ.get("STEPS", 300)), os.environ.get("DELAY", "40")
runs, attempts = collections.Counter(), []


async def answer(turn):
    attempts.append(time.time())

    async def tool(number):
        runs[number] += 1
        await asyncio.sleep(float(os.environ.get("TOOL", 12)))
        return number

    results = await asyncio.gather(*(turn.step(f"tool-{n}", lambda n=n: tool(n)) for n in range(STEPS)))
    yield f"{len(results)} results"


async def main():
    logging.disable(logging.CRITICAL)
    links = LongLinks([1, 2, 3])
    servers = Cluster(3, shards=3, **ADDRESSES).servers
    links.set_round_trip(float(DELAY))
    turns = await Turns.open(
        await runnel.Client(servers, **({"timeout": 60} if os.environ.get("CONTROL") else {}))
    )
    asyncio.create_task(turns.serve(answer))
    await turns.send("c", "Summarise each document.")
    began = time.time()
    while time.time() < began + 70 and not await comes_to(turns, "c", ["completed"], 0):
        await asyncio.sleep(2)
    [turn] = await turns.read("c")
    judge(
        turn["status"] == "completed" and runs.total() == STEPS,
        f"After {time.time() - began:.0f} s the turn is {turn['status']}, in attempt {turn['attempt']} (begun at {[round(it - began) for it in attempts]} s). "
        f"{len(runs)} of {STEPS} tools have run, {runs.total()} times in all, and one of them {max(runs.values())} times.",
    )


asyncio.run(main())
