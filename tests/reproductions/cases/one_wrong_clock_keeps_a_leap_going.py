"""Node 3 is down. The clocks leap back an hour for 2 s, and only node 1's stays there. A channel is then suspended until 3 s from now.

B6: only one member's clock is heard to reach that time, so it must not end yet. It must end once node 3 is back, although node 1's clock
stays wrong. CONTROL=1 lets only node 1's clock leap.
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
    delivery = asyncio.ensure_future((await client.attach("job")).next())
    if (await asyncio.wait([delivery], timeout=8))[0]:
        judge(False, "The message came although only one of three clocks had reached the resume time.")
    await asyncio.to_thread(cluster.start, 3)
    try:
        await asyncio.wait_for(delivery, 20)
    except TimeoutError:
        judge(False, "Nothing came in 20 s after most clocks had reached the resume time.")
    judge(True, "The message came once node 3 was back.")


asyncio.run(main())
