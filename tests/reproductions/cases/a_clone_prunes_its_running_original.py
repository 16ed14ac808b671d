"""A running node's machine is cloned. In the clone, a channel is deleted and the bucket is pruned.

docs/operate/cold-history.md: a prune deletes nothing once two copies of a data folder have run. With CONTROL=1 the clone deletes nothing.
"""

import ctypes
import os
import signal
import time

from cluster import Cluster, sh
from s3 import Bucket
from verdict import judge, require

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000

bucket = Bucket()
cluster = Cluster(1, shards=1)
for words in (
    "topic create chat --history 90d --idle 90d",
    "topic set chat --remove-group default",
    "send c precious --topic chat",
    # An erase takes a checkpoint, from which packs are made.
    "cluster erase",
    "cluster set --cold-after 100ms",
    "cluster set --bucket s3://bucket/history",
):
    cluster.cli(*words.split(), check=True)
end = time.time() + 60
while not (packs := bucket.packs()):
    require(time.time() < end, "No pack was written.")
    time.sleep(0.2)
cluster.cli("cluster", "erase", check=True)

# The clone has the original's path, address and inode, in namespaces of its own. The original goes on.
data, original = cluster.data(1), cluster.processes[1]
original.send_signal(signal.SIGSTOP)
sh(f"cp -a {data} {data}-clone")
sh(f"ln -f {data}/first-place {data}-clone/", check=False)
original.send_signal(signal.SIGCONT)
require(ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) == 0, "The clone got no namespaces.")
sh(f"ip link set lo up && mount --make-rprivate / && mount --bind {data}-clone {data}")
its_bucket = Bucket()
its_bucket.objects = bucket.objects
cluster.start(1)
require(cluster.comes_to_rest(), "The clone did not start.")
if os.environ.get("CONTROL") != "1":
    cluster.cli("channel", "delete", "c", "--topic", "chat", check=True)
cluster.cli("cluster", "prune-bucket")
# These seconds stand for the 30 days in which the original can notice the clone.
time.sleep(10)
pruned = its_bucket.prune_twice(cluster.cli)
judge(
    packs <= bucket.packs(),
    f"The original has lost {len(packs - bucket.packs())} packs. The clone's prune said: {pruned.stdout}{pruned.stderr}",
)
