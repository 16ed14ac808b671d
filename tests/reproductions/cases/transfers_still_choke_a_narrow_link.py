"""A node with 60 shards of 1 MiB is rebuilt over 4 Mbit/s. The link is full all the time, and few transfers end.

It gets over twice the time that the link needs. With CONTROL=1 the link carries 40 Mbit/s.
"""

import asyncio
import os
import re
import shutil
import time

from cluster import Cluster, addr, ip, sh
from probes import connect
from verdict import judge, say

import runnel

E = os.environ.get
MBIT, MIB, SHARDS, WAIT = (
    int(E("MBIT", 40 if E("CONTROL") else 4)),
    int(E("MIB", 64)),
    int(E("SHARDS", 60)),
    int(E("WAIT", 300)),
)


async def main():
    cluster = Cluster(3, shards=SHARDS)
    client, _channels = await connect(cluster)
    for n in range(MIB):
        await asyncio.gather(*[client.send(f"chat{n}-{j}", os.urandom(16 << 10)) for j in range(64)])
    await asyncio.sleep(12)
    cluster.kill(3)
    shutil.rmtree(cluster.data(3))
    sh(
        "ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && "
        f"tc class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit && tc qdisc add dev lo parent 1:1 bfifo limit 200k && "
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {ip(3)} flowid 1:1"
    )
    cluster.start(3)
    began = time.time()
    done = 0
    while time.time() - began < WAIT and done < SHARDS:
        await asyncio.sleep(15)
        log = open(f"{cluster.root}/log3").read()
        done = len(set(re.findall(r"received the shard shard=([1-9]\d*)", log)))
        try:
            c = (await runnel.node_status(addr(3))).counters["imported_bytes"] >> 20
        except Exception:
            c = None
        say(
            "received",
            done,
            "failed",
            log.count("transfer failed"),
            "imported MiB",
            c,
            "link MiB",
            int(sh("tc -s class show dev lo").split("Sent ")[1].split()[0]) >> 20,
        )
    say(cluster.log(3, 5))
    sh("tc qdisc del dev lo root")
    t = time.time() - began
    from replicas import end_and_compare

    end_and_compare(cluster)
    judge(done >= SHARDS, f"After {t:.0f} s {done} of {SHARDS}. The link needs {MIB * 8.4 / MBIT:.0f} s.")


asyncio.run(main())
