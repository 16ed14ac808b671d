"""`cluster erase` succeeds, and a node that was given shards meanwhile has the names of channels that had expired before it.

The promises: guarantee 14 and O34: a copy that arrives is held to the same rule.
The trigger: a rolling upgrade. A worker has died with those channels, and their leaders still run 38686322, which keeps its verdicts for
minutes. Shards move to an upgraded node while the command waits, and the other nodes are then upgraded.
It needs EARLIER=PATH, which is that build. With CONTROL=1 no worker dies.
"""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import cluster as harness
from cluster import Cluster, addr
from searching import contents
from verdict import judge, require, say

EARLIER, LATEST, FIRST = os.environ.get("EARLIER"), harness.BIN, (1, 2, 3)
SECRET, JOBS, IDLE = "marigold@example.test", 12, 6
DYING_WORKER = """
import asyncio, os, sys, runnel
async def main():
    async def die(loan):
        await asyncio.sleep(1)
        os._exit(9)
    await runnel.Client(sys.argv[1]).join(topic="jobs").run(die)
asyncio.run(main())
"""

require(EARLIER, "Set EARLIER to the program of 38686322.")
cluster = Cluster(4, shards=4, start=False, inits=False)
for node in cluster.ids:
    harness.BIN = EARLIER if node in FIRST else LATEST
    cluster.start(node)
cluster.init()
require(cluster.comes_to_rest(), "The cluster did not start.")
cluster.cli("node", "drain", addr(4), check=True)
require(cluster.comes_to_rest(), "The cluster did not come to rest after the drain.")
cluster.cli("topic", "create", "jobs", "--idle", f"{IDLE}s", check=True)
for number in range(JOBS):
    cluster.cli("send", f"{number}/{SECRET}", "work", "--topic", "jobs", check=True)
if not os.environ.get("CONTROL"):
    subprocess.run([sys.executable, "-c", DYING_WORKER, cluster.servers], timeout=60)
    time.sleep(3)
cluster.cli("work", "--topic", "jobs", "-n", JOBS, check=True)
time.sleep(IDLE + 2)
require(
    SECRET not in cluster.cli("channel", "list", "--topic", "jobs", check=True).stdout,
    "The jobs have not expired.",
)

with ThreadPoolExecutor() as pool:
    erasing = pool.submit(cluster.cli, "cluster", "erase", "--timeout", "100s")
    # Any use keeps the shards' time going.
    for _ in range(22):
        cluster.cli("channel", "list", "--topic", "jobs")
        cluster.cli("send", "other", "hello", "--deadline", "1s")
        time.sleep(1)
    cluster.cli("node", "undrain", addr(4), check=True)
    time.sleep(8)
    for node in FIRST:
        cluster.kill(node, sig=signal.SIGTERM)
        cluster.start(node)
        time.sleep(2)
    erased = erasing.result()
say(erased.stdout + "\n".join(sorted(set(erased.stderr.splitlines()))))
require(erased.returncode == 0, "The erasure did not succeed.")
time.sleep(5)
files = [
    os.path.relpath(path, cluster.root)
    for path, content in contents(*map(cluster.data, cluster.ids))
    if SECRET.encode() in content
]
judge(
    not files,
    f"After a successful erasure, these files have the name of a channel that had expired before it: {files}",
)
