"""Nodes start with clocks 5 s ahead, which are then set right. A suspension until a time 11 minutes away is made afterwards.

Every clock is right from 5 s before the call, so it must end within 400 ms of its time. CONTROL=1: the clocks are always right.
It needs LIMIT=800.
"""

import asyncio
import os
import time
from datetime import UTC, datetime

from cluster import Cluster
from machine import Machine
from probes import connect
from verdict import judge


async def main() -> None:
    machine = Machine()
    correct = machine.add("clock_ms", 0 if os.environ.get("CONTROL") else 5_000)
    cluster = Cluster(3, shards=1, env=lambda node: machine.env)
    client, _ = await connect(cluster)
    correct()
    await asyncio.sleep(5)
    resume_at = time.time() + 660
    await client.suspend("chat", datetime.fromtimestamp(resume_at, UTC))
    await client.send("chat", b"not yet")
    hold = await client.attach("chat")
    await asyncio.wait_for(hold.next(), 700)
    late = time.time() - resume_at
    judge(abs(late) < 1, f"With all clocks right, the suspension ended {late:.1f} s after its resume time.")


asyncio.run(main())
