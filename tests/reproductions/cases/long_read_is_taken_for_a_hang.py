"""A holder attaches to a backlog of small messages, on disks whose reads take 8 ms, as those of a hard disk do."""
import asyncio, os, time
import runnel
from cluster import Cluster, addr, scattered, sh
from probes import connect
from verdict import SCRATCH, judge, require, say

# With BODY=1000 each turn reads fewer messages, and the case passes.
BODY, MESSAGES = int(os.environ.get("BODY", 4)), 600
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t);
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  usleep(8000);
  return real(fd, buffer, size, at);
}
"""


async def main():
    with open(f"{SCRATCH}/slow.c", "w") as file:
        file.write(SLOW_READS)
    sh(f"cc -shared -fPIC -o {SCRATCH}/slow.so {SCRATCH}/slow.c -ldl")
    cluster = Cluster(3, shards=6, env=lambda node: scattered({"LD_PRELOAD": f"{SCRATCH}/slow.so"}, BODY + 20))
    client, _ = await connect(cluster)
    await client.append("answer", [b"x" * BODY] * MESSAGES)
    await asyncio.sleep(12)

    async def handovers():
        return sum([(await runnel.node_status(addr(node))).counters["handovers"] for node in cluster.ids])

    before, began, taken = await handovers(), time.time(), 0

    async def drain():
        nonlocal taken
        async with client.attach("answer") as hold:
            while taken < MESSAGES:
                await hold.next()
                taken += 1

    await asyncio.wait([asyncio.create_task(drain())], timeout=60)
    took, moved = time.time() - began, await handovers() - before
    await asyncio.to_thread(cluster.show_status)
    judge(taken == MESSAGES and not moved, f"In {took:.0f} s, {taken} of {MESSAGES} messages were delivered, and leaders handed over {moved} times. "
                                           "The disk needs 5 s for them.")

asyncio.run(main())
