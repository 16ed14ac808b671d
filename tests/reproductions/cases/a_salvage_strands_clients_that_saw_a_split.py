"""A shard splits while node 3 is down. Nodes 1 and 2 are lost, and a salvage goes on from node 3, which knows of no split.

docs/operate/disasters.md: after a salvage, a client of the libraries "goes on". G11: a shard with a majority serves within 10 s.
"""

# CONTROL=1 leaves the split out.
import asyncio
import collections
import logging
import os

from cluster import Cluster
from operator_steps import salvage
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL") == "1"


async def outcomes(client: runnel.Client) -> dict[str, int]:
    async def listing() -> list[str]:
        return [it.name async for it in client.channels()]

    calls = [client.send(f"chat-{n}", "hello") for n in range(40)]
    answers = await asyncio.gather(*calls, listing(), return_exceptions=True)
    return dict(
        collections.Counter(repr(it)[:60] if isinstance(it, BaseException) else "ok" for it in answers)
    )


async def main() -> None:
    cluster = Cluster(3, shards=2)
    client = await runnel.Client(cluster.servers, timeout=15)
    require(await outcomes(client) == {"ok": 41}, "The first calls failed.")
    await asyncio.sleep(1)
    cluster.kill(3)
    await asyncio.sleep(3)
    if not CONTROL:
        await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)
    require(await outcomes(client) == {"ok": 41}, "Two nodes did not serve.")
    cluster.kill(1, 2)
    cluster.start(3)
    await asyncio.sleep(5)
    result = await asyncio.to_thread(salvage, cluster, 1, 2)
    require(not result.returncode, f"The salvage failed: {result.stderr}")
    await asyncio.sleep(5)
    fresh = await runnel.Client(cluster.servers, timeout=15)
    require(await outcomes(fresh) == {"ok": 41}, "The salvaged cluster does not serve a new client.")
    for _ in range(2):
        say("The earlier client:", seen := await outcomes(client))
    if os.environ.get("SPLIT_AGAIN"):
        await asyncio.to_thread(cluster.cli, "cluster", "split", os.environ["SPLIT_AGAIN"], check=True)
        for _ in range(2):
            say("After a further split:", await outcomes(client))
    judge(seen == {"ok": 41}, f"A new client's 41 calls were ok. The earlier client's were {seen}.")


logging.disable(logging.ERROR)
asyncio.run(main())
