"""Node 2 keeps a damaged index, and has the file `damaged`. Node 3 then discards its sound copy for room, counting on that one.

docs/operate/failures.md: "No other node counts on its copies until it has been repaired, or has read its whole index without an error."
With CONTROL=1 node 3 has plenty of room.
"""

import asyncio
import glob
import os
import shutil
import signal
import time

from cluster import Cluster, sh
from links import host
from probes import connect
from verdict import judge, require, say

NAMES = [os.urandom(10).hex() for _ in range(40_000)]


async def main() -> None:
    cluster = Cluster(3, shards=1, disk_mib=1500)
    client, _ = await connect(cluster)

    def logged(node: int, words: str) -> list[str]:
        return [it for it in open(f"{cluster.root}/log{node}") if words in it]

    for first in range(0, len(NAMES), 2000):
        await asyncio.gather(*(client.send(it, "kept", timeout=30) for it in NAMES[first : first + 2000]))
    await asyncio.to_thread(cluster.cli, "cluster", "erase")
    await asyncio.sleep(3)
    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    await asyncio.to_thread(cluster.found)
    await client.send("probe", "x")
    damaged = next(it for it in cluster.status()["shards"] if it["shard"] == 1)["leader"]
    sound, full = sorted({1, 2, 3} - {damaged})

    if not os.environ.get("CONTROL"):
        sh(
            f"fallocate -l {(shutil.disk_usage(cluster.disk(full)).free >> 20) - 30}M {cluster.disk(full)}/junk"
        )
    for _ in range(50):
        await asyncio.gather(*[client.send("probe", bytes(100_000), timeout=30) for _ in range(40)])
    await asyncio.sleep(3)

    say(f"Node {damaged} finds damage while its new connections fail for a few seconds.")
    path = max(glob.glob(f"{cluster.data(damaged)}/index/tables/*"), key=os.path.getsize)
    sh("nft add table ip t && nft add chain ip t o '{ type filter hook output priority 0; }'")
    sh(f"nft add rule ip t o ip saddr 127.0.0.{host(damaged)} tcp dport 22000 tcp flags == syn drop")
    say(sh(f"ls -l {cluster.data(damaged)}/index/tables"))
    with open(path, "r+b") as table:
        table.seek(int(os.path.getsize(path) * 0.3))
        table.write(b"\xff\x00\x55" * 4)
    end = time.time() + 100
    while not logged(damaged, "keeps its data"):
        require(time.time() < end, f"No damage was found. {cluster.log(damaged, 4)}")
        await asyncio.gather(*(client.read(it, timeout=1) for it in NAMES[::200]), return_exceptions=True)
        await asyncio.gather(
            client.send("probe", bytes(600_000), timeout=1), asyncio.sleep(0.3), return_exceptions=True
        )
    sh("nft delete table ip t")
    await asyncio.sleep(3)
    cluster.show_status()

    say(f"Node {full} is full, and node {sound} dies.")
    cluster.kill(sound)
    for _ in range(8):
        await asyncio.gather(
            client.delete("probe", force=True, timeout=1), asyncio.sleep(1), return_exceptions=True
        )
    is_marked = os.path.exists(cluster.data(damaged) + "/damaged")
    say(cluster.log(full, 6), "\n", cluster.log(damaged, 6))
    discards = [it for it in logged(full, "shard=1") if "discard" in it or "only" in it]
    answers = await asyncio.gather(
        *(client.read(it, timeout=15) for it in NAMES[::200]), return_exceptions=True
    )
    cluster.show_status()
    failed = sum(isinstance(it, Exception) for it in answers)
    judge(
        not discards,
        f"Node {damaged} is marked: {is_marked}. Node {full} logged {discards}. {failed} of {len(answers)} reads failed.",
    )


asyncio.run(main())
