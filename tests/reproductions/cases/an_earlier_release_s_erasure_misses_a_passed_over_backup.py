"""a6452b6b takes two backups, restores the first, purges a user and ends `cluster erase --archive` with 0. The new build restores the second with that user.

With CONTROL=1 it restores the second backup at first. With OLD=1 a6452b6b (OLD_RUNNEL) does the last restore too.
USED=0 leaves the channel unused between the backups. With SALVAGE=1 a salvage stands for the restore.
"""

import os
import time

import cluster as harness
from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init, salvage
from verdict import judge, require, say

NEW, harness.BIN = harness.BIN, os.environ["OLD_RUNNEL"]
SALVAGE = os.environ.get("SALVAGE") == "1"
cluster = founded_by_init(3, shards=1) if SALVAGE else Cluster(1, shards=1)
archive = f"{cluster.root}/archive"
cluster.cli("send", "alice/chat", "a-secret", check=True)
monday = back_up(cluster)
if os.environ.get("USED") != "0":
    cluster.cli("send", "alice/chat", "another-secret", check=True)
cluster.cli("send", "bob/chat", "hello", check=True)
tuesday = back_up(cluster)
if SALVAGE:
    cluster.kill(2, 3)
    time.sleep(5)
    require(salvage(cluster, 2, 3).returncode == 0, "The salvage failed.")
else:
    cluster.kill(1)
    os.rename(cluster.data(1), f"{cluster.root}/original")
    cluster.cli(
        "restore",
        "--from",
        archive,
        "--backup",
        tuesday if os.environ.get("CONTROL") == "1" else monday,
        "--address",
        addr(1),
        "--data",
        cluster.data(1),
        check=True,
    )
    cluster.found()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
say(cluster.cli("cluster", "erase", "--archive", archive, check=True).stdout)
cluster.kill(1)

if os.environ.get("OLD") != "1":
    harness.BIN = NEW
copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
result = copy.cli(
    "restore",
    "--as-copy",
    "--from",
    archive,
    "--undelete",
    "--backup",
    tuesday,
    "--address",
    addr(9),
    "--data",
    copy.data(1),
)
say(result.stderr)
if result.returncode:
    judge("erased" in result.stderr, f"The restore was refused: {result.stderr}")
copy.found()
read = copy.cli("read", "alice/chat", "--raw")
judge("NO_SUCH_CHANNEL" in read.stderr, f"A read of the erased channel gave: {read.stdout!r} {read.stderr}")
