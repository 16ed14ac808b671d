"""A node copies a shard over a narrow link. Meanwhile the shard splits, and the upper half moves off the sender and back to that node.

Promise 1: each of a shard's three replicas has every acknowledged message. With CONTROL=1 the copy ends before the sender has reclaimed anything.
"""

import asyncio
import os
import socket
import time
import zlib
from collections.abc import Callable

from cluster import PORT, Cluster, addr, ip
from links import Links, both_ways, host, one_way
from operator_steps import founded_by_init
from probes import connect
from verdict import judge, require, say
from wire import frame, pb

import runnel
from runnel.wire.cluster_pb2 import BackupStep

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


def is_upper(name: str) -> bool:
    return bool((zlib.crc32(b"work\0" + name.encode()) * 0x9E3779B1) >> 31 & 1)


async def main() -> None:
    links = Links()
    cluster = founded_by_init(3, shards=1, env=lambda node: {"RUNNEL_MOVE_RATE": "2GiB"})
    client, _ = await connect(cluster)
    await client.admin.create_topic("passing", groups=[], idle=1, history=1)
    await client.admin.create_topic("work", history=1)
    mend = links.cut(both_ways([host(3)], [host(node) for node in (1, 2, 4, 5)]))
    await asyncio.sleep(2)
    await outrun_the_log(cluster, client, [1, 2])
    names = [f"chat{n}" for n in range(2000)]
    lower, upper = [it for it in names if not is_upper(it)][:150], [it for it in names if is_upper(it)][:200]
    for name in lower + upper:
        await client.send(name, name.encode().ljust(400_000), topic="work", timeout=20)
    order = lambda *words: cluster.cli("node", *words, check=True)
    for node in 4, 5:
        cluster.start(node, join=True)
        await until(f"Node {node} serves", lambda node=node: logged(cluster, node, "serving node"))
        order("drain", node, "--no-wait")
    await asyncio.sleep(12)
    narrow = links.harm(one_way([host(1), host(2)], [host(3)]), bytes_per_s=2_000_000)
    mend()
    while await counter(3, "imported_bytes") == 0:
        await asyncio.sleep(0.3)
    require(await counter(1, "exported_bytes"), "Node 1 is not the sender.")
    await asyncio.sleep(5)
    slow = links.harm(one_way([host(1)], [host(4), host(5)]), bytes_per_s=1_000_000)
    placed = lambda shard: set(next(it["nodes"] for it in cluster.status()["shards"] if it["shard"] == shard))
    cluster.cli("cluster", "split", 1, check=True)
    say("The shard has split")
    order("undrain", 4)
    await until("The lower half begins to leave node 1", lambda: placed(1) == {2, 3, 4}, 15)
    order("undrain", 5)
    order("drain", 3, "--no-wait")
    await until("The upper half begins to leave node 3", lambda: 3 not in placed(2), 15)
    reclaimed = await counter(1, "segments_reclaimed")
    order("drain", 1, "--no-wait")
    await until("It has left node 1", lambda: logged(cluster, 1, "deleting its replica shard=2"), 30)
    # A checkpoint lets node 1 reclaim at once, while the upper half's leader still has the log since the split.
    with socket.create_connection((ip(1), PORT)) as connection:
        hello = pb.Request(hello=pb.Hello(client=os.urandom(16)))
        prepare = pb.Request(backup_step=BackupStep(id=1, kind=BackupStep.PREPARE))
        connection.sendall(b"RUNNELC\x02" + frame([hello]) + (b"" if CONTROL else frame([prepare])))
        await asyncio.sleep(0.05)
    order("undrain", 3)
    order("drain", 5, "--no-wait")
    for _ in range(0 if CONTROL else 200):
        await asyncio.sleep(0.1)
        if await counter(1, "segments_reclaimed") > reclaimed:
            break
    say("Reclaimed:", await counter(1, "segments_reclaimed") - reclaimed, "Upper half on", placed(2))
    narrow()
    await until("Node 3 has the shard", lambda: logged(cluster, 3, "received the shard shard=1"))
    say(
        "Passed over:",
        await counter(1, "exports_passed_over"),
        "Begun again:",
        logged(cluster, 1, "must start again"),
    )
    await asyncio.sleep(3)
    slow()
    require(await asyncio.to_thread(cluster.comes_to_rest, 60), "The cluster did not come to rest.")
    cluster.show_status()
    say(cluster.log(3, 6))
    pages = await asyncio.gather(
        *[client.read(it, topic="work", timeout=10) for it in upper], return_exceptions=True
    )
    say(
        "Leader",
        leader_of(cluster, 2),
        "unreadable:",
        [repr(it) for it in pages if isinstance(it, Exception)][:3],
    )
    cluster.kill(*cluster.ids)
    compared = cluster.cli("compare", *map(cluster.data, cluster.ids))
    judge(compared.returncode == 0, (compared.stdout + compared.stderr)[-1500:])


asyncio.run(main())
