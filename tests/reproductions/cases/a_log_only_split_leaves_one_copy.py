"""A split is committed by a leader and a log-only replica. The third node returns, and gives up the upper half for a copy of the lower.

That half then has one copy, and that one disk is lost. G1: an acknowledged message survives one lost disk.
"""

# CONTROL=1 leaves the split out. A refused split passes too.
import asyncio
import logging
import os
import shutil
import time

from cluster import Cluster, sh
from links import Links, host
from operator_steps import empty
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL") == "1"


async def until_logged(cluster: Cluster, node: int, words: str) -> None:
    end = time.monotonic() + 90
    while words not in cluster.log(node, 999):
        require(time.monotonic() < end, f"Node {node} never logged: {words}")
        await asyncio.sleep(0.05)


async def count(client: runnel.Client, name: str) -> int:
    return len([None async for _ in client.replay(name)])


async def main() -> None:
    links = Links()
    cluster = Cluster(3, shards=1, disk_mib=1500)
    client = await runnel.Client(cluster.servers, timeout=30)
    names = [f"chat-{n}" for n in range(40)]
    await asyncio.gather(*[client.send(name, "hello") for name in names])
    sh(f"fallocate -l {(shutil.disk_usage(cluster.disk(3)).free >> 20) - 30}M {cluster.disk(3)}/junk")
    for _ in range(60):
        await asyncio.gather(*[client.send(name, bytes(100_000)) for name in names])
    await asyncio.sleep(3)
    cluster.kill(2)
    await until_logged(cluster, 3, "discarding it to take commits and deletes")
    await asyncio.sleep(3)
    if not CONTROL:
        result = await asyncio.to_thread(cluster.cli, "cluster", "split", 1)
        say(result.stdout.strip(), result.stderr.strip())

    # After a few checkpoints and a restart, node 1's log no longer reaches back to node 2's.
    for _ in range(25):
        await client.inspect(next(name for name in names if client.locate(name).shard == 1))
        await asyncio.sleep(1)
    cluster.kill(1)
    cluster.start(1)
    await asyncio.sleep(3)
    links.harm([(host(1), host(2))], bytes_per_s=25_000_000)
    cluster.start(2)
    await until_logged(cluster, 2, "received the shard shard=1")
    await asyncio.sleep(1)
    cluster.kill(1)
    say("Node 2 has logged:\n" + cluster.log(2, 3))

    empty(cluster, 1)
    os.remove(f"{cluster.disk(3)}/junk")
    cluster.start(1)
    if not await asyncio.to_thread(cluster.comes_to_rest, 40):
        cluster.show_status()
        say(cluster.cli("cluster", "salvage").stderr)
    counts = await asyncio.gather(*[count(client, name) for name in names], return_exceptions=True)
    gone = [it for it in counts if it != 61]
    judge(
        not gone,
        f"With all three nodes up and one disk lost, {len(gone)} of {len(names)} channels cannot be read: {gone[:1]}",
    )


logging.disable(logging.ERROR)
asyncio.run(main())
