"""A pool's only worker has a round trip of 0.8 s to a healthy cluster of 256 shards. It is idle, and has room for every job.

docs/build/pools.md: "Nothing is forgotten. A channel that has unread messages, is not paused and has no holder is lent to a member with room".
Members share the shards out only in "a pool of over about 64 members".
"""

# CONTROL=1 has 120 shards. ROUND_TRIP is in milliseconds.
import asyncio
import os
import subprocess
import time

from cluster import BIN, Cluster
from links import Links, both_ways, host
from verdict import judge, say

import runnel

JOBS, ROUND_TRIP, PATIENCE = 60, int(os.environ.get("ROUND_TRIP", 800)), 100


async def main():
    links, cluster = (
        Links(),
        Cluster(3, shards=120 if os.environ.get("CONTROL") else int(os.environ.get("SHARDS", 256))),
    )
    async with runnel.Client(cluster.servers) as client:
        await asyncio.gather(*(client.send(f"job-{number}", "work") for number in range(JOBS)))
    links.harm(both_ways([1], [host(node) for node in cluster.ids]), ROUND_TRIP // 2)
    with open(f"{cluster.root}/done", "w") as file:
        subprocess.Popen([BIN, "work", "--json", "--servers", cluster.servers], stdout=file)
    end = time.time() + PATIENCE
    while (done := len(open(file.name).readlines())) < JOBS and time.time() < end:
        say(f"{done} jobs are done.")
        await asyncio.sleep(10)
    judge(done >= JOBS, f"The worker was lent {done} of {JOBS} jobs within {PATIENCE} s.")


asyncio.run(main())
