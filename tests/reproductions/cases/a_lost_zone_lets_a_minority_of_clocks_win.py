"""The clocks of one zone of three have been an hour fast for over ten minutes. Another zone is then cut off for two seconds.

Most clocks are right throughout, so no stream may expire and no suspension end before its time (G6, docs/guarantees.md "Clocks").
CUT=0 is the control, and so is ERROR=0. SKIP of the seconds pass in a restart, by a shifted uptime and wall clock. SKIP=0 takes LIMIT=800.
"""

import asyncio
import os
import time
from datetime import UTC, datetime
from pathlib import Path

import cluster as harness
from cluster import Cluster
from links import Links, both_ways, host
from machine import Machine
from verdict import SCRATCH, judge, require, say

import runnel

NODES, ERROR, CUT, CUT_ZONE, SKIP = (
    int(os.environ.get(*it))
    for it in [("NODES", "5"), ("ERROR", "3600"), ("CUT", "2000"), ("CUT_ZONE", "2"), ("SKIP", "585")]
)
WRONG, ABSENT = (list(range(zone, NODES + 1, 3)) for zone in (1, CUT_ZONE))
NAMES = [f"c{n}" for n in range(60)]


async def main() -> None:
    links, machines = Links(), {node: Machine() for node in range(1, NODES + 1)}
    for machine in machines.values():
        machine.set("clock_ms", -SKIP * 1000)
    cluster = Cluster(NODES, shards=12, zone=lambda node: f"z{node % 3}", env=lambda node: machines[node].env)
    due = time.time() + 600 - SKIP
    for node in WRONG:
        machines[node].add("clock_ms", ERROR * 1000)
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
    await asyncio.sleep(due + 5 - time.time())
    client = await runnel.Client(cluster.servers, timeout=30)
    end = datetime.fromtimestamp(time.time() + 1800, UTC)
    for name in NAMES:
        await client.append(name, "precious", topic="streams", expires=end)
        await client.suspend(name, end)
        await client.send(name, "later")

    async def damage() -> tuple[int, int, int, int]:
        gone = sum([not (await client.inspect(it, topic="streams")).exists for it in NAMES])
        resumed = sum(
            [not (await client.inspect(it)).groups["default"].paused.suspended_until_ms for it in NAMES]
        )
        since = datetime.fromtimestamp(time.time() - 1, UTC)
        for name in NAMES:
            await client.send(f"new/{name}", "x")
        dates = [(await client.read(f"new/{it}", last=1)).messages[0].time_ms / 1000 for it in NAMES]
        missed = sum([not (await client.read(f"new/{it}", since)).messages for it in NAMES])
        return gone, resumed, sum(abs(it - time.time()) > 60 for it in dates), missed

    require(not any(await damage()), "Something was wrong before the cut.")
    if CUT:
        mend = links.cut(
            both_ways([host(it) for it in ABSENT], [host(it) for it in cluster.ids if it not in ABSENT])
        )
        await asyncio.sleep(CUT / 1000)
        mend()
    await asyncio.sleep(15)
    gone, resumed, misdated, missed = await damage()
    say("Status says healthy:", cluster.status()["healthy"])
    judge(
        not (gone or resumed or misdated or missed),
        f"Half an hour early, {gone} of {len(NAMES)} streams are gone and {resumed} suspensions have ended. "
        f"{misdated} new messages have wrong dates, and {missed} reads since a time miss them.",
    )


asyncio.run(main())
