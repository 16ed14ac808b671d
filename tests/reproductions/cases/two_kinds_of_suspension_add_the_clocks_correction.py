"""All clocks were ten minutes fast, and have been set right. An operator suspends a channel until 4 s from now, and its holder for 1 s.

In a second channel the operator gives the duration, and the holder the time.
B6, C19, C79: both go on after 4 s. CONTROL=1 has right clocks throughout.
"""

import asyncio
import os
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel


async def main() -> None:
    machine = Machine()
    correct = machine.add("clock_ms", 0 if os.environ.get("CONTROL") else 600_000)
    cluster = Cluster(3, shards=1, env=lambda node: machine.env)
    client = await runnel.Client(cluster.servers)
    await client.send("earlier", "hello")
    correct()
    await asyncio.sleep(5)

    async def is_stuck(name: str, by_operator: float | datetime, by_holder: float | datetime) -> bool:
        await client.send(name, "work")
        hold = await client.attach(name)
        await hold.next()
        await client.suspend(name, by_operator)
        await hold.suspend(by_holder)
        try:
            await asyncio.wait_for(hold.next(), 25)
        except TimeoutError:
            return True
        return False

    now = datetime.now(UTC)
    stuck = await asyncio.gather(
        is_stuck("a", now + timedelta(seconds=4), 1), is_stuck("b", 4, now + timedelta(seconds=1))
    )
    judge(not any(stuck), f"{sum(stuck)} of 2 channels were still suspended 21 s after both resume times.")


asyncio.run(main())
