"""A salvaged shard splits. A backup from before the salvage is then restored without the lost channels of the upper half, even with --undelete.

docs/operate/backups.md: after a salvage, later backups say nothing about the salvaged shards' earlier channels. With CONTROL=1 there is no split.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init, salvage
from verdict import judge, require

NAMES = [f"c{number}" for number in range(30)]
cluster = founded_by_init(3, shards=1)
archive = f"{cluster.root}/archive"
cluster.kill(3)
for name in NAMES:
    cluster.cli("send", name, "unread", check=True)
backup = back_up(cluster)
cluster.kill(1, 2)
cluster.start(3)
time.sleep(4)
require(salvage(cluster, 1, 2).returncode == 0, "The salvage failed.")
if os.environ.get("CONTROL") != "1":
    cluster.cli("cluster", "split", 1, check=True)


def restored(*flags: str) -> int:
    copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
    words = ["--from", archive, "--backup", backup, "--as-copy", "--address", addr(9), "--data", copy.data(1)]
    copy.cli("restore", *words, *flags, check=True)
    copy.found()
    count = len(copy.cli("channel", "list", "--json", check=True).stdout.splitlines())
    copy.end()
    return count


back_up(cluster)
plain = restored()
erased = cluster.cli("cluster", "erase", "--archive", archive)
require(erased.returncode == 0 or backup in erased.stderr, f"The erasure failed: {erased.stderr}")
undeleted = restored("--undelete")
judge(
    plain == undeleted == len(NAMES),
    f"Of {len(NAMES)} channels that nobody deleted, a restore has {plain}. After an erase, one with --undelete has {undeleted}.",
)
