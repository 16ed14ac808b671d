"""Snapshots are taken, a user is erased, and the snapshots then become the first backup. It reaches the cluster, and says nothing.

The promise (docs/operate/erasure.md): no restore brings erased channels back. The known issue covers only backups that "could not reach
the cluster", which say so. An online first backup that an erasure overtakes starts again.
The trigger: the erasure comes between the snapshots and their backup. With CONTROL=1 it comes after the backup, and is refused.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import founded_by_init, snapshot
from verdict import judge, say

cluster = founded_by_init(3, shards=3)
archive = f"{cluster.root}/archive"
cluster.cli("send", "alice/42", "my diagnosis", check=True)
time.sleep(1)
folders = [snapshot(cluster, node, f"snapshot{node}") for node in cluster.ids]


def back_up() -> None:
    taken = cluster.cli("backup", "--to", archive, *folders)
    say(taken.returncode, taken.stdout, taken.stderr)
    if taken.returncode:
        judge("eras" in taken.stderr, "The backup has been refused.")


if os.environ.get("CONTROL"):
    back_up()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli("cluster", "erase")
if erased.returncode:
    judge("--archive" in erased.stderr, "The erasure has been refused.")
back_up()

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
restored = copy.cli("restore", "--from", archive, "--as-copy", "--address", addr(9), "--data", copy.data(1))
say(restored.stderr)
if restored.returncode:
    judge("eras" in restored.stderr, "The restore has been refused.")
copy.found()
read = copy.cli("read", "alice/42")
judge(
    "my diagnosis" not in read.stdout,
    f"All three commands ended with 0, and the restore answers: {read.stdout}{read.stderr}",
)
