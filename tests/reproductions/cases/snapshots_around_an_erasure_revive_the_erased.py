"""Snapshots from before an erasure are backed up to an archive of their own, without --unerase, and a restore has the erased user.

The promise (docs/operate/backups.md): folders from before an erasure need --unerase, and the command says so if it can't reach the cluster.
MODE=token: the cluster runs and has had a backup, and the command has no token. MODE=minority: two of three nodes are down.
MODE=staggered: of six nodes' snapshots, three are from before the erasure and three from after it. CONTROL=1 leaves the trigger out.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import snapshot
from verdict import judge, say

MODE, CONTROL = os.environ.get("MODE", "staggered"), os.environ.get("CONTROL")
cluster = Cluster(6 if MODE == "staggered" else 3, shards=6, secure=MODE == "token")
usual, own = f"{cluster.root}/usual", f"{cluster.root}/own"
names = [f"alice/{n}" for n in range(30)]
for name in names:
    cluster.cli("send", name, "my diagnosis", check=True)
cluster.cli("backup", "--to", usual, check=True)
time.sleep(1)
early = cluster.ids
if MODE == "staggered" and not CONTROL:
    early = [1, 2, 3]
folders = [snapshot(cluster, node, f"snapshot{node}") for node in early]
cluster.cli("channel", "purge", "alice/", "--force", check=True)
cluster.cli("cluster", "erase", "--archive", usual, "--prefix", "alice/", check=True)
folders += [snapshot(cluster, node, f"snapshot{node}") for node in cluster.ids if node not in early]

if MODE == "token" and not CONTROL:
    del cluster.access["RUNNEL_TOKEN"]
if MODE == "minority" and not CONTROL:
    cluster.kill(1, 2)
taken = cluster.cli("backup", "--to", own, *folders)
say(taken.returncode, taken.stdout, taken.stderr)
if "eras" in taken.stdout + taken.stderr:
    judge(True, "The backup has been refused, or has warned of erasures.")

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
flags = ["--accept-data-loss"] * taken.returncode
say(
    copy.cli(
        "restore",
        "--from",
        own,
        "--as-copy",
        "--address",
        addr(9),
        "--data",
        copy.data(1),
        *flags,
        check=True,
    ).stderr
)
copy.found()
back = sum("my diagnosis" in copy.cli("read", name).stdout for name in names)
judge(
    not back,
    f"The backup ended with {taken.returncode} and no word of an erasure, and its restore has {back} of {len(names)} erased channels.",
)
