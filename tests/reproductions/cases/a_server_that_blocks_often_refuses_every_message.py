"""A server's event loop is blocked for 4.5 s at a time, and free for 3 s between, as by a handler with a synchronous model client.

Meanwhile the nodes restart one at a time. Nothing is ever deleted. The promise (T2): a message with an id
gets in when it is repeated. With CONTROL=1 no node restarts, and with FAULT=split the shard splits instead.
"""

import asyncio
import os
import time

from cluster import Cluster
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

cluster, NAMES = Cluster(3, shards=1), [f"chat{number}" for number in range(8)]


def restart_each() -> None:
    # An erase takes a checkpoint, as every node does from time to time.
    cluster.cli("cluster", "erase", check=True)
    for node in cluster.ids:
        cluster.kill(node)
        cluster.start(node)
        require(cluster.comes_to_rest(), "The cluster did not come to rest.")


async def block_often() -> None:
    while True:
        time.sleep(4.5)
        await asyncio.sleep(3)


async def gets_in(turns: Turns, name: str, seconds: float) -> bool:
    end = time.time() + seconds
    while time.time() < end:
        try:
            return bool(await turns.send(name, "Hello", id=str(end)))
        except runnel.Error as error:
            say(name, error)
    return False


async def main() -> None:
    turns = await Turns.open(await runnel.Client(cluster.servers))
    asyncio.create_task(block_often())
    await asyncio.sleep(5)
    require(await gets_in(turns, "early", 20), "No message got in before the fault.")
    if os.environ.get("FAULT") == "split":
        await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)
    elif not os.environ.get("CONTROL"):
        await asyncio.to_thread(restart_each)
    stored = await asyncio.gather(*(gets_in(turns, name, 40) for name in NAMES))
    judge(all(stored), f"In 40 s of repeats, {sum(stored)} of {len(NAMES)} messages got in.")


asyncio.run(main())
