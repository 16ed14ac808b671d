"""One node's disk takes 100 ms for each read, as a dying disk does. The other two are well. A holder attaches to a backlog."""
import asyncio, os, time
import runnel
from cluster import Cluster, addr, scattered, sh
from probes import connect
from verdict import SCRATCH, judge, require, say

# With READ_MS=0, or with READ_MS=4000, which counts as a hang, the case passes.
READ_MS, MESSAGES = int(os.environ.get("READ_MS", 100)), 600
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


async def main():
    with open(f"{SCRATCH}/slow.c", "w") as file:
        file.write(SLOW_READS)
    sh(f"""cc -shared -fPIC -DREAD_MS={READ_MS} '-DSWITCH="{SCRATCH}/slow"' -o {SCRATCH}/slow.so {SCRATCH}/slow.c -ldl""")
    cluster = Cluster(3, shards=6, env=lambda node: scattered({"LD_PRELOAD": f"{SCRATCH}/slow.so"}, 24) if node == 1 else {})
    client, channels = await connect(cluster)
    name = next((name for name in channels.values() if client.locate(name).leader == 1), None)
    require(name, "Node 1 leads no shard.")
    await client.append(name, [b"word"] * MESSAGES)
    await asyncio.sleep(12)
    open(f"{SCRATCH}/slow", "w").close()
    began = time.time()

    async def first_delivery():
        async with client.attach(name) as hold:
            await hold.next()

    done, _ = await asyncio.wait([asyncio.create_task(first_delivery())], timeout=40)
    took = time.time() - began
    await asyncio.to_thread(cluster.show_status)
    moved = (await runnel.node_status(addr(1))).counters["handovers"]
    judge(done and took < 10, f"The holder had {'its first' if done else 'no'} message after {took:.1f} s. Node 1 handed over {moved} shards.")

asyncio.run(main())
