"""The nodes start with wall clocks that are 20 s ahead. A channel is suspended until a time, and the clocks are then set right.

Promise 6: a suspended channel delivers nothing until its resume time. The cluster takes the correction for a leap, and stays ahead.
With CONTROL=1 the clocks are always right.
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


async def main() -> None:
    machine = Machine()
    correct = machine.add("clock_ms", AHEAD_MS)
    cluster = Cluster(3, shards=3, env=lambda node: machine.env)
    client, _ = await connect(cluster)
    resume_at = time.time() + SECONDS
    await client.suspend("chat", datetime.fromtimestamp(resume_at, UTC))
    correct()
    await client.send("chat", b"not yet")
    hold = await client.attach("chat")
    await asyncio.wait_for(hold.next(), SECONDS + 20)
    early = resume_at - time.time()
    judge(
        early < 0.4,
        f"With all clocks right, a suspension of {SECONDS} s ended {early:.1f} s before its resume time.",
    )


asyncio.run(main())
