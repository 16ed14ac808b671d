"""All clocks were ten minutes fast, and two of three have been set right. Streams and suspensions are then made to last five minutes.

Node 3 crashes, and node 2 pauses for 4 s. B2, B6, C30, C80: most clocks are right throughout, so all must last. CONTROL=1 leaves the pause out.
"""

import asyncio
import os
import signal
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel

NAMES = [f"c{n}" for n in range(24)]


async def main() -> None:
    machines = {node: Machine() for node in (1, 2, 3)}
    for machine in machines.values():
        machine.set("clock_ms", 600_000)
    cluster = Cluster(3, shards=6, env=lambda node: machines[node].env)
    client = await runnel.Client(cluster.servers)
    for name in NAMES:
        await client.send(name, "not yet")
    for node in (2, 3):
        machines[node].set("clock_ms", 0)
    await asyncio.sleep(5)
    end = datetime.now(UTC) + timedelta(minutes=5)
    for name in NAMES:
        await client.append(name, ["precious"], topic="streams", expires=end)
        await client.suspend(name, end)
    cluster.kill(3)
    await asyncio.sleep(4)
    if not os.environ.get("CONTROL"):
        cluster.processes[2].send_signal(signal.SIGSTOP)
        await asyncio.sleep(4)
        cluster.processes[2].send_signal(signal.SIGCONT)
    await asyncio.sleep(8)
    gone = resumed = 0
    for name in NAMES:
        gone += not (await client.inspect(name, topic="streams")).exists
        paused = (await client.inspect(name)).groups["default"].paused
        resumed += not (paused and paused.suspended_until_ms)
    judge(
        gone + resumed == 0,
        f"Over four minutes early, {gone} of 24 streams are gone, and {resumed} suspensions.",
    )


asyncio.run(main())
