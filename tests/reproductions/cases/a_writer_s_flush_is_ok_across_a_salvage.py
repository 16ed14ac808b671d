"""A writer is between two messages when a salvage takes back some of its earlier ones. It then writes the rest, and flushes.

The promises: what a writer stores is the start of what was written, and all of it after an ok `flush` (K9), and after a salvage an
earlier client "is refused or told" (G15). With CONTROL=1 node 3 is up to date, so the salvage loses nothing.
"""

import asyncio
import logging
import os

from cluster import Cluster
from operator_steps import salvage
from verdict import judge, require

import runnel


async def main():
    cluster = Cluster(3, shards=1)
    client = await runnel.Client(cluster.servers)
    writer = client.writer("answer", topic="streams")
    await writer.write("You should ")
    await asyncio.sleep(1)
    if not os.environ.get("CONTROL"):
        cluster.kill(3)
    await writer.write("not ")
    await asyncio.sleep(2)
    cluster.kill(1, 2, 3)
    cluster.start(3)
    await asyncio.sleep(5)
    result = await asyncio.to_thread(salvage, cluster, 1, 2)
    require(not result.returncode, f"The salvage failed: {result.stderr}")
    other = await runnel.Client(cluster.servers, timeout=30)
    await other.inspect("answer", topic="streams")
    await asyncio.sleep(3)
    try:
        await writer.write("pay.")
        await writer.flush()
    except runnel.Error as error:
        judge(True, f"The writer was told: {error}")
    stored = [it.text async for it in other.replay("answer", topic="streams")]
    judge(len(stored) == 3, f"The flush was ok, and `stored` is {writer.stored}. The channel has {stored}.")


logging.disable(logging.ERROR)
asyncio.run(main())
