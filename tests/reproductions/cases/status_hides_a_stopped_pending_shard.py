"""A split is carried out while the control group has no majority, so its child stays pending. One of its nodes misses it, and returns.

Another then stops. G11 and C56: two replicas serve without the control group. G12: otherwise status names the shard.
"""

# CONTROL=1 leaves the control group running.
import asyncio
import logging
import os

from cluster import Cluster
from links import Links, both_ways, host
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL") == "1"


async def main() -> None:
    links = Links()
    cluster = Cluster(9, shards=18)
    client = await runnel.Client(cluster.servers, timeout=20)
    control, *shards = cluster.status()["shards"]
    shard = min(shards, key=lambda it: len(set(it["nodes"]) & set(control["nodes"])))
    first, second, third = shard["nodes"]
    seats = [it for it in control["nodes"] if it not in shard["nodes"]][: len(control["nodes"]) // 2 + 1]
    names = [name for n in range(2000) if client.locate(name := f"chat-{n}").shard == shard["shard"]][:20]

    async def stopped_shards() -> set[int]:
        answers = await asyncio.gather(*[client.send(it, "hello") for it in names], return_exceptions=True)
        return {
            client.locate(name).shard
            for name, it in zip(names, answers, strict=False)
            if isinstance(it, runnel.Error)
        }

    await stopped_shards()
    cluster.kill(third)
    mend = links.cut(both_ways([host(first)], [host(second)]))
    await asyncio.to_thread(cluster.cli, "cluster", "split", shard["shard"], "--deadline", "3s")
    cluster.kill(*([] if CONTROL else seats))
    mend()
    for _ in range(22):
        require(not await stopped_shards(), "Two nodes did not serve.")
        await asyncio.sleep(1)
    # After a restart, a log no longer reaches back to the third node's.
    for node in first, second:
        cluster.kill(node)
        cluster.start(node)
        require(not await stopped_shards(), "Two nodes did not serve after a restart.")
    cluster.start(third)
    await asyncio.sleep(15)
    say(cluster.log(third, 6))
    cluster.kill(second)
    stopped = await stopped_shards()
    cluster.show_status()
    states = {it["shard"]: it["state"] for it in cluster.status()["shards"] if it["shard"] in stopped}
    judge(not stopped, f"These shards took no send for 20 s, and status calls them: {states}.")


logging.disable(logging.ERROR)
asyncio.run(main())
