"""A producer repeats its first append after ten minutes, in which 1,024 other producers have written to its channel.

docs/reference/semantics.md: a producer's appends take effect once each. CONTROL=1 has one producer fewer. Run it with LIMIT=700.
"""

import asyncio
import os

from cluster import Cluster
from verdict import judge

import runnel


async def main() -> None:
    client = await runnel.Client(Cluster(1, shards=1).servers, timeout=30)

    async def append(name: str) -> None:
        await client.append("log", [name], producer=runnel.Producer(name, 0, 0), topic="streams")

    for number in range(1024):
        await append(str(number))
    await asyncio.sleep(605)
    if not os.environ.get("CONTROL"):
        await append("newcomer")
    try:
        await append("0")
    except runnel.ConditionFailed as error:
        # A channel that has forgotten the producer can't know whether this is a repeat, so it refuses.
        if error.code != runnel.Code.STALE_EPOCH or os.environ.get("CONTROL"):
            raise
    copies = [it.text async for it in client.replay("log", topic="streams")].count("0")
    judge(copies == 1, f"The append is stored {copies} times.")


asyncio.run(main())
