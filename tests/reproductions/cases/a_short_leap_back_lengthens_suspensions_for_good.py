"""All nodes' wall clocks are an hour behind for five seconds. Meanwhile a client with a right clock suspends a channel until 8 s from now.

C81: a leap that lasts under ten minutes changes no time. B6: a channel continues at its resume time.
CONTROL=1 leaves the leap out. NODES=1 needs only one wrong clock.
"""

import asyncio
import os
import time
from datetime import UTC, datetime

from cluster import Cluster
from machine import Machine
from verdict import judge, say

import runnel

NODES = int(os.environ.get("NODES", 3))
LEAP_MS = 0 if os.environ.get("CONTROL") else -3_600_000


async def main() -> None:
    machine = Machine()
    cluster = Cluster(NODES, shards=1, env=lambda node: machine.env)
    client = await runnel.Client(cluster.servers)
    await client.send("chat", "hello")
    mend = machine.add("clock_ms", LEAP_MS)
    await asyncio.sleep(3)
    until = time.time() + 8
    paused = await client.suspend("chat", datetime.fromtimestamp(until, UTC))
    late = paused.suspended_until_ms / 1000 - until
    say(f"The answer's resume time is {late:.0f} s after the one that was asked for.")
    await asyncio.sleep(2)
    mend()
    hold = await client.attach("chat")
    try:
        await asyncio.wait_for(hold.next(), until + 20 - time.time())
    except TimeoutError:
        judge(
            False,
            f"All clocks are right again, and nothing came in 20 s after the resume time. It is {late:.0f} s late.",
        )
    judge(time.time() > until - 0.4, f"The message came {time.time() - until:.1f} s after the resume time.")


asyncio.run(main())
