"""All clocks were ten minutes fast, and four of seven have been set right. Streams and suspensions are then made to last five minutes.

B2, B6, C30: most clocks are right, so all must last, also after two of those nodes have paused. CONTROL=1 sets five clocks right.
"""

import asyncio
import os
import signal
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel

NAMES, NODES = [f"c{n}" for n in range(24)], int(os.environ.get("NODES", 7))


async def main() -> None:
    machines = {node: Machine() for node in range(1, NODES + 1)}
    for machine in machines.values():
        machine.set("clock_ms", 600_000)
    cluster = Cluster(NODES, shards=14, env=lambda node: machines[node].env)
    client = await runnel.Client(cluster.servers)

    async def ended() -> tuple[int, int]:
        gone = resumed = 0
        for name in NAMES:
            gone += not (await client.inspect(name, topic="streams")).exists
            paused = (await client.inspect(name)).groups["default"].paused
            resumed += not (paused and paused.suspended_until_ms)
        return gone, resumed

    for name in NAMES:
        await client.send(name, "not yet")
    for node in cluster.ids[-int(os.environ.get("RIGHT", 5 if os.environ.get("CONTROL") else 4)) :]:
        machines[node].set("clock_ms", 0)
    await asyncio.sleep(8)
    end = datetime.now(UTC) + timedelta(minutes=5)
    for name in NAMES:
        await client.append(name, ["precious"], topic="streams", expires=end)
        await client.suspend(name, end)
    await asyncio.sleep(3)
    before = await ended()
    for sig in signal.SIGSTOP, signal.SIGCONT:
        for node in cluster.ids[-2:]:
            cluster.processes[node].send_signal(sig)
        await asyncio.sleep(6)
    after = await ended()
    judge(
        after == (0, 0),
        f"Of 24 streams and 24 suspensions, {before} had ended early with no fault, and {after} after the pauses.",
    )


asyncio.run(main())
