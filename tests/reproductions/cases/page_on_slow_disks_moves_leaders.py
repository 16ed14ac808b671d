"""Every node's disk takes 20 ms for a read. One client asks for one page of 300 old messages, which needs 6 s."""
import asyncio, os, time
import runnel
from cluster import Cluster, addr, scattered, sh
from probes import connect
from verdict import SCRATCH, judge

# With READ_MS=12 the case passes.
READ_MS, MESSAGES = int(os.environ.get("READ_MS", 20)), 300
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t);
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  struct stat file;
  // Files in /proc have no size, and are not on the disk.
  if (!access(SWITCH, F_OK) && !fstat(fd, &file) && file.st_size) usleep(READ_MS * 1000);
  return real(fd, buffer, size, at);
}
"""


async def handovers(cluster: Cluster) -> int:
    return sum([(await runnel.node_status(addr(node))).counters["handovers"] for node in cluster.ids])


async def main():
    with open(f"{SCRATCH}/slow.c", "w") as file:
        file.write(SLOW_READS)
    sh(f"""cc -shared -fPIC -DREAD_MS={READ_MS} '-DSWITCH="{SCRATCH}/slow"' -o {SCRATCH}/slow.so {SCRATCH}/slow.c -ldl""")
    cluster = Cluster(3, shards=6, env=lambda node: scattered({"LD_PRELOAD": f"{SCRATCH}/slow.so"}, 22))
    client, _ = await connect(cluster)
    await client.append("chat", [b"word"] * MESSAGES)
    await asyncio.sleep(12)
    before = await handovers(cluster)
    open(f"{SCRATCH}/slow", "w").close()
    began = time.time()
    try:
        outcome = len((await client.read("chat", limit=MESSAGES, timeout=40)).messages)
    except runnel.Error as error:
        outcome = error.code.name
    took = time.time() - began
    moved = await handovers(cluster) - before
    judge(outcome == MESSAGES and not moved, f"The read ended with {outcome} after {took:.0f} s, and shards were handed over {moved} times.")

asyncio.run(main())
