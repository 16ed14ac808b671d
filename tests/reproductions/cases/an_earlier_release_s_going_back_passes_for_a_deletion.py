"""Under a6452b6b, a cluster was backed up, its folders were put back, and it was backed up again. This build restores the first backup.

docs/operate/backups.md: a restore gives exactly its backup.
If RECORD_WITH names a build of a6452b6b, the archive beside this file is recorded afresh.
"""

import os
import shutil
import signal
import tarfile
from pathlib import Path

import cluster as harness
from cluster import Cluster
from operator_steps import back_up, put_back, restore
from verdict import judge

ARCHIVE = Path(__file__).with_name("going_back_under_a6452b6b.tar.xz")


def record(program: str) -> None:
    current, harness.BIN = harness.BIN, program
    cluster = Cluster(3, shards=1)
    cluster.cli("send", "old", "hello", check=True)
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    for node in cluster.ids:
        shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}")
    cluster.found()
    cluster.cli("send", "new", "acknowledged", check=True)
    back_up(cluster)
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        put_back(cluster, node, f"{cluster.root}/copy{node}")
    cluster.found()
    for number in range(3):
        cluster.cli("send", f"later{number}", "hello", check=True)
    back_up(cluster)
    cluster.kill(*cluster.ids)
    with tarfile.open(ARCHIVE, "w:xz") as tar:
        tar.add(f"{cluster.root}/archive", "archive")
    harness.BIN = current


if "RECORD_WITH" in os.environ:
    record(os.environ["RECORD_WITH"])
cluster = Cluster(3, shards=1)
shutil.unpack_archive(ARCHIVE, cluster.root)
first = min(os.listdir(f"{cluster.root}/archive/backups"))
restore(cluster, "--backup", first)
cluster.found()
read = cluster.cli("read", "new", "--raw")
judge("acknowledged" in read.stdout, f"The restore of the first backup gives: {read.stdout}{read.stderr}")
