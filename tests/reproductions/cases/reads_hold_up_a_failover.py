"""Many clients replay a conversation from disks whose reads take 0.3 ms, and a node is killed."""
import asyncio, os, time
import runnel
from cluster import Cluster, scattered, sh
from probes import connect
from verdict import SCRATCH, judge, require, say

# The case passes with READERS=0, and with KILL=0.
READERS, KILL = int(os.environ.get("READERS", 100)), int(os.environ.get("KILL", 1))
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t);
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  usleep(300);
  return real(fd, buffer, size, at);
}
"""


async def main():
    with open(f"{SCRATCH}/slow.c", "w") as file:
        file.write(SLOW_READS)
    sh(f"cc -shared -fPIC -o {SCRATCH}/slow.so {SCRATCH}/slow.c -ldl")
    cluster = Cluster(3, shards=12, env=lambda node: scattered({"LD_PRELOAD": f"{SCRATCH}/slow.so"}, 24))
    client, channels = await connect(cluster)
    leaders = {shard: (await client.inspect(name)).location.leader for shard, name in channels.items()}
    # The readers use one shard on each of the nodes that will survive.
    replayed = {leader: channels[shard] for shard, leader in leaders.items() if leader != 1}
    require(len(replayed) == 2, "The leaders are not spread.")
    for name in replayed.values():
        await client.append(name, [b"token"] * 400)
    # Until the conversations have left the nodes' memory.
    await asyncio.sleep(11)
    longest = dict.fromkeys(channels, 0.0)
    is_over = False

    async def replay(reader, name):
        while True:
            try:
                await reader.read(name, timeout=120)
            except runnel.Error:
                pass

    async def chat(shard):
        while not is_over:
            began = time.time()
            try:
                await client.send(channels[shard], b"hello", timeout=40)
            except runnel.Error:
                pass
            longest[shard] = max(longest[shard], round(time.time() - began, 1))
            await asyncio.sleep(0.02)

    chats = [asyncio.create_task(chat(shard)) for shard in channels if leaders[shard] == 1]
    readers = [runnel.Client(cluster.servers) for _ in range(READERS)]
    replays = [asyncio.create_task(replay(it, name)) for it in readers for name in replayed.values() for _ in range(4)]
    await asyncio.sleep(10)
    say("The longest send to each of node 1's shards, before:", {it: longest[it] for it in channels if leaders[it] == 1})
    require(max(longest.values()) < 3, "Sends were slow before the fault.")
    if KILL:
        cluster.kill(1)
    await asyncio.sleep(12)
    await asyncio.to_thread(cluster.show_status)
    is_over = True
    await asyncio.gather(*chats)
    say("And after:", {it: longest[it] for it in channels if leaders[it] == 1})
    judge(max(longest.values()) < 10, f"With two sound replicas, a send waited for {max(longest.values())} s while other shards were being read.")

asyncio.run(main())
