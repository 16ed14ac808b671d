"""Slow clocks have been set right. They then leap back for 2 s, and reads since a time leave out later messages for good.

C81, docs/operate/clocks.md: a short leap has no effect, and a read since a time leaves nothing out. BACK=0 is the control.
"""

import asyncio
import os
import time
from datetime import UTC, datetime

from cluster import Cluster
from machine import Machine
from verdict import judge, require

import runnel

SLOW, BACK = int(os.environ.get("SLOW", 5)), int(os.environ.get("BACK", 60))


async def main() -> None:
    machines = {node: Machine() for node in (1, 2, 3)}
    for machine in machines.values():
        machine.set("clock_ms", -SLOW * 1000)
    cluster = Cluster(3, shards=3, env=lambda node: machines[node].env)
    client, names, sent = await runnel.Client(cluster.servers), [f"c{n}" for n in range(12)], []
    for node in cluster.ids[-int(os.environ.get("RIGHT", 3)) :]:
        machines[node].set("clock_ms", 0)
    await asyncio.sleep(2)
    for number in range(100):
        sent.append(time.time())
        await asyncio.gather(*(client.send(name, str(number)) for name in names))
        await asyncio.sleep(0.2)

    async def most_left_out() -> int:
        pages = [await client.read(name, datetime.fromtimestamp(sent[30] - 0.5, UTC)) for name in names]
        return max(0, *(int(page.messages[0].text) - 30 for page in pages))

    await asyncio.sleep(SLOW + 3)
    require(await most_left_out() == 0, "Reads left messages out before the leap back.")
    mends = [
        machines[node].add("clock_ms", -BACK * 1000)
        for node in cluster.ids[-int(os.environ.get("LEAPING", 3)) :]
    ]
    await asyncio.sleep(2)
    for mend in mends:
        mend()
    await asyncio.sleep(5)
    count = await most_left_out()
    judge(count == 0, f"A read since a time left out {count} later messages.")


asyncio.run(main())
