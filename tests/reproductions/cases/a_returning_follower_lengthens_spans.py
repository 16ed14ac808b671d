"""Three slow clocks are set right. Node 3 is cut off before the others follow them, and rejoins CUT seconds later.

Suspensions that begin well after the leap must keep their lengths (docs/operate/clocks.md). CUT=0 is the control.
SKIP of the seconds pass in a restart, by a shifted uptime and wall clock.
"""

import asyncio
import os
import time
from pathlib import Path

import cluster as harness
from cluster import Cluster
from links import Links, both_ways, host
from machine import Machine
from verdict import SCRATCH, judge, require

import runnel

CUT, SKIP = (int(os.environ.get(*it)) for it in [("CUT", "60"), ("SKIP", "570")])
NAMES, SPAN = [f"c{n}" for n in range(24)], 70


async def main() -> None:
    links = Links()
    machines = {node: Machine() for node in (1, 2, 3)}
    for machine in machines.values():
        machine.set("clock_ms", -300_000 - SKIP * 1000)
    cluster = Cluster(3, shards=6, env=lambda node: machines[node].env)
    due = time.time() + 600 - SKIP
    for node, delay in (1, 0), (2, 1), (3, 1):
        time.sleep(delay)
        machines[node].add("clock_ms", 300_000)
    if SKIP:
        later = Path(f"{SCRATCH}/later")
        later.write_text(f'#!/bin/sh\nexec unshare --time --boottime {SKIP} "$RUNNEL" "$@"\n')
        later.chmod(0o700)
        harness.BIN = str(later)
        await asyncio.sleep(3)
        cluster.kill(*cluster.ids)
        for machine in machines.values():
            machine.add("clock_ms", SKIP * 1000)
        cluster.found()
    client = await runnel.Client(cluster.servers, timeout=30)
    require(time.time() < due - 8, "The restart took too long.")
    await asyncio.sleep(due - 8 - time.time())
    if CUT:
        mend = links.cut(both_ways([host(3)], [host(1), host(2)]))
        asyncio.get_running_loop().call_later(8 + CUT, mend)
    await asyncio.sleep(18)

    async def lasts(name: str) -> int:
        await client.send(name, "hello")
        began = time.time()
        await client.suspend(name, SPAN)
        async with client.attach(name) as hold:
            await hold.next()
        return round(time.time() - began)

    spans = sorted(await asyncio.gather(*map(lasts, NAMES)))
    judge(spans[0] >= SPAN and spans[-1] < SPAN + 5, f"Suspensions for {SPAN} s lasted {spans}.")


asyncio.run(main())
