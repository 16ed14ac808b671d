"""The wall clock of one node of three keeps jumping ahead.

C80: one wall clock may be wrong by any amount, and may jump or drift, with no effect. G11: a majority delivers within 10 s.
CONTROL=1 leaves the clock alone.
"""

import asyncio
import os

from cluster import Cluster
from links import Links
from machine import Machine
from pulses import observe, start_pulses
from verdict import judge

STEP_MS, EVERY_MS, ROUND_TRIP = (
    int(os.environ.get(name, value))
    for name, value in [("STEP_MS", 300), ("EVERY_MS", 100), ("ROUND_TRIP", 150)]
)


async def main() -> None:
    links, machine = Links(), Machine()
    cluster = Cluster(3, shards=3, env=lambda node: machine.env if node == 1 else {})
    links.slow_down(cluster.ids, ROUND_TRIP)
    pulses = await start_pulses(cluster)

    async def race() -> None:
        while not os.environ.get("CONTROL"):
            machine.add("clock_ms", STEP_MS)
            await asyncio.sleep(EVERY_MS / 1000)

    pulses.spawn(race())
    judge(*await observe(pulses, 20))


asyncio.run(main())
