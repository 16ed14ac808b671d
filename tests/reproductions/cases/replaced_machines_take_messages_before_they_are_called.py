"""Replaced machines get their power back, and acknowledge messages that are lost, although the restored nodes can reach them.

The promise (guarantee 15, and "Old machines" in its assumptions): only machines "that the restored nodes can't reach" may serve.
The trigger: a server with the old addresses sends as they start. They serve within 60 ms, and are called every 500 ms or more seldom.
With CONTROL=1 it sends only 5 s later. The restored nodes also stop calling for good:
MODE=disks has each of them lose its disk and be rebuilt, one at a time, and MODE=again restores a second time. Both send after 5 s.
"""

import os
import time

from cluster import Cluster, addr, ip, sh
from operator_steps import back_up, empty, founded_by_init, restore
from verdict import judge, require

MODE, CONTROL = os.environ.get("MODE"), os.environ.get("CONTROL")


def restored(offset: int) -> Cluster:
    def address(node: int) -> str:
        return addr(node + offset)

    cluster = Cluster(3, shards=3, start=False, inits=False, listen=address, advertise=address)
    os.symlink(f"{old.root}/archive", f"{cluster.root}/archive")
    restore(cluster)
    cluster.found()
    return cluster


old = founded_by_init(3, shards=3)
old.cli("send", "chat", "before", check=True)
back_up(old)
old.kill(*old.ids)
new = restored(20)
if MODE == "again":
    back_up(new)
    new.kill(*new.ids)
    new = restored(40)
for node in new.ids if MODE == "disks" else []:
    new.kill(node)
    empty(new, node)
    new.start(node, join=True)
    time.sleep(2)
    require(new.comes_to_rest(), "A node was not rebuilt.")

# A machine without power answers no packet.
sh("nft add table ip t && nft add chain ip t i '{ type filter hook input priority 0; }'")
sh(f"nft add rule ip t i ip daddr {ip(1)}-{ip(3)} drop")
time.sleep(9)
sh("nft delete table ip t")
for node in old.ids:
    old.allow_exit(node, 5)
    old.start(node)
time.sleep(5 if CONTROL or MODE else 0)
began, acknowledged = time.time(), []
while time.time() - began < 10 and len(old.down()) < 3:
    if old.cli("send", "chat", "after", "--deadline", "1s").returncode == 0:
        acknowledged.append(round(time.time() - began, 2))
stored = new.cli("read", "chat", "--raw", check=True).stdout.split()
judge(
    not acknowledged,
    f"The replaced machines acknowledged {len(acknowledged)} sends, the last after {acknowledged[-1:]} s, and {3 - len(old.down())} "
    f"still run. The cluster in service has {stored}.",
)
