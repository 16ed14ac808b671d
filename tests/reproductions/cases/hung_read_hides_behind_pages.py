"""One read of a leader's disk hangs, while long pages keep its other two reading threads busy. The node must hand over."""
import asyncio, time
import runnel
from cluster import Cluster, addr, scattered, sh
from probes import connect
from verdict import SCRATCH, judge, require

HUGE = 100_000
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t);
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  struct stat file;
  if (!access(SWITCH, F_OK) && !fstat(fd, &file) && file.st_size) usleep(size >= HUGE && size < HUGE + 200 ? 60000000 : 2000);
  return real(fd, buffer, size, at);
}
"""


async def main():
    with open(f"{SCRATCH}/slow.c", "w") as file:
        file.write(SLOW_READS)
    sh(f"""cc -shared -fPIC -DHUGE={HUGE} '-DSWITCH="{SCRATCH}/slow"' -o {SCRATCH}/slow.so {SCRATCH}/slow.c -ldl""")
    cluster = Cluster(3, shards=1, env=lambda node: scattered({"LD_PRELOAD": f"{SCRATCH}/slow.so"}, 22) if node == 1 else {})
    client, _ = await connect(cluster)
    await client.append("long", [b"word"] * 1000)
    await client.send("hangs", bytes(HUGE))
    await asyncio.sleep(12)
    require(client.locate("hangs").leader == 1, "Node 1 does not lead.")
    open(f"{SCRATCH}/slow", "w").close()

    async def read_pages():
        reader = runnel.Client(cluster.servers)
        while True:
            await reader.read("long", timeout=60)

    readers = [asyncio.create_task(read_pages()) for _ in range(4)]
    await asyncio.sleep(1)
    began = time.time()
    try:
        outcome = len((await client.read("hangs")).messages)
    except runnel.Error as error:
        outcome = error.code.name
    took, moved = time.time() - began, (await runnel.node_status(addr(1))).counters["handovers"]
    for reader in readers:
        reader.cancel()
    judge(outcome == 1, f"The read ended with {outcome} after {took:.0f} s, and node 1 handed over {moved} shards.")

asyncio.run(main())
