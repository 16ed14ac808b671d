"""Many readers each want one page from disks whose reads take 0.5 ms, as a cloud's do. Each asks again until it has it."""
import asyncio, os, time
import runnel
from cluster import Cluster, scattered, sh
from verdict import SCRATCH, judge, say

# With CLIENTS=8 the disk serves all within one deadline, and the case passes.
CLIENTS, READS_EACH, SECONDS = int(os.environ.get("CLIENTS", 18)), 4, 60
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
    cluster = Cluster(3, shards=1, env=lambda node: scattered({"LD_PRELOAD": f"{SCRATCH}/slow.so"}, 24))
    clients = [await runnel.Client(cluster.servers) for _ in range(CLIENTS)]
    await clients[0].append("answer", [b"word"] * 1000)
    await asyncio.sleep(11)
    began, served, failures = time.time(), [], 0

    async def read(client):
        nonlocal failures
        while time.time() < began + SECONDS:
            try:
                await client.read("answer")
                return served.append(time.time() - began)
            except runnel.Error:
                failures += 1

    await asyncio.gather(*[read(client) for client in clients for _ in range(READS_EACH)])
    say("Served after:", [round(seconds) for seconds in served])
    await asyncio.to_thread(cluster.show_status)
    judge(len(served) == CLIENTS * READS_EACH, f"In {time.time() - began:.0f} s, {len(served)} of {CLIENTS * READS_EACH} readers got their page, "
                                               f"and {failures} calls failed.")

asyncio.run(main())
