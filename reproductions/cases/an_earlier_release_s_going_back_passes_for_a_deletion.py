"""Under a6452b6b, a cluster is backed up, its folders are put back, and it is backed up again. This build restores the first backup.

docs/backups.md: a channel can be lost "with folders that were put back. No restore leaves such a channel out."
EARLIER is that release's program. FOLDERS=1 takes the first backup of stopped folders. CONTROL=1 upgrades before the second backup.
"""

import os
import shutil
import signal

import cluster as harness
from cluster import Cluster
from operator_steps import back_up, put_back, restore
from verdict import judge, require, say

require("EARLIER" in os.environ, "EARLIER must name a build of a6452b6b.")
CURRENT, harness.BIN = harness.BIN, os.environ["EARLIER"]
cluster = Cluster(3, shards=1)
cluster.cli("send", "old", "hello", check=True)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
for node in cluster.ids:
    shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}")
cluster.found()
cluster.cli("send", "new", "acknowledged", check=True)
if os.environ.get("FOLDERS"):
    cluster.kill(*cluster.ids)
first = back_up(cluster, *(map(cluster.data, cluster.ids) if os.environ.get("FOLDERS") else []))
cluster.kill(*cluster.ids)
for node in cluster.ids:
    put_back(cluster, node, f"{cluster.root}/copy{node}")
if os.environ.get("CONTROL"):
    harness.BIN = CURRENT
cluster.found()
for number in range(3):
    cluster.cli("send", f"later{number}", "hello", check=True)
back_up(cluster)
harness.BIN = CURRENT
say(cluster.cli("backup", "list", f"{cluster.root}/archive").stdout)
restore(cluster, "--backup", first, *["--undelete"] * bool(os.environ.get("UNDELETE")))
cluster.found()
read = cluster.cli("read", "new", "--raw")
judge("acknowledged" in read.stdout, f"The restore of the first backup gives: {read.stdout}{read.stderr}")
