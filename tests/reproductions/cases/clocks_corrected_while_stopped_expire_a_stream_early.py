"""The clocks are ten minutes fast. A stream and a suspension are to last 610 s. The nodes are stopped for 20 s, and their clocks set right.

B2, B6, C30: both must still be there. CONTROL=1 sets the clocks right 2 s before the stop. NODES=1 uses a single node.
"""

import asyncio
import os
import signal
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge, require

import runnel


async def main() -> None:
    machine = Machine()
    machine.set("clock_ms", 600_000)
    cluster = Cluster(int(os.environ.get("NODES", 3)), shards=1, env=lambda node: machine.env)
    client = await runnel.Client(cluster.servers)
    end = datetime.now(UTC) + timedelta(seconds=610)
    await client.append("answer", ["precious"], topic="streams", expires=end)
    await client.suspend("job", end)
    if os.environ.get("CONTROL"):
        machine.set("clock_ms", 0)
    await asyncio.sleep(2)
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    machine.set("clock_ms", 0)
    await asyncio.sleep(20)
    for node in cluster.ids:
        cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not start again.")
    exists = (await client.inspect("answer", topic="streams")).exists
    paused = (await client.inspect("job")).groups["default"].paused
    lasts = bool(paused and paused.suspended_until_ms)
    judge(
        exists and lasts,
        f"Over nine minutes before their end, the stream exists: {exists}, and the suspension: {lasts}.",
    )


asyncio.run(main())
