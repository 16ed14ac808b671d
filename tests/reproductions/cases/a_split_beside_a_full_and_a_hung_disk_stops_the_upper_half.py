"""Shards are split while node 3 has no room to keep up, and node 2's syncs hang.

docs/internals/fault-tolerance.md: without a majority with room, sends get `DISK_FULL`, while deliveries, commits, reads and deletes go on.
"""

# CONTROL=1 leaves the splits out.
import asyncio
import collections
import logging
import os
import shutil

from cluster import Cluster, sh
from machine import Machine
from verdict import judge, say

import runnel

CONTROL = os.environ.get("CONTROL") == "1"


async def split(cluster: Cluster) -> None:
    for shard in [] if CONTROL else [1]:
        result = await asyncio.to_thread(cluster.cli, "cluster", "split", shard)
        say(result.stdout.strip(), result.stderr.strip())


async def main() -> None:
    machine = Machine()
    cluster = Cluster(3, shards=3, disk_mib=1200, env=lambda node: machine.env if node == 2 else {})
    client = await runnel.Client(cluster.servers, timeout=20)
    names = [f"chat-{n}" for n in range(60)]
    await asyncio.gather(*[client.send(name, "hello") for name in names])
    sh(f"fallocate -l {(shutil.disk_usage(cluster.disk(3)).free >> 20) - 30}M {cluster.disk(3)}/junk")
    for _ in range(50):
        await asyncio.gather(*[client.send(name, bytes(100_000)) for name in names])
    await asyncio.gather(*[client.send(name, "hello") for name in names])
    await asyncio.sleep(3)
    machine.add("syncs_hang")
    await asyncio.sleep(20)
    await split(cluster)
    await asyncio.sleep(10)
    failed: collections.Counter[str] = collections.Counter()
    for kind, call in (
        ("read", lambda it: client.read(it, limit=1)),
        ("delete", lambda it: client.delete(it, force=True)),
    ):
        for name, answer in zip(
            names, await asyncio.gather(*map(call, names), return_exceptions=True), strict=False
        ):
            if isinstance(answer, runnel.Error):
                failed[f"{kind} in shard {client.locate(name).shard}: {answer.code.name}"] += 1
    cluster.show_status()
    judge(not failed, f"Of 60 reads and 60 deletes, these failed: {dict(failed)}.")


logging.disable(logging.ERROR)
asyncio.run(main())
