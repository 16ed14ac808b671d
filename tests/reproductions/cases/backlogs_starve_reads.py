"""A client drains many backlogs from a disk whose reads take 0.3 ms, and meanwhile reads a channel with one message."""
import asyncio, os, time
import runnel
from cluster import Cluster, Knob, scattered, sh
from verdict import SCRATCH, judge, require, say

HOLDS = int(os.environ.get("HOLDS", 40))
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t);
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  usleep(atoi(getenv("READ_MICROS")));
  return real(fd, buffer, size, at);
}
"""


async def timed_read(client):
    began = time.time()
    try:
        await client.read("other", timeout=15)
        return round(time.time() - began, 2)
    except runnel.Error as error:
        return error.code.name


async def main():
    with open(f"{SCRATCH}/slow.c", "w") as file:
        file.write(SLOW_READS)
    sh(f"cc -shared -fPIC -o {SCRATCH}/slow.so {SCRATCH}/slow.c -ldl")
    env = scattered({"LD_PRELOAD": f"{SCRATCH}/slow.so", "READ_MICROS": os.environ.get("READ_MICROS", "300")}, 520)
    cluster = Cluster(3, shards=1, env=lambda node: env)
    client, bystander = runnel.Client(cluster.servers), runnel.Client(cluster.servers)
    await client.send("other", b"hello")
    for n in range(HOLDS):
        for _ in range(10):
            await client.append(f"backlog{n}", [os.urandom(500)] * 1000)
    # Until the backlogs have left the node's memory.
    await asyncio.sleep(11)
    say("Before the drain, a read takes", await timed_read(client))
    taken = 0

    async def drain(name):
        nonlocal taken
        async with client.attach(name) as hold:
            async for _ in hold:
                taken += 1

    drains = [asyncio.create_task(drain(f"backlog{n}")) for n in range(HOLDS)]
    await asyncio.sleep(2)
    own, others = await asyncio.gather(timed_read(client), timed_read(bystander))
    say(f"During it, the same client's read gives {own}, and another client's {others}. {taken} messages have been taken.")
    require(isinstance(others, float), "The disk was too slow for any read.")
    judge(isinstance(own, float) and own < 10, f"A read of one message beside {HOLDS} backlogs gave {own}, and took {others} s on another connection.")

asyncio.run(main())
