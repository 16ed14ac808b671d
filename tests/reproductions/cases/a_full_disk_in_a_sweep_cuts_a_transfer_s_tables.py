"""Another program fills a node's disk for two seconds, while erasure rewrites a large index and a shard is being copied to a new node.

A node keeps running when its disk is filled (docs/internals/fault-tolerance.md), and only damage makes it give up its index. Nothing is damaged here.

The rewrite is slow, so it merges the 32 tables of the checkpoints that came meanwhile. The transfer's view still has those. When the
rewrite runs out of room, it takes them for its own unfinished tables and cuts them to nothing. The transfer then reads one, and the
node takes its index for damaged. With CONTROL=1 nobody fills the disk.
"""

import asyncio
import contextlib
import os
import shutil
import struct
import time

from checkpoints import ask_for_checkpoints
from cluster import Cluster, Knob, addr, sh, shim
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
    cluster = Cluster(
        1,
        shards=1,
        disk_mib=1900,
        env=lambda node: slow_writes if node == 1 else {"RUNNEL_MOVE_RATE": "1536KiB"},
    )
    cluster.allow_growth()
    client = runnel.Client(cluster.servers, timeout=30)
    runs = lambda: levels(cluster, 1)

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
    await until("the index has two levels", lambda: runs()[5] and runs()[6], 40, erase)
    await client.delete(names.pop(), topic="jobs", force=True)
    rate.set(20)
    await checkpoint()
    await until("the rewrite has begun", lambda: runs()[0] >= 2, 10)
    await until("it has come to the last level", lambda: runs()[0] <= 1, 30)
    rate.set(5)
    await until("20 checkpoints have been made", lambda: runs()[0] >= 20, 55, traffic)
    cluster.start(2, join=True)
    await until("there are 28", lambda: runs()[0] >= 28, 55, traffic)
    await until("the shard is being copied", lambda: "shard=0" in cluster.log(2, 100), 20)
    await until("the checkpoints' tables have been merged", lambda: runs()[1], 30, checkpoint)
    require(
        dict((await runnel.node_status(addr(1))).counters)["exported_bytes"] > 1 << 20,
        "The transfer has not begun.",
    )

    if not CONTROL:
        with open(cluster.disk(1) + "/other", "wb") as file:
            for left in 64, 8:
                os.posix_fallocate(
                    file.fileno(),
                    os.path.getsize(file.name),
                    shutil.disk_usage(cluster.disk(1)).free - (left << 20),
                )
        await until("the rewrite has been given up", lambda: "needs more room" in cluster.log(1, 100), 30)
        os.remove(file.name)
    rate.set(0)

    async def list_backlogs():
        """Any use of the index would do. This pushes what the transfer has seen out of the cache."""
        for group in range(int(os.environ.get("LISTS", 8))):
            with contextlib.suppress(runnel.Error):
                [_ async for _ in client.channels(topic="jobs", unread=True, group=f"group-{group}")]

    listing = asyncio.create_task(list_backlogs())
    await until(
        "the copy or the node has ended",
        lambda: cluster.down() or "received the shard shard=1" in cluster.log(2, 100),
        90,
    )
    listing.cancel()
    if not cluster.down():
        judge(True, "The shard was copied, and the node went on.")
    why = cluster.log(1)
    cluster.allow_exit(1, 1)
    cluster.start(1)
    await asyncio.sleep(2)
    cluster.cli("node", "vouch", addr(1), "--deadline", "2s")
    pages = await asyncio.gather(
        *[client.read(name, topic="jobs", timeout=15) for name in names[::200]], return_exceptions=True
    )
    say(
        f"After a restart, {sum(not isinstance(page, Exception) for page in pages)} of {len(pages)} channels can be read."
    )
    judge(False, f"With room on its sound disk again, the node ended with: {why}")


asyncio.run(main())
