"""Another program fills two nodes' disks for a second, while erasure rewrites their large indexes and they rebuild the third node.

A node keeps running when its disk is filled (docs/internals/fault-tolerance.md), and a shard serves while two replicas are up and have room
(promise 11). Only node 3 ever has a bad disk.

Each rewrite runs out of room, and cuts to nothing some tables that a transfer's view still has. Both senders then take their sound
disks for damaged and set their data aside, so no replica is left. The links are slow so that the copies take as long as those of
large shards do. With CONTROL=1 nobody fills the disks.
"""

import asyncio
import collections
import contextlib
import os
import shutil
import struct
import time

from checkpoints import ask_for_checkpoints
from cluster import Cluster, Knob, addr, sh, shim
from links import Links, host, one_way
from operator_steps import empty
from verdict import SCRATCH, judge, require, say

import runnel

CONTROL = os.environ.get("CONTROL")
SLOW_WRITES = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
static volatile long *bytes_per_us;
static ssize_t (*real)(int, const void *, size_t);
__attribute__((constructor)) static void init(void) {
  real = dlsym(RTLD_NEXT, "write");
  bytes_per_us = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("WRITE_RATE"), O_RDONLY), 0);
}
ssize_t write(int fd, const void *bytes, size_t size) {
  struct stat file;
  long rate = *bytes_per_us;
  if (rate && !fstat(fd, &file) && S_ISREG(file.st_mode)) usleep(size / rate);
  return real(fd, bytes, size);
}
"""


def levels(cluster, node):
    """How many runs each level of a node's index has. This only times the fault."""
    while True:
        try:
            index = cluster.data(node) + "/index"
            version = open(
                f"{index}/v{struct.unpack_from('<Q', open(f'{index}/current', 'rb').read())[0]}", "rb"
            ).read()
            break
        except FileNotFoundError:
            time.sleep(0.01)
    at, runs = struct.unpack_from("<Q", version, version.rindex(b"\6\0tables") - 16)[0] + 1, []
    for _ in range(7):
        runs.append(version[at])
        at += 1
        for _ in range(runs[-1]):
            at += 4 + 33 * struct.unpack_from("<I", version, at)[0]
    return runs


async def until(what, condition, seconds=60, meanwhile=lambda: asyncio.sleep(0.02)):
    end = time.time() + seconds
    while not condition():
        require(time.time() < end, f"In vain did the case wait until {what}.")
        await meanwhile()
    say(f"Now {what}.")


async def main():
    with open(f"{SCRATCH}/slow_writes.c", "w") as file:
        file.write(SLOW_WRITES)
    sh(f"cc -O1 -shared -fPIC -o {SCRATCH}/slow_writes.so {SCRATCH}/slow_writes.c -ldl")
    rate = Knob()
    slow_writes = shim(WRITE_RATE=rate) | {"LD_PRELOAD": f"{SCRATCH}/slow_writes.so"}
    links = Links()
    cluster = Cluster(3, shards=2, disk_mib=1900, env=lambda node: slow_writes if node < 3 else {})
    client = runnel.Client(cluster.servers, timeout=30)
    both = lambda test: lambda: all(test(levels(cluster, node)) for node in (1, 2))

    # Many groups and long names make the index as large as that of a few million ordinary channels.
    await client.admin.create_topic("jobs", groups=[f"group-{n}" for n in range(32)])
    await client.admin.create_topic("chats", groups=[])
    names = []

    async def add_channels(count):
        for _ in range(count // 1000):
            names.extend(os.urandom(125).hex() for _ in range(1000))
            await asyncio.gather(
                asyncio.sleep(0.1), *[client.send(name, "a prompt", topic="jobs") for name in names[-1000:]]
            )
            if len(names) % 12_000 == 0:
                await erase()

    async def erase():
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)

    async def checkpoint():
        """An order to erase brings one, unless a node is still at an earlier order."""
        await asyncio.to_thread(ask_for_checkpoints, cluster)
        await asyncio.to_thread(cluster.cli, "cluster", "erase", "--timeout", "1ms")
        await asyncio.sleep(1.25)

    async def traffic():
        await asyncio.gather(
            checkpoint(), *[client.send(os.urandom(125).hex(), "hello", topic="chats") for _ in range(1500)]
        )

    await add_channels(36_000)
    await client.delete(names.pop(), topic="jobs", force=True)
    await erase()
    await add_channels(5000)
    await until("the indexes have two levels", both(lambda runs: runs[5] and runs[6]), 60, erase)
    cluster.kill(3)
    empty(cluster, 3)
    await client.delete(names.pop(), topic="jobs", force=True)
    rate.set(20)
    await checkpoint()
    await until("the rewrites have begun", both(lambda runs: runs[0] >= 2), 10)
    await until("they have come to the last level", both(lambda runs: runs[0] <= 1), 30)
    rate.set(4)
    await until("20 checkpoints have been made", both(lambda runs: runs[0] >= 20), 55, traffic)
    mend = links.harm(one_way([host(1), host(2)], [host(3)]), delay_ms=500)
    cluster.start(3)
    await until("there are 28", both(lambda runs: runs[0] >= 28 or runs[1]), 55, traffic)
    await until("the checkpoints' tables have been merged", both(lambda runs: runs[1]), 30, checkpoint)
    for node in 1, 2:
        require(
            dict((await runnel.node_status(addr(node))).counters)["exported_bytes"] > 1 << 20,
            f"Node {node} sends no shard.",
        )

    def fill(node):
        with open(cluster.disk(node) + "/other", "wb") as file:
            for left in 64, 8:
                os.posix_fallocate(
                    file.fileno(),
                    os.path.getsize(file.name),
                    shutil.disk_usage(cluster.disk(node)).free - (left << 20),
                )

    mend_too = links.harm(one_way([host(1), host(2)], [host(1), host(2)]), delay_ms=150)
    if not CONTROL:
        await asyncio.gather(*[asyncio.to_thread(fill, node) for node in (1, 2)])
        await until(
            "the rewrites have been given up",
            lambda: all("needs more room" in cluster.log(node, 100) for node in (1, 2)),
            30,
        )
        for node in 1, 2:
            os.remove(cluster.disk(node) + "/other")
    rate.set(0)

    async def list_backlogs():
        """Any use of the index would do. This pushes what the transfer has seen out of the cache."""

        async def one(shard):
            for group in range(16):
                with contextlib.suppress(runnel.Error):
                    [
                        _
                        async for _ in client.channels(
                            topic="jobs", unread=True, group=f"group-{group}", shard=shard
                        )
                    ]

        await asyncio.gather(one(1), one(2))

    listing = asyncio.create_task(list_backlogs())
    hurt = lambda: [node for node in (1, 2) if "can't be trusted" in cluster.log(node, 1000)]
    end = time.time() + 45
    while time.time() < end and len(hurt()) < 2 and cluster.log(3, 1000).count("received the shard") < 3:
        await asyncio.sleep(0.5)
    listing.cancel()
    mend()
    mend_too()
    await asyncio.to_thread(cluster.comes_to_rest, 20)
    cluster.show_status()
    pages = await asyncio.gather(
        *[client.read(name, topic="jobs", timeout=15) for name in names[::200]], return_exceptions=True
    )
    failed = collections.Counter(page.code.name for page in pages if isinstance(page, Exception))
    judge(
        not hurt() and not failed,
        f"Nodes {hurt()} took their sound disks for damaged. Of {len(pages)} reads, these failed: {dict(failed)}.",
    )


asyncio.run(main())
