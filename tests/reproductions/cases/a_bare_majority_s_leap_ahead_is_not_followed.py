"""Three of five slow clocks are set right. After ten minutes the cluster must follow them, and reads since a time must leave nothing out.

docs/operate/clocks.md, C81. RIGHT=5 is the control. SKIP of the seconds pass in a restart, by a shifted uptime and wall clock.
SKIP=0 takes LIMIT=800.
"""

import asyncio
import os
import time
from datetime import UTC, datetime
from pathlib import Path

import cluster as harness
from cluster import Cluster
from machine import Machine
from verdict import SCRATCH, judge, say

import runnel

NODES, RIGHT, SKIP = (int(os.environ.get(*it)) for it in [("NODES", "5"), ("RIGHT", "3"), ("SKIP", "580")])
NAMES = [f"c{n}" for n in range(24)]


async def main() -> None:
    machines = {node: Machine() for node in range(1, NODES + 1)}
    for machine in machines.values():
        machine.set("clock_ms", -300_000 - SKIP * 1000)
    cluster = Cluster(NODES, shards=4, env=lambda node: machines[node].env)
    for node in cluster.ids[-RIGHT:]:
        machines[node].add("clock_ms", 300_000)
    due = time.time() + 600 - SKIP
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
    for after in (-5, 5, 15):
        await asyncio.sleep(due + after - time.time())
        since = datetime.fromtimestamp(time.time() - 1, UTC)
        for name in NAMES:
            await client.send(name, "precious")
        missed = sum([not (await client.read(name, since)).messages for name in NAMES])
        lags = {round(time.time() - (await client.read(it)).messages[-1].time_ms / 1000) for it in NAMES}
        say(f"{after} s after the ten minutes, {missed} reads miss a message, and dates lag by {lags} s.")
    judge(
        not missed and max(lags) < 5, f"{missed} of 24 reads left a later message out. Dates lag by {lags} s."
    )


asyncio.run(main())
