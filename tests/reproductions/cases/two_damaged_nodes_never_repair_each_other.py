"""Node 3 is down and behind. Nodes 1 and 2 have lasting damage in different shards' parts of their indexes, which clients read.

Each must stop reopening its folder, and get its shard from the other. All must heal once node 3 is back.
"""

import asyncio
import glob
import os
import signal
import time

from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge, require, say

NAMES = [f"chat-{n}" for n in range(20_000)]


def harm(cluster: Cluster, node: int, where: float) -> None:
    path = max(glob.glob(f"{cluster.data(node)}/index/tables/*"), key=os.path.getsize)
    with open(path, "r+b") as table:
        table.seek(int(os.path.getsize(path) * where))
        table.write(b"\xff\x00\x55" * 4)


async def main() -> None:
    links, cluster = Links(), Cluster(3, shards=2)
    client, channels = await connect(cluster)

    def count(node: int, words: str) -> int:
        return open(f"{cluster.root}/log{node}").read().count(words)

    async def unreadable() -> int:
        names = NAMES[::20]
        pages = await asyncio.gather(*(client.read(it, timeout=3) for it in names), return_exceptions=True)
        await asyncio.sleep(0.3)
        return sum(
            isinstance(page, BaseException) or [it.body for it in page.messages] != [name.encode()]
            for name, page in zip(names, pages, strict=True)
        )

    for first in range(0, len(NAMES), 2000):
        await asyncio.gather(*(client.send(it, it, timeout=30) for it in NAMES[first : first + 2000]))
    # The erasure makes one table of each index, and the restart empties the caches.
    await asyncio.to_thread(cluster.cli, "cluster", "erase")
    await asyncio.sleep(3)
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    await asyncio.to_thread(cluster.found)
    cluster.kill(3)
    for channel in channels.values():
        await client.send(channel, "missed", timeout=60)

    mend = links.cut(both_ways([host(1)], [host(2)]))
    harm(cluster, 1, 0.1)
    harm(cluster, 2, 0.6)
    end = time.time() + 120
    while not all(count(it, "keeps its data") for it in (1, 2)):
        require(time.time() < end, f"No damage was found. {cluster.log(1, 3)} {cluster.log(2, 3)}")
        await unreadable()
    mend()

    end = time.time() + 120
    while (failed := await unreadable()) and time.time() < end:
        say(failed, "reads fail.")
    reopened = [count(it, "keeps its data") for it in (1, 2)]
    cluster.start(3)
    end = time.time() + 120
    while not failed and time.time() < end and not all(count(it, "Setting its data aside") for it in (1, 2)):
        await unreadable()
    has_healed = time.time() < end and await asyncio.to_thread(cluster.comes_to_rest, 60)
    say(cluster.log(1, 25), cluster.log(2, 25))
    judge(
        not failed and has_healed and not await unreadable(),
        f"Without node 3, {failed} reads failed after {reopened} reopenings. With it, all healed: {has_healed}.",
    )


asyncio.run(main())
