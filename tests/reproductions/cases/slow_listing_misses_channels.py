"""A listing waits behind reads on a slow disk, while one more change makes its topic forget its eras."""
import asyncio, os, time
import runnel
from cluster import Cluster, sh
from verdict import SCRATCH, judge, require

# With RECREATIONS=20 no era is forgotten, and the case passes.
RECREATIONS, CHANNELS, DAY = int(os.environ.get("RECREATIONS", 31)), 500, 86_400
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
    cluster = Cluster(3, shards=1, env=lambda node: {"LD_PRELOAD": f"{SCRATCH}/slow.so", "RUNNEL_CACHE_BYTES": "1MiB"})
    client, readers = runnel.Client(cluster.servers), [runnel.Client(cluster.servers) for _ in range(200)]
    await client.admin.create_topic("chat", groups=[], idle=DAY, history=DAY)
    for _ in range(100):
        await client.send("old", os.urandom(5000))
    for days in range(2, 2 + RECREATIONS):
        await client.admin.set_topic("chat", idle=days * DAY)
    await asyncio.gather(*[reader.inspect("old") for reader in readers])
    await asyncio.sleep(12)

    async def listed():
        return len([info async for info in client.channels(topic="chat", timeout=120)])

    await asyncio.gather(*[client.send(f"chat{n}", b"hello", topic="chat") for n in range(CHANNELS)])
    reads = [reader.read("old", limit=10, timeout=120) for reader in readers for _ in range(4)]
    await asyncio.sleep(0.3)
    began, listing = time.time(), asyncio.create_task(listed())
    await asyncio.sleep(0.2)
    await client.admin.set_topic("chat", idle=100 * DAY)
    # Other traffic pushes the channels out of the cache.
    n = 0
    while not listing.done():
        await asyncio.gather(*[client.send(f"other{(n + j) % 2000}", b"x", timeout=60) for j in range(100)])
        n += 100
        await asyncio.sleep(0.1)
    took, during = time.time() - began, listing.result()
    await asyncio.gather(*reads, return_exceptions=True)
    require(await listed() == CHANNELS, "A later listing was wrong too.")
    judge(during == CHANNELS, f"A listing that took {took:.0f} s had {during} of {CHANNELS} channels, all of which existed throughout.")

asyncio.run(main())
