"""A cluster is backed up from snapshots. `cluster erase` asks for no archive, and a restore brings the erased user back.

The promise (docs/operate/erasure.md): if the cluster has backups, the command needs --archive or --ignore-backups, "so that no restore
brings the channels back".
The trigger: all backups are of snapshots, and taken while the cluster is stopped. With CONTROL=1 the backup is of the folders themselves.
A refused erasure passes.
"""

import os
import shutil
import signal

from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init
from verdict import judge, say

cluster = founded_by_init(3, shards=3)
cluster.cli("send", "alice/42", "my diagnosis", check=True)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
folders = [cluster.data(node) for node in cluster.ids]
if not os.environ.get("CONTROL"):
    folders = [shutil.copytree(folder, f"{folder}-snapshot") for folder in folders]
back_up(cluster, *folders)
cluster.found()

cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli("cluster", "erase")
say(erased.stderr + erased.stdout)
if erased.returncode:
    judge("--archive" in erased.stderr, "The erasure has been refused.")

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
words = ["--from", f"{cluster.root}/archive", "--as-copy", "--address", addr(9), "--data", copy.data(1)]
copy.cli("restore", *words, check=True)
copy.found()
read = copy.cli("read", "alice/42")
judge(
    "my diagnosis" not in read.stdout,
    f"The erasure ended with 0, and a restore answers: {read.stdout}{read.stderr}",
)
