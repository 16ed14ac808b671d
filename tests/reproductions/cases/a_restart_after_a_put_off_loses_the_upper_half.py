"""As `a-put-off-lower-half-discards-the-whole-copy`, with less room, and node 1 restarts after it has put the lower half off.

Promise 1: an acknowledged message is never lost while one replica of a shard at a time has a bad disk.
CONTROL=1 leaves the restart out.
"""

import asyncio
import contextlib
import glob
import os
import shutil
import time
import zlib

from cluster import sh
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
        require(time.time() < end, f"The log was not reclaimed: {marker}, {files_with(cluster, 3, marker)}.")
        await asyncio.gather(
            *[client.send(f"passing{n}", bytes(500_000), topic="passing", timeout=20) for n in range(20)],
            asyncio.sleep(0.3),
        )


async def main():
    links = Links()
    cluster = founded_by_init(5, shards=1, disk_mib=1500)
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
    for name in UPPER[1:170]:
        await client.send(name, os.urandom(900_000))
    lower = [name for n in range(400) if (name := f"chat{n}") not in UPPER][:40]
    for _ in range(50):
        await asyncio.gather(*[client.send(name, bytes(100_000), timeout=20) for name in lower])
    for _ in range(14):
        await asyncio.gather(
            *[client.send(f"passing{n}", bytes(500_000), topic="passing") for n in range(20)]
        )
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
    say((await asyncio.to_thread(cluster.cli, "cluster", "split", 1, check=True)).stdout.strip())
    await outrun_the_log(cluster, client, b"fourth marker")

    junk = (shutil.disk_usage(cluster.disk(1)).free >> 20) - int(os.environ.get("FREE", 300))
    sh(f"fallocate -l {junk}M {cluster.disk(1)}/junk")
    say("MiB used of 1,500:", cluster.used_mib())
    narrow = links.harm(one_way([host(3)], [host(1)]), bytes_per_s=25_000_000)
    mend, _ = cut_off(2), await asyncio.sleep(1) or mend()
    await until(has_logged(1, "must be copied first"), "Node 1 has put the lower half off", 70, gap=0.02)
    if not CONTROL:
        await asyncio.sleep(1)
        cluster.kill(1)
        cluster.start(1)
    ends = [has_logged(1, words) for words in ("received the shard shard=1", "discarding")]
    await until(lambda: any(it() for it in ends), "Node 1 has given up its old copy", 70, gap=0.02)
    say(cluster.log(1, 14))
    await asyncio.sleep(0.3)
    cluster.kill(3)
    empty(cluster, 3)
    mend(), narrow()
    cluster.start(3)
    require(
        await asyncio.to_thread(cluster.comes_to_rest, 30) or has_logged(3, "received the shard shard=1")(),
        "Node 3 was not rebuilt.",
    )
    await asyncio.to_thread(cluster.show_status)
    await asyncio.sleep(10)
    say(cluster.log(1, 14))
    say("Nodes with the message on disk:", [node for node in cluster.ids if files_with(cluster, node, BODY)])
    try:
        answer = [it.body for it in (await client.read(UPPER[0], timeout=15)).messages]
    except runnel.Error as error:
        answer = f"{error.code.name}: {error}"
    judge(
        answer == [BODY],
        f"The message was acknowledged at {position}. With all nodes up, a read gives {answer}",
    )


asyncio.run(main())
