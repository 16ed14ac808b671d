"""One channel is restored with `--prefix`. It is later erased and its backups are pruned, but its name stays in the archive for ever.

docs/operate/backups.md: when the last backup that has them is pruned, "Their names are then gone". With CONTROL=1 the restore is `--as-copy`.
"""

import os

from cluster import Cluster, addr, sh
from operator_steps import back_up
from verdict import judge

NAME = "alice@example.com/chat"
cluster = Cluster(3, shards=2)
archive = f"{cluster.root}/archive"
cluster.cli("send", NAME, "hello", check=True)
back_up(cluster)
choice = ["--as-copy"] if os.environ.get("CONTROL") == "1" else ["--prefix", NAME]
cluster.cli(
    "restore", "--from", archive, *choice, "--data", f"{cluster.root}/copy", "--address", addr(9), check=True
)
cluster.cli("channel", "purge", "alice@example.com/", "--force", check=True)
cluster.cli("cluster", "erase", "--prefix", "alice@example.com/", "--archive", archive, check=True)
cluster.cli("backup", "prune", archive, "--keep-last", 1, check=True)
files = sh(f"cd {archive} && grep -rlaF {NAME} .", check=False).split()
judge(not files, f"After the erasure and the prune, these files of the archive have the name: {files}.")
