"""A channel has long been suspended. Two folders are backed up after a crash, and the cluster goes on without the last send to another channel.

Nothing is restored, salvaged or put back. docs/operate/backups.md lets only the channels of the backup's last sends come back after their deletion.
CONTROL=1 does not suspend it. SPAN is the suspension's length.
"""

import asyncio
import os
import signal
import time

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require, say

import runnel


async def main() -> None:
    cluster = Cluster(3, shards=1)
    cluster.cli("send", "case", "SECRET", check=True)
    if not os.environ.get("CONTROL"):
        cluster.cli("channel", "suspend", "case", "--for", os.environ.get("SPAN", "forever"), check=True)
    time.sleep(2)
    client = runnel.Client(cluster.servers, timeout=3)
    await client.send("other", "acknowledged")
    await asyncio.sleep(0.5)
    leader = next(it["leader"] for it in cluster.status()["shards"] if it.get("shard", it.get("id")) == 1)
    others = [node for node in cluster.ids if node != leader]
    for node in others:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.02)
    send = client.send("other", "never acknowledged")
    await asyncio.sleep(0.1)
    cluster.kill(*cluster.ids)
    await asyncio.gather(send, return_exceptions=True)
    first = back_up(
        cluster, *map(cluster.data, cluster.ids if os.environ.get("ALL") else [leader, others[0]])
    )
    for node in others:
        cluster.start(node)
    for node in others:
        cluster.vouch(node)
    cluster.cli("send", "third", "hello", "--deadline", "30s", check=True)
    cluster.start(leader)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    require("never" not in cluster.cli("read", "other").stdout, "The last entry was not dropped.")
    cluster.cli("channel", "delete", "case", "--force", check=True)
    erased = cluster.cli("cluster", "erase", "--archive", f"{cluster.root}/archive")
    say(erased.stderr)
    restore(cluster, "--backup", first)
    cluster.found()
    read = cluster.cli("read", "case")
    judge(
        "SECRET" not in read.stdout,
        f"The erasure ended with {erased.returncode}. Then: {read.stdout}{read.stderr}",
    )


asyncio.run(main())
