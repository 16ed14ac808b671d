"""All slow clocks are set right. An operator then suspends a channel until a near time, and its holder suspends it for longer.

The holder's two minutes must outlast the following of the leap (G6; docs/operate/clocks.md: "Spans keep their lengths"). OPERATOR=0 is the control.
SKIP of the seconds pass in a restart, by a shifted uptime and wall clock. SKIP=0 takes LIMIT=800.
"""

import asyncio
import os
import time
from datetime import UTC, datetime
from pathlib import Path

import cluster as harness
from cluster import Cluster
from machine import Machine
from verdict import SCRATCH, judge, require

import runnel

OPERATOR, SKIP = (int(os.environ.get(*it)) for it in [("OPERATOR", "1"), ("SKIP", "580")])


async def main() -> None:
    machines = {node: Machine() for node in (1, 2, 3)}
    for machine in machines.values():
        machine.set("clock_ms", -300_000 - SKIP * 1000)
    cluster = Cluster(3, shards=1, env=lambda node: machines[node].env)
    due = time.time() + 600 - SKIP
    for machine in machines.values():
        machine.add("clock_ms", 300_000)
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
    await asyncio.sleep(due - 8 - time.time())
    await client.send("chat", "hello")
    hold = await client.attach("chat")
    if OPERATOR:
        await client.suspend("chat", datetime.fromtimestamp(time.time() + 3, UTC))
    await hold.suspend(120)
    began = time.time()
    require(began < due, "The suspension came too late.")
    try:
        await asyncio.wait_for(anext(aiter(hold)), 25)
    except TimeoutError:
        judge(True, "The suspension has lasted.")
    judge(False, f"A channel that was suspended for 120 s delivered after {time.time() - began:.0f} s.")


asyncio.run(main())
