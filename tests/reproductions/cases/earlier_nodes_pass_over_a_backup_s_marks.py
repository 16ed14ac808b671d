"""This build backs up the folders of 38686322, and says that the cluster will learn of that. It does not, and erased data returns.

The promise (docs/operate/erasure.md): if the cluster has backups, `cluster erase` needs --archive or --ignore-backups.
The trigger: the nodes run 38686322 (EARLIER), as before an upgrade or after going back. With CONTROL=1 they run this build.
A refused erasure passes.
"""

import os
import signal

import cluster as harness
from cluster import Cluster, addr
from operator_steps import founded_by_init
from verdict import judge, require, say

new = harness.BIN
nodes = new if os.environ.get("CONTROL") else os.environ.get("EARLIER")
require(nodes, "Set EARLIER to the program of 38686322.")
harness.BIN = nodes
cluster = founded_by_init(3, shards=3)
cluster.cli("send", "alice/42", "my diagnosis", check=True)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
harness.BIN = new
say(
    cluster.cli(
        "backup", "--to", f"{cluster.root}/archive", *map(cluster.data, cluster.ids), check=True
    ).stdout
)
harness.BIN = nodes
cluster.found()

harness.BIN = new
cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli("cluster", "erase", "--timeout", "60s")
say(erased.stderr + erased.stdout)
if erased.returncode:
    judge("--archive" in erased.stderr, "The erasure has been refused.")

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
copy.cli(
    "restore",
    "--from",
    f"{cluster.root}/archive",
    "--as-copy",
    "--address",
    addr(9),
    "--data",
    copy.data(1),
    check=True,
)
copy.found()
read = copy.cli("read", "alice/42")
judge(
    "my diagnosis" not in read.stdout,
    f"The erasure ended with 0, and a restore answers: {read.stdout}{read.stderr}",
)
