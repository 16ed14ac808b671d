"""A backup from before a salvage is restored without the channels that the salvage lost, even with --undelete. Nobody deleted them.

After the salvage the cluster is backed up, restored from that backup as for a move to other machines, and erases some other user. The archive then
takes the lost channels for erased ones. With CONTROL=1 there is no such restore in between.
The promise (docs/operate/backups.md): after a salvage, later backups say nothing about the salvaged shards' earlier channels.
"""

import os
import time

from cluster import Cluster
from operator_steps import back_up, empty, restore, salvage
from verdict import judge, require, say

cluster = Cluster(3, shards=2)
names = [f"order{n}" for n in range(10)]
cluster.kill(1)
for name in names:
    cluster.cli("send", name, "paid", "--deadline", "30s", check=True)
whole = back_up(cluster)

say("Nodes 2 and 3 lose their disks, and node 1 was behind.")
cluster.kill(2, 3)
for node in (2, 3):
    empty(cluster, node)
for node in cluster.ids:
    cluster.start(node)
time.sleep(6)
result = salvage(cluster)
require(result.returncode == 0 and cluster.comes_to_rest(), f"The salvage failed: {result.stderr}")
cluster.cli("send", "alice/chat", "hello", check=True)
back_up(cluster)

if not os.environ.get("CONTROL"):
    restore(cluster)
    cluster.found()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
# The erasure is recorded even if the command can't vouch for the backup that has the lost channels.
erased = cluster.cli("cluster", "erase", "--prefix", "alice/", "--archive", f"{cluster.root}/archive")
require(erased.returncode == 0 or whole in erased.stderr, f"The erasure failed: {erased.stderr}")

restore(cluster, "--backup", whole, "--undelete")
cluster.found()
lost = [name for name in names if "paid" not in cluster.cli("read", name).stdout]
judge(
    not lost,
    f"A restore with --undelete of the backup from before the salvage lacks {len(lost)} of its {len(names)} unread channels.",
)
