"""One backup is taken while the command's clock is a year ahead, and `prune --keep-within` then removes no backup for a year.

With daily backups and prunes, a deleted channel must leave the archive a day after `--keep-within`. The nodes' clocks are right,
and the manifest has their time too. With CONTROL=1 the command's clock is right.
"""

import os
import subprocess
import time

from cluster import BIN, Cluster, Knob, shim
from verdict import judge, require, say

cluster, clock = Cluster(1, shards=2), Knob()
archive = f"{cluster.root}/archive"
clock.set(0 if os.environ.get("CONTROL") == "1" else 365 * 86400)
cluster.cli("send", "alice/1", "hello", check=True)
first = subprocess.run(
    [BIN, "backup", "-s", cluster.servers, "--to", archive], env=os.environ | shim(SHIM_CLOCK=clock)
)
if first.returncode:
    judge(True, "The backup with the wrong clock was refused.")
cluster.cli("backup", "--to", archive, check=True)
cluster.cli("channel", "purge", "alice/", "--force", check=True)
cluster.cli("cluster", "erase", "--prefix", "alice/", "--archive", archive, check=True)
time.sleep(6)
cluster.cli("backup", "--to", archive, check=True)
pruned = cluster.cli("backup", "prune", archive, "--keep-within", "3s")
say("The prune:", pruned.returncode, pruned.stdout.strip(), pruned.stderr.strip())
left = cluster.cli("backup", "list", archive, check=True).stdout.splitlines()
require(left, "No backup is left.")
judge(
    len(left) == 1,
    f"After the prune there are {len(left)} backups, of which one is younger than `--keep-within`.",
)
