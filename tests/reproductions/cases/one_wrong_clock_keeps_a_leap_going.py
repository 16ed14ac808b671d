"""Node 3 is down. The clocks leap back an hour for 2 s, and only node 1's stays there. A channel is then suspended until 3 s from now.

B6, C80, C81: most clocks are right, so it must end on time. CONTROL=1 lets only node 1's clock leap.
"""

import asyncio
import os
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel


async def main() -> None:
    machines = {node: Machine() for node in (1, 2, 3)}
    cluster = Cluster(3, shards=1, env=lambda node: machines[node].env)
    client = await runnel.Client(cluster.servers)
    await client.send("job", "work")
    cluster.kill(3)
    await asyncio.sleep(5)
    machines[1].set("clock_ms", -3_600_000)
    mend = machines[2].add("clock_ms", 0 if os.environ.get("CONTROL") else -3_600_000)
    await asyncio.sleep(2)
    mend()
    await asyncio.sleep(5)
    await client.suspend("job", datetime.now(UTC) + timedelta(seconds=3))
    try:
        await asyncio.wait_for((await client.attach("job")).next(), 23)
    except TimeoutError:
        judge(False, "Nothing came in 20 s after the resume time.")
    judge(True, "The message came.")


asyncio.run(main())
