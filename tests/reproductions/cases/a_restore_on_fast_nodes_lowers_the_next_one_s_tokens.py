"""A backup is restored on machines whose clocks are an hour fast, and then again with right clocks. Lives and fencing tokens go back.

docs/operate/disasters.md: "New lives and fencing tokens lie above all of the old cluster's, also those from after the backup."
Both plans are made under a right clock. With CONTROL=1 the nodes' clocks are always right.
With FAST=plan only the first plan's machine is fast, by 40 s, and a salvage comes within that time.
"""

import asyncio
import os
import time

from cluster import Knob, shim
from operator_steps import back_up, founded_by_init, restore, salvage
from verdict import judge, require

import runnel

IS_WRONG, IS_PLAN = os.environ.get("CONTROL") != "1", os.environ.get("FAST") == "plan"
nodes, planner = Knob(), Knob()
cluster = founded_by_init(3, shards=1, env=lambda _: shim(SHIM_CLOCK=nodes))


async def numbers() -> tuple[int, int]:
    async with runnel.Client(cluster.servers, timeout=30) as client, client.attach("chat") as hold:
        return (await client.send("chat", "hello")).life, hold.token


back_up(cluster)
planner.set(40 * (IS_WRONG and IS_PLAN))
cluster.access = shim(SHIM_CLOCK=planner)
restore(cluster)
cluster.access, planned_at = {}, time.time()
nodes.set(3600 * (IS_WRONG and not IS_PLAN))
cluster.found()
if IS_PLAN:
    asyncio.run(numbers())
    cluster.kill(2, 3)
    time.sleep(4)
    require(salvage(cluster, 2, 3).returncode == 0, "The salvage failed.")
    require(time.time() < planned_at + 38, "The salvage came too late.")
    time.sleep(planned_at + 42 - time.time())
before = asyncio.run(numbers())
restore(cluster, above=max(before))
nodes.set(0)
cluster.found()
after = asyncio.run(numbers())
judge(
    all(new > old for old, new in zip(before, after, strict=True)),
    f"The life and the token were {before} before the second restore, and {after} after it.",
)
