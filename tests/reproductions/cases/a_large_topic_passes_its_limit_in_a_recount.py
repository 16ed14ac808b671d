"""A topic is ten channels short of its 200,000 when its `history` changes, and gets ten new ones a second during the recount.

docs/guarantees.md: a limit is passed by at most two seconds' traffic. CONTROL=1 leaves the change out.
"""

import asyncio
import contextlib
import os

from cluster import Cluster
from verdict import judge

import runnel

CHANNELS = 200_000


async def main() -> None:
    client = await runnel.Client(Cluster(1, shards=1).servers, timeout=60)
    await client.admin.create_topic("large", max_channels=CHANNELS + 10)
    for first in range(0, CHANNELS, 5_000):
        await asyncio.gather(
            *(client.send(f"old{n}", "x", topic="large") for n in range(first, first + 5_000))
        )
    if not os.environ.get("CONTROL"):
        await client.admin.set_topic("large", history=1234)
    taken = 0
    for number in range(100):
        with contextlib.suppress(runnel.Refused):
            await client.send(f"new{number}", "x", topic="large")
            taken += 1
        await asyncio.sleep(0.1)
    judge(taken <= 30, f"With room for 10 more channels, the topic took {taken}.")


asyncio.run(main())
