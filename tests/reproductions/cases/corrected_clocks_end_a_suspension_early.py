"""The nodes start with wall clocks that are 20 s ahead, as before a machine's first synchronisation, and these are then set right.

Promise 6: a suspended channel delivers nothing until its resume time. The assumption about clocks is met, since every clock is right
from 5 s before the call. But the cluster takes the correction for a leap, and stays ahead. With CONTROL=1 the clocks are always right.
"""

import asyncio
import os
import time
from datetime import UTC, datetime

from cluster import Cluster
from machine import Machine
from probes import connect
from verdict import judge

AHEAD_MS, SECONDS = 0 if os.environ.get("CONTROL") else 20_000, 25


async def main():
    machine = Machine()
    correct = machine.add("clock_ms", AHEAD_MS)
    cluster = Cluster(3, shards=3, env=lambda node: machine.env)
    client, _ = await connect(cluster)
    correct()
    await asyncio.sleep(5)
    resume_at = time.time() + SECONDS
    await client.suspend("chat", datetime.fromtimestamp(resume_at, UTC))
    await client.send("chat", b"not yet")
    hold = await client.attach("chat")
    await asyncio.wait_for(hold.next(), SECONDS + 20)
    early = resume_at - time.time()
    judge(
        early < 0.4,
        f"With all clocks right, a suspension of {SECONDS} s ended {early:.1f} s before its resume time.",
    )


asyncio.run(main())
