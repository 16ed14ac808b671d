"""All clocks were a minute slow, and two of three have been set right. Node 3 crashes, and the other two restart.

docs/operate/clocks.md: after a leap ahead of most clocks, a read since a time also gives the messages that those would have dated after it.
CONTROL=1 leaves the restarts out.
"""

import asyncio
import os
import signal
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel

NAMES = [f"c{n}" for n in range(24)]


async def main() -> None:
    machines = {node: Machine() for node in (1, 2, 3)}
    for machine in machines.values():
        machine.set("clock_ms", -60_000)
    cluster = Cluster(3, shards=6, env=lambda node: machines[node].env)
    client = await runnel.Client(cluster.servers, timeout=40)
    for node in (2, 3):
        machines[node].set("clock_ms", 0)
    await asyncio.sleep(5)
    since = datetime.now(UTC) - timedelta(seconds=1)
    for name in NAMES:
        await client.send(name, "precious")

    async def missed() -> int:
        return sum([not [it async for it in client.replay(name, since)] for name in NAMES])

    cluster.kill(3)
    await asyncio.sleep(15)
    if await missed():
        judge(False, "Reads missed messages even before the restart.")
    for node in [] if os.environ.get("CONTROL") else [2, 1]:
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
        await asyncio.sleep(6)
    since = datetime.now(UTC) - timedelta(seconds=1)
    for name in NAMES:
        await client.send(name, "precious")
    count = await missed()
    judge(count == 0, f"Reads since a time left out {count} of 24 later messages.")


asyncio.run(main())
