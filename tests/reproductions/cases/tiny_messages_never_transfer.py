"""A shard has many tiny messages on disks whose reads take 0.5 ms, and one node's disk is replaced."""
import asyncio, os, shutil, time
import runnel
from cluster import Cluster, addr, sh
from verdict import SCRATCH, judge, require, say

# With BODY=1000 the same number of messages is copied in about 35 s, and the case passes.
BODY, MESSAGES = int(os.environ.get("BODY", 4)), 50_000
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t);
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  usleep(500);
  return real(fd, buffer, size, at);
}
"""


async def main():
    with open(f"{SCRATCH}/slow.c", "w") as file:
        file.write(SLOW_READS)
    sh(f"cc -shared -fPIC -o {SCRATCH}/slow.so {SCRATCH}/slow.c -ldl")
    cluster = Cluster(3, shards=1, env=lambda node: {"LD_PRELOAD": f"{SCRATCH}/slow.so"})
    client = runnel.Client(cluster.servers)
    for n in range(MESSAGES // 500):
        await client.append(f"answer-{n}", [b"x" * BODY] * 500)
    await asyncio.sleep(12)

    cluster.kill(3)
    shutil.rmtree(cluster.data(3))
    cluster.start(3)
    began, longest = time.time(), 0.0

    async def read_one():
        nonlocal longest
        while True:
            asked = time.time()
            try:
                await client.read("answer-0", last=1, timeout=40)
            except runnel.Error:
                pass
            longest = max(longest, time.time() - asked)
            await asyncio.sleep(0.5)

    reader = asyncio.create_task(read_one())
    await asyncio.sleep(3)
    is_rebuilt = await asyncio.to_thread(cluster.comes_to_rest, 180)
    await asyncio.to_thread(cluster.show_status)
    for node in cluster.ids:
        counters = (await runnel.node_status(addr(node))).counters
        say(f"Node {node}:", {name: counters[name] for name in ["segment_reads", "exported_bytes", "imported_bytes", "handovers"]})
    judge(is_rebuilt and longest < 10, f"After {time.time() - began:.0f} s the replica was {'' if is_rebuilt else 'not '}rebuilt. "
                                       f"A read of one message took up to {longest:.1f} s meanwhile.")

asyncio.run(main())
