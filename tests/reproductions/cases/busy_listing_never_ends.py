"""A topic has a few expired channels, and readers keep slow disks busy. Its listing must still end."""
import asyncio, os, time
import runnel
from cluster import Cluster, sh
from verdict import SCRATCH, judge

# With EXPIRED=0 the case passes.
EXPIRED, CHANNELS = int(os.environ.get("EXPIRED", 20)), 100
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
    await client.admin.create_topic("chat", groups=[], idle=86_400, history=86_400)
    for _ in range(100):
        await client.send("old", os.urandom(5000))
    await asyncio.gather(*[client.send(f"chat{n}", b"hello", topic="chat") for n in range(CHANNELS)])
    await asyncio.gather(*[client.append(f"brief{n}", b"hello", topic="chat", expires=14) for n in range(EXPIRED)])
    await asyncio.gather(*[reader.inspect("old") for reader in readers])
    await asyncio.sleep(16)

    async def read(reader):
        while True:
            await asyncio.gather(reader.read("old", limit=10, timeout=120), return_exceptions=True)

    async def write():
        for n in range(0, 10**6, 100):
            await asyncio.gather(*[client.send(f"other{(n + j) % 2000}", b"x", timeout=60) for j in range(100)], return_exceptions=True)
            await asyncio.sleep(0.1)

    load = asyncio.gather(write(), *[read(reader) for reader in readers for _ in range(4)])
    await asyncio.sleep(12)
    began = time.time()
    try:
        outcome = len([info async for info in client.channels(topic="chat", timeout=100)])
    except runnel.Error as error:
        outcome = error.code.name
    load.cancel()
    judge(outcome == CHANNELS, f"A listing of {CHANNELS} channels ended with {outcome} after {time.time() - began:.0f} s.")

asyncio.run(main())
