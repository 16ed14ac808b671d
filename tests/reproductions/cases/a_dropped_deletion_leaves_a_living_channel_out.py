"""A deletion fails in a crash and never takes effect. The stopped folders are backed up, and the cluster goes on with the channel.

A restore of an earlier backup must have the channel, as the newest backup has. CONTROL=1 takes no backup of the folders.
With RESUME=1 nobody deletes it: the call that fails is the end of its suspension, which alone keeps it from expiring.
"""

import asyncio
import os
import signal

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require, say

import runnel

RESUME = bool(os.environ.get("RESUME"))


async def main() -> None:
    cluster = Cluster(3, shards=1)
    client = runnel.Client(cluster.servers, timeout=3)
    await client.send("chat", "acknowledged")
    if RESUME:
        cluster.cli("consume", "chat", "-n", "1", check=True)
        cluster.cli("channel", "suspend", "chat", "--for", "forever", check=True)
        cluster.cli("topic", "set", "default", "--idle", "3s", "--history", "never", check=True)
        await asyncio.sleep(6)
    first = back_up(cluster)
    await client.send("other", "hello")
    await asyncio.sleep(0.5)
    leader = next(it["leader"] for it in cluster.status()["shards"] if it.get("shard", it.get("id")) == 1)
    others = [node for node in cluster.ids if node != leader]
    for node in others:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.02)
    deletion = asyncio.ensure_future(client.resume("chat") if RESUME else client.delete("chat", force=True))
    await asyncio.sleep(0.1)
    cluster.kill(*cluster.ids)
    [outcome] = await asyncio.gather(deletion, return_exceptions=True)
    say("The deletion:", repr(outcome))
    require(isinstance(outcome, runnel.Error), "The deletion was acknowledged.")
    if not os.environ.get("CONTROL"):
        back_up(cluster, *map(cluster.data, cluster.ids))
    for node in others:
        cluster.start(node)
    for node in others:
        cluster.vouch(node)
    cluster.cli("send", "chat", "it goes on", "--deadline", "30s", check=True)
    cluster.start(leader)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
    require("acknowledged" in cluster.cli("read", "chat").stdout, "The deletion was not dropped.")
    back_up(cluster)
    restore(cluster, "--backup", first)
    cluster.found()
    read = cluster.cli("read", "chat", "--raw")
    judge("acknowledged" in read.stdout, f"The restore of the first backup gives: {read.stdout}{read.stderr}")


asyncio.run(main())
