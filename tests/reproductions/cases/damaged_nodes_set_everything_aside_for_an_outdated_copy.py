"""Nodes 1 and 2 keep their damaged indexes while node 3 is down, and say to start it. They then set everything aside for its old copy.

docs/operate/failures.md: a running node sets nothing aside while it has the only copy of a shard within its reach.
With CONTROL=1 node 3 has missed nothing.
"""

import asyncio
import glob
import os
import signal
import time

from cluster import Cluster
from ledger import Ledger
from links import Links, both_ways, host, one_way
from probes import connect, probe, tally
from verdict import judge, require, say

NAMES, CONTROL = [f"chat-{n}" for n in range(20_000)], os.environ.get("CONTROL")


def harm(cluster: Cluster, node: int, where: float) -> None:
    path = max(glob.glob(f"{cluster.data(node)}/index/tables/*"), key=os.path.getsize)
    with open(path, "r+b") as table:
        table.seek(int(os.path.getsize(path) * where))
        table.write(b"\xff\x00\x55" * 4)


async def main() -> None:
    links, cluster = Links(), Cluster(3, shards=4)
    client, channels = await connect(cluster)
    for first in range(0, len(NAMES), 2000):
        await asyncio.gather(*(client.send(it, it, timeout=30) for it in NAMES[first : first + 2000]))
    await asyncio.to_thread(cluster.cli, "cluster", "erase")
    await asyncio.sleep(3)
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    await asyncio.to_thread(cluster.found)

    async def read_for(seconds: int) -> None:
        end = time.time() + seconds
        while time.time() < end:
            await asyncio.gather(*(client.read(it, timeout=1) for it in NAMES[::20]), return_exceptions=True)
            await asyncio.sleep(0.3)

    if not CONTROL:
        cluster.kill(3)
    ledger = Ledger(client, channels.values(), size=200_000)
    for _ in range(100):
        await ledger.round()
    await asyncio.sleep(25)
    for node in 1, 2:
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
        await asyncio.sleep(2)
    cluster.kill(3)
    # The cut only makes sure that neither is repaired before the other has found its damage.
    mend = links.cut(both_ways([host(1)], [host(2)]))
    harm(cluster, 1, 0.2)
    harm(cluster, 2, 0.5)
    end = time.time() + 60
    while not all("keeps its data" in open(f"{cluster.root}/log{it}").read() for it in (1, 2)):
        require(time.time() < end, f"No damage was found. {cluster.log(1, 3)} {cluster.log(2, 3)}")
        await read_for(2)
    mend()
    await read_for(5)

    say("Node 3 is started, as the logs advise. The slow links stand for shards that take minutes to copy.")
    mend = links.harm(one_way([host(1), host(2)], [host(1), host(2), host(3)]), bytes_per_s=700_000)
    cluster.start(3)
    for _ in range(50):
        if not all("Setting its data aside" in open(f"{cluster.root}/log{it}").read() for it in (1, 2)):
            await read_for(2)
    mend()
    await asyncio.to_thread(cluster.comes_to_rest, 20)
    cluster.show_status()
    say(cluster.log(1, 8))
    aside = [it for it in (1, 2) if "Setting its data aside" in open(f"{cluster.root}/log{it}").read()]
    sends = tally(await probe(client, channels))
    lost, unreadable = await ledger.missing()
    judge(
        not lost and not unreadable,
        f"Nodes {aside} set their data aside. With all nodes up, sends give {sends}. "
        f"Of {ledger.total} acknowledged messages, {lost} are lost and {unreadable} cannot be read.",
    )


asyncio.run(main())
