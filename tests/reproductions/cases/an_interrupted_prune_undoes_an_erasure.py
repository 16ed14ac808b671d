"""A prune removes an erasure's record, and fails before it has removed the `outdated` backup that the record guarded. The erased channel then comes back.

a6452b6b (OLD_RUNNEL) writes the archive. With CONTROL=1 the prune does not fail. With DAMAGE=1 nothing is pruned, and one bit of the record's manifest changes.
"""

import glob
import os
import shutil
import signal

import cluster as harness
from cluster import Cluster, addr, sh
from operator_steps import back_up, restore_after_naming
from verdict import judge, require, say

require("OLD_RUNNEL" in os.environ, "Set OLD_RUNNEL.")
NEW, harness.BIN = harness.BIN, os.environ["OLD_RUNNEL"]
cluster = Cluster(1, shards=1)
archive = f"{cluster.root}/archive"
cluster.cli("send", "alice/chat", "a-secret", check=True)
back_up(cluster)
cluster.kill(1, sig=signal.SIGTERM)
folder = shutil.copytree(cluster.data(1), f"{cluster.root}/copy")
cluster.found()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
cluster.cli("cluster", "erase", "--archive", archive, check=True)
back_up(cluster)
outdated = back_up(cluster, folder)
back_up(cluster)
cluster.kill(1)

harness.BIN = NEW
if os.environ.get("DAMAGE") == "1":
    with open(glob.glob(f"{archive}/backups/000002-*/manifest")[0], "r+b") as file:
        last = file.read()[-1]
        file.seek(-1, os.SEEK_END)
        file.write(bytes([last ^ 1]))
else:
    if os.environ.get("CONTROL") != "1":
        sh(f"mount --bind -o ro {archive}/backups/{outdated} {archive}/backups/{outdated}")
    say(cluster.cli("backup", "prune", archive, "--keep-last", 1).stderr)
say(listed := cluster.cli("backup", "list", archive, check=True).stdout)
if outdated not in listed:
    judge(True, "The outdated backup was pruned too.")
copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
restore_after_naming(copy, archive, outdated, "alice/")
copy.found()
read = copy.cli("read", "alice/chat", "--raw")
judge("NO_SUCH_CHANNEL" in read.stderr, f"A read of the erased channel gave: {read.stdout}{read.stderr}")
