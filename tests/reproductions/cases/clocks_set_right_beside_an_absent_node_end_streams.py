"""Three clocks are ten minutes fast. Node 3 stops, and its clock and node 2's are set right. Streams then end early.

Most clocks are right from then on, as the guarantees assume. CONTROL=1 keeps node 3 running.
"""

import asyncio
import os
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel

NAMES = [f"c{n}" for n in range(12)]


async def main() -> None:
    machines = {node: Machine() for node in (1, 2, 3)}
    for machine in machines.values():
        machine.set("clock_ms", 600_000)
    cluster = Cluster(3, shards=3, env=lambda node: machines[node].env)
    client = await runnel.Client(cluster.servers, timeout=30)
    await client.send("earlier", "hello")
    if not os.environ.get("CONTROL"):
        cluster.kill(3)
    await asyncio.sleep(3)
    for node in 2, 3:
        machines[node].set("clock_ms", 0)
    await asyncio.sleep(8)
    end = datetime.now(UTC) + timedelta(minutes=5)
    for name in NAMES:
        await client.append(name, ["precious"], topic="streams", expires=end)
    await asyncio.sleep(2)
    gone = sum([not (await client.inspect(name, topic="streams")).exists for name in NAMES])
    judge(
        not gone, f"{gone} of {len(NAMES)} acknowledged streams were gone five minutes before their expiry."
    )


asyncio.run(main())
