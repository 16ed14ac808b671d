"""Snapshots of two removed founders are started while the cluster is out of reach, are vouched for, and acknowledge sends.

C69: a node that is found old while it serves on a vouch stops and keeps its data, which may be the only copy.
So a backup of their folders must have the message.
CONTROL=1 leaves out the removal: the two are only drained before they are rolled back.
"""

import asyncio
import logging
import os
import shutil
import time

from cluster import Cluster, addr, sh
from links import Links, both_ways, host
from verdict import judge, require, say

import runnel

OLD, OTHERS, BODY = [1, 2], [3, 4, 5], "ACKNOWLEDGED-ONLY-HERE"


async def main() -> None:
    links, cluster = Links(), Cluster(3, shards=1)
    cluster.allow_growth()
    cluster.kill(*OLD)
    for node in OLD:
        sh(f"cp -a {cluster.data(node)} {cluster.root}/snapshot{node}")
        cluster.start(node)
    for node in 4, 5:
        cluster.start(node, join=True)
    await asyncio.sleep(4)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    for node in OLD:
        for status in 0, 5:
            cluster.allow_exit(node, status)
        cluster.cli("node", "drain", node, check=True)
        if not os.environ.get("CONTROL"):
            cluster.cli("node", "remove", node, check=True)
    await asyncio.sleep(2)
    cluster.kill(*OLD)
    mend = links.cut(both_ways([*map(host, OLD), 1], list(map(host, OTHERS))))
    for node in OLD:
        shutil.rmtree(cluster.data(node))
        shutil.move(f"{cluster.root}/snapshot{node}", cluster.data(node))
        cluster.start(node)
    await asyncio.sleep(2)
    for node in OLD:
        cluster.vouch(node)
    async with runnel.Client([*map(addr, OLD)], timeout=30) as client:
        say("Acknowledged:", await client.send("chat", BODY))

    def copies() -> int:
        return sum(bool(sh(f"grep -rlaF {BODY} {cluster.data(node)}", check=False)) for node in OLD)

    require(copies() == 2, "The message is not on both disks.")
    mend()
    end = time.time() + 40
    while cluster.down() != OLD and time.time() < end:
        await asyncio.sleep(0.5)
    for node in OLD:
        say(f"Node {node} has {sorted(os.listdir(cluster.data(node)))}, and logged: {cluster.log(node)}")
    require(cluster.down() == OLD, "The old nodes did not stop.")
    saved = cluster.cli("backup", "--to", f"{cluster.root}/archive", *map(cluster.data, OLD))
    say(saved.stderr)
    judge(
        " 1 messages" in saved.stdout,
        f"A backup of the two kept folders has {saved.stdout.rpartition(': ')[2].strip()}",
    )


logging.disable(logging.ERROR)
asyncio.run(main())
