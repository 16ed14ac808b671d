"""Node 3 is down. Nodes 1 and 2 both find lasting damage in their indexes. One keeps its data, and opens it again.

It has then forgotten its damage, and tells the other that its copies are sound, which sets its own aside. Journal 2027: "two damaged
nodes cannot count on each other". It is a race. CONTROL=1 harms only node 1.
"""

import asyncio
import glob
import os
import signal
import time

from cluster import Cluster
from probes import connect
from verdict import judge, require, say

NAMES = [f"chat-{n}" for n in range(20_000)]


def harm(cluster: Cluster, node: int, where: float) -> None:
    path = max(glob.glob(f"{cluster.data(node)}/index/tables/*"), key=os.path.getsize)
    with open(path, "r+b") as table:
        table.seek(int(os.path.getsize(path) * where))
        table.write(b"\xff\x00\x55" * 4)


async def main() -> None:
    cluster = Cluster(3, shards=2)
    client, _ = await connect(cluster)
    for first in range(0, len(NAMES), 2000):
        await asyncio.gather(*(client.send(it, bytes(50), timeout=30) for it in NAMES[first : first + 2000]))
    await asyncio.to_thread(cluster.cli, "cluster", "erase")
    await asyncio.sleep(3)
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    await asyncio.to_thread(cluster.found)

    cluster.kill(3)
    harm(cluster, 1, 0.2)
    if not os.environ.get("CONTROL"):
        harm(cluster, 2, 0.7)
    end = time.time() + 20
    while time.time() < end:
        await asyncio.gather(*(client.read(it, timeout=1) for it in NAMES[::20]), return_exceptions=True)
        await asyncio.sleep(0.3)
    lines = sorted(
        (it[:27], node, it)
        for node in (1, 2)
        for it in open(f"{cluster.root}/log{node}")
        if "ChecksumMismatch" in it
    )
    require(lines, "No damage was found.")
    events = [(when, node, "keeps" if "keeps its data" in it else "aside") for when, node, it in lines]
    say(events)
    kinds = [it[2] for it in events]
    wrong = kinds[0] == "keeps" and "aside" in kinds
    judge(not wrong, f"A node set its data aside for a copy that had been found damaged before: {wrong}.")


asyncio.run(main())
