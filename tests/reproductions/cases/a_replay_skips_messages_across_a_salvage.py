"""A `replay` is between two pages when a salvage takes its channel back, and the lost positions are given out again.

G15: an earlier client "never silently skips messages". The application keeps no position here: only the library does.
"""

# CONTROL=1 keeps node 3 up to date, so the salvage loses nothing.
import asyncio
import logging
import os

from cluster import Cluster
from operator_steps import salvage
from verdict import judge, require

import runnel

CONTROL = os.environ.get("CONTROL") == "1"


async def main() -> None:
    cluster = Cluster(3, shards=1)
    client = await runnel.Client(cluster.servers, timeout=30)
    await client.append("chat", [f"kept {n}" for n in range(500)])
    await asyncio.sleep(1)
    if not CONTROL:
        cluster.kill(3)
    await client.append("chat", [f"old {n}" for n in range(1000)])
    replay = client.replay("chat")
    got = [(await anext(replay)).text]
    await asyncio.sleep(1)
    cluster.kill(1, 2, 3)
    cluster.start(3)
    await asyncio.sleep(5)
    result = await asyncio.to_thread(salvage, cluster, 1, 2)
    require(not result.returncode, f"The salvage failed: {result.stderr}")
    other = await runnel.Client(cluster.servers, timeout=30)
    await other.append("chat", [f"new {n}" for n in range(1000)])
    try:
        got += [it.text async for it in replay]
    except runnel.Refused as error:
        judge(not CONTROL, f"The replay was told: {error}")
    new = [it for it in got if it.startswith("new")]
    judge(
        new[:1] in ([], ["new 0"]),
        f"The replay ended without an error, with {len(new)} of 1000 new messages, from {new[:1]} on.",
    )


logging.disable(logging.ERROR)
asyncio.run(main())
