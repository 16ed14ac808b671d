"""Other programs take nearly all of one node's core. It must hand its shards over, and say why.

The other nodes need cores that nothing else uses. With CONTROL=1 no core is taken, and the node must keep its shards.
"""

import asyncio
import os
import subprocess
import time

from cluster import Cluster
from probes import connect
from verdict import judge, require, say

CONTROL = bool(os.environ.get("CONTROL"))


async def main() -> None:
    crowded, *others = sorted(os.sched_getaffinity(0))
    require(len(others) >= 2, "This needs three cores.")
    os.sched_setaffinity(0, others)
    cluster = Cluster(3, shards=6)
    client, _ = await connect(cluster)
    for thread in map(int, os.listdir(f"/proc/{cluster.processes[1].pid}/task")):
        os.sched_setaffinity(thread, [crowded])
    for _ in range(0 if CONTROL else 30):
        os.sched_setaffinity(
            subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True).pid, [crowded]
        )

    end = time.time() + 20
    while (began := time.time()) < end:
        for _ in range(20):
            await asyncio.gather(*(client.send(f"chat-{n}", "hello", timeout=30) for n in range(500)))
        say(f"A round of sends takes {(time.time() - began) * 50:.0f} ms.")
    led = sum(it["leader"] == 1 for it in cluster.status()["shards"])
    says_why = "short of CPU" in open(f"{cluster.root}/log1").read()
    judge((not led and says_why) != CONTROL, f"Node 1 leads {led} shards. It blames its CPU: {says_why}.")


asyncio.run(main())
