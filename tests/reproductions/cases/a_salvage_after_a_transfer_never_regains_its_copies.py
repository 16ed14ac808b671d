"""A node copies a shard while channels are deleted, and is the only one left before it has the log of those deletions.

After the salvage its copy has channels without their messages, and no tombstones. With CONTROL=1 nothing is deleted.
"""

import asyncio
import os
import time
from collections.abc import Callable

from cluster import Cluster, addr
from links import Links, both_ways, host, one_way
from operator_steps import founded_by_init, salvage
from probes import connect
from verdict import judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL")


def logged(cluster: Cluster, node: int, words: str) -> int:
    with open(f"{cluster.root}/log{node}") as log:
        return log.read().count(words)


async def counter(node: int, name: str) -> int:
    return dict((await runnel.node_status(addr(node))).counters)[name]


async def until(what: str, condition: Callable[[], object], seconds: float = 60) -> None:
    end = time.time() + seconds
    while not condition():
        require(time.time() < end, f"This did not happen: {what}.")
        await asyncio.sleep(0.05)
    say(what)


async def outrun_the_log(cluster: Cluster, client: runnel.Client, nodes: list[int]) -> None:
    """Writes what nobody keeps, until the nodes have reclaimed a segment."""
    end = time.time() + 60
    while min([await counter(node, "segments_reclaimed") for node in nodes]) == 0:
        require(time.time() < end, "The log was not reclaimed.")
        sends = [client.send(f"passing{n}", bytes(500_000), topic="passing", timeout=20) for n in range(20)]
        await asyncio.gather(*sends, asyncio.sleep(0.4))


def leader_of(cluster: Cluster, shard: int) -> int:
    return int(next(it["leader"] for it in cluster.status()["shards"] if it["shard"] == shard))


async def main() -> None:
    links = Links()
    cluster = founded_by_init(3, shards=1)
    client, _ = await connect(cluster)
    await client.admin.create_topic("passing", groups=[], idle=1, history=1)
    await client.admin.create_topic("work", history=1)
    mend = links.cut(both_ways([host(3)], [host(1), host(2)]))
    await asyncio.sleep(2)
    await outrun_the_log(cluster, client, [1, 2])
    kept, doomed = [f"kept{n}" for n in range(150)], [f"doomed{n}" for n in range(200)]
    for name in kept + doomed:
        await client.send(name, name.encode().ljust(400_000), topic="work", timeout=20)
    await asyncio.sleep(11)
    narrow = links.harm(one_way([host(1), host(2)], [host(3)]), bytes_per_s=3_000_000)
    mend()
    while await counter(3, "imported_bytes") == 0:
        await asyncio.sleep(0.3)
    sender = 1 if await counter(1, "exported_bytes") else 2
    for n in range(50):
        await client.send(f"later{n}", bytes(400_000))
    for name in [] if CONTROL else doomed:
        await client.delete(name, topic="work", force=True)
    await until("Node 3 has the shard", lambda: logged(cluster, 3, "received the shard shard=1"), 90)
    say("Passed over:", await counter(sender, "exports_passed_over"))
    await asyncio.sleep(1)
    cluster.kill(1, 2)
    narrow()
    await asyncio.sleep(3)
    salvaged = await asyncio.to_thread(salvage, cluster, addr(1), addr(2))
    require(salvaged.returncode == 0, "The salvage failed.")
    cluster.founders = [3]
    cluster.start(4, join=True)
    cluster.start(5, join=True)
    is_at_rest = await asyncio.to_thread(cluster.comes_to_rest, 45)
    cluster.show_status()
    client = runnel.Client(addr(3))
    for name in kept[0], doomed[-1], doomed[60]:
        try:
            say(name, [it.body[:10] for it in (await client.read(name, topic="work", timeout=5)).messages])
        except runnel.Error as error:
            say(name, error.code.name, error)
    backup = await asyncio.to_thread(cluster.cli, "backup", "--to", f"{cluster.root}/archive")
    say("Backup:", backup.returncode, backup.stdout, backup.stderr)
    restarts = logged(cluster, 3, "a transfer must start again")
    if not is_at_rest and os.environ.get("MEND"):
        for name in doomed:
            await client.delete(name, topic="work", force=True, timeout=10)
        say("At rest after deleting the channels again:", await asyncio.to_thread(cluster.comes_to_rest, 30))
    judge(
        is_at_rest,
        f"The cluster is {'' if is_at_rest else 'not '}at rest, and transfers have started again {restarts} times.",
    )


asyncio.run(main())
