"""After all clocks have leapt ahead and come back, a read since a time still gives messages from before that time."""

# LEAP=0 is the control. With LEAP=60 the leap is shorter than its size, and the case passes too.
import asyncio
import os
import time
from datetime import UTC, datetime

from cluster import Cluster
from machine import Machine
from verdict import judge, require, say

import runnel

LEAP, MESSAGES, SLACK = int(os.environ.get("LEAP", 10)), 100, 0.5


async def worst_excess(client: runnel.Client, sent: list[float]) -> float:
    """By how many seconds a message's own date is before the time since which it was read."""
    worst = 0.0
    for at in range(20, MESSAGES, 15):
        first = (await client.read("chat", datetime.fromtimestamp(sent[at], UTC))).messages[0]
        excess = sent[at] - first.time_ms / 1000
        say(
            f"A read since message {at} begins with message {first.text}, which is dated {excess:.1f} s earlier."
        )
        worst = max(worst, excess)
    return worst


async def main() -> None:
    machine = Machine()
    cluster = Cluster(3, shards=3, env=lambda node: machine.env)
    async with runnel.Client(cluster.servers) as client:
        await client.send("chat", "first")
        await asyncio.sleep(2)
        machine.set("clock_ms", LEAP * 1000)
        sent = []
        for n in range(MESSAGES):
            sent.append(time.time())
            await client.send("chat", str(n))
            await asyncio.sleep(0.25)
        machine.set("clock_ms", 0)
        await asyncio.sleep(10)
        await client.send("chat", "last")
        dates = [it.time_ms / 1000 async for it in client.replay("chat")][1:]
        require(
            all(abs(a - b) < SLACK for a, b in zip(dates, sent, strict=False)),
            "The messages' dates are not the true ones.",
        )
        before = await worst_excess(client, sent)
        cluster.kill(*cluster.ids)
        cluster.found()
        after = await worst_excess(client, sent)
    judge(
        max(before, after) < SLACK,
        f"With all clocks right again, reads began up to {before:.1f} s early, and {after:.1f} s after a restart.",
    )


asyncio.run(main())
