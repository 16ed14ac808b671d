"""Three slow clocks are set right, the last 35 s after the others. One node is cut off for 20 s just as it follows them.

Streams with a ttl of 45 s must last that long (docs/operate/clocks.md: "Spans keep their lengths"). CUT=0 is the control.
SKIP of the seconds pass in a restart, by a shifted uptime and wall clock. SKIP=0 takes LIMIT=800.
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

CUT, SKIP = (int(os.environ.get(*it)) for it in [("CUT", "20"), ("SKIP", "545")])
NAMES, TTL = [f"c{n}" for n in range(48)], 45


async def main() -> None:
    links = Links()
    machines = {node: Machine() for node in (1, 2, 3)}
    for machine in machines.values():
        machine.set("clock_ms", -300_000 - SKIP * 1000)
    cluster = Cluster(3, shards=6, env=lambda node: machines[node].env)
    due = time.time() + 600 - SKIP
    for node, delay in (1, 0), (2, 1), (3, 35):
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
    await asyncio.sleep(due - 5 - time.time())
    began = time.time()
    for name in NAMES:
        await client.append(name, "precious", topic="streams", expires=TTL)
    require(time.time() < due, "The streams were made too late.")
    if CUT:
        # Node 2 still has node 1's last reading when its own ten minutes end, so it follows alone.
        await asyncio.sleep(due + 0.92 - time.time())
        mend = links.cut(both_ways([host(2)], [host(1), host(3)]))
        await asyncio.sleep(due + CUT - time.time())
        mend()
    await asyncio.sleep(began + TTL - 10 - time.time())
    gone = sum([not (await client.inspect(name, topic="streams")).exists for name in NAMES])
    age = time.time() - began
    require(age < TTL - 1, "The streams were inspected too late.")
    judge(not gone, f"After {age:.0f} s, {gone} of {len(NAMES)} streams with a ttl of {TTL} s are gone.")


asyncio.run(main())
