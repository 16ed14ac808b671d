"""All three slow clocks are set right, two seconds apart. Once the cluster has followed them, reads since a time must leave nothing out.

docs/operate/clocks.md, C81. STAGGER=0 is the control. SKIP of the seconds pass in a restart, by a shifted uptime and wall clock.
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
from verdict import SCRATCH, judge, require, say

import runnel

NODES, STAGGER, SKIP = (
    int(os.environ.get(*it)) for it in [("NODES", "3"), ("STAGGER", "2"), ("SKIP", "570")]
)
NAMES = [f"c{n}" for n in range(48)]


async def main() -> None:
    machines = {node: Machine() for node in range(1, NODES + 1)}
    for machine in machines.values():
        machine.set("clock_ms", -300_000 - SKIP * 1000)
    cluster = Cluster(NODES, shards=6, env=lambda node: machines[node].env)
    due = time.time() + 600 - SKIP
    for machine in machines.values():
        machine.add("clock_ms", 300_000)
        time.sleep(STAGGER)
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
    since = datetime.fromtimestamp(time.time() - 1, UTC)
    for name in NAMES:
        await client.send(name, "precious")

    async def missed() -> int:
        return sum([not (await client.read(name, since)).messages for name in NAMES])

    before = await missed()
    require(time.time() < due, "The messages were sent too late.")
    await asyncio.sleep(due + NODES * STAGGER + 8 - time.time())
    after = await missed()
    held = sum([len((await client.read(name)).messages) for name in NAMES])
    say(f"{held} messages are held.")
    judge(
        not before and not after,
        f"Of {len(NAMES)} reads since a time, {before} left a later message out before the leap was followed, and {after} after.",
    )


asyncio.run(main())
