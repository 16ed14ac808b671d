"""A restore is planned on a machine whose clock is an hour slow, after a salvage that no backup has seen. Lives and fencing tokens go back.

docs/operate/disasters.md only advises to see that the clock is right. Nothing checks it, though all nodes' clocks are right. CONTROL=1 has it right.
"""

import asyncio
import os
import time

from cluster import Knob, shim
from operator_steps import back_up, founded_by_init, restore, salvage
from verdict import judge, require

import runnel

cluster = founded_by_init(3, shards=1)


async def numbers() -> tuple[int, int]:
    async with runnel.Client(cluster.servers) as client, client.attach("chat") as hold:
        return (await client.send("chat", "hello")).life, hold.token


back_up(cluster)
cluster.kill(2, 3)
time.sleep(4)
require(salvage(cluster, 2, 3).returncode == 0, "The salvage failed.")
before = asyncio.run(numbers())
clock = Knob()
clock.set(0 if os.environ.get("CONTROL") == "1" else -3600)
cluster.access = shim(SHIM_CLOCK=clock)
restore(cluster)
cluster.access = {}
cluster.found()
after = asyncio.run(numbers())
judge(
    all(new > old for old, new in zip(before, after, strict=False)),
    f"The life and the token were {before} before the restore, and {after} after it.",
)
