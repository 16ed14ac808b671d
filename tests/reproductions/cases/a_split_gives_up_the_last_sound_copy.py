"""Only node 3's disk is ever harmed: it has one flipped bit, and is lost later. Nodes 1 and 2 are cut off in turn, and the shard splits.

Promise 1: an acknowledged message is never lost while one replica of a shard at a time has a bad disk.

Nodes 1 and 3 have the message. Node 2 catches up from node 3, and so gets a tombstone in its place. Node 1 misses the split. Once
node 3 has repaired its own copy from node 1, it lets node 1 replace its whole shard by the lower half, although node 2 still lacks the
message. Until the upper half has been copied too, only the bad disk has it. Nodes 4 and 5 are only disk witnesses.
With CONTROL=1 the shard is not split.
"""

import asyncio
import contextlib
import glob
import os
import time
import zlib

from links import Links, both_ways, host, one_way
from operator_steps import empty, founded_by_init
from probes import connect
from verdict import judge, require, say

import runnel

CONTROL, BODY = os.environ.get("CONTROL"), b"the acknowledged message"
UPPER = [
    name
    for name in (f"chat{n}" for n in range(400))
    if (zlib.crc32(b"default\0" + name.encode()) * 0x9E3779B1) >> 31 & 1
]


def files_with(cluster, node, text):
    found = []
    for path in glob.glob(f"{cluster.data(node)}/**/*.log", recursive=True) + glob.glob(
        f"{cluster.data(node)}/**/*.kept", recursive=True
    ):
        with contextlib.suppress(FileNotFoundError):
            found += [path] * (text in open(path, "rb").read())
    return found


async def until(condition, what, seconds=20, gap=0.2):
    end = time.time() + seconds
    while not condition():
        require(time.time() < end, f"This did not happen: {what}.")
        await asyncio.sleep(gap)
    say(what)


async def outrun_the_log(cluster, client, marker):
    """Writes what nobody keeps, until node 3's log no longer reaches back to now."""
    await client.send("marker", marker, topic="passing", timeout=20)
    end = time.time() + 60
    while files_with(cluster, 3, marker):
        require(time.time() < end, "The log was not reclaimed.")
        await asyncio.gather(
            *[client.send(f"passing{n}", bytes(500_000), topic="passing", timeout=20) for n in range(20)],
            asyncio.sleep(0.3),
        )


async def main():
    links = Links()
    cluster = founded_by_init(5, shards=1)
    client, _ = await connect(cluster)
    require(
        all(set(it.nodes) == {1, 2, 3} for it in (await client.admin.describe()).shards),
        "The shards are on other nodes.",
    )
    await client.admin.create_topic("passing", groups=[], idle=1, history=1)
    cut_off = lambda node: links.cut(both_ways([host(node)], [1, *map(host, cluster.ids)]))
    has_logged = lambda node, words: lambda: words in open(f"{cluster.root}/log{node}").read()

    mend = cut_off(2)
    await asyncio.sleep(2)
    await outrun_the_log(cluster, client, b"first marker")
    position = await client.send(UPPER[0], BODY, timeout=20)
    for name in UPPER[1:60]:
        await client.send(name, os.urandom(200_000))
    await outrun_the_log(cluster, client, b"second marker")
    require(files_with(cluster, 1, BODY), "Node 1 lacks the message.")

    mend, _ = cut_off(1), await asyncio.sleep(1) or mend()
    for path in files_with(cluster, 3, BODY):
        with open(path, "r+b") as segment:
            segment.seek(segment.read().index(BODY))
            segment.write(bytes([BODY[0] ^ 1]))
    await until(has_logged(2, "received the shard shard=1"), "Node 2 has caught up from node 3")
    require(not files_with(cluster, 2, BODY), "Node 2 has the message.")
    await outrun_the_log(cluster, client, b"third marker")
    if not CONTROL:
        say((await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)).stdout.strip())
    await outrun_the_log(cluster, client, b"fourth marker")

    narrow = links.harm(one_way([host(3)], [host(1)]), bytes_per_s=5_000_000)
    mend, _ = cut_off(2), await asyncio.sleep(1) or mend()
    await until(has_logged(1, "received the shard shard=1"), "Node 1 has caught up on shard 1", gap=0.02)
    await asyncio.sleep(0.5)
    cluster.kill(3)
    empty(cluster, 3)
    mend(), narrow()
    cluster.start(3)
    require(
        await asyncio.to_thread(cluster.comes_to_rest, 30) or has_logged(3, "received the shard shard=1")(),
        "Node 3 was not rebuilt.",
    )
    await asyncio.to_thread(cluster.show_status)
    try:
        answer = [it.body for it in (await client.read(UPPER[0], timeout=15)).messages]
    except runnel.Error as error:
        answer = f"{error.code.name}: {error}"
    judge(
        answer == [BODY],
        f"The message was acknowledged at {position}. With all nodes up, a read gives {answer}",
    )


asyncio.run(main())
