"""A node is down during the cluster's first backup, and is then the survivor of a salvage. A user is erased.

docs/operate/backups.md: once a cluster has had an online backup, `cluster erase` is refused without --archive or --ignore-backups.
With CONTROL=1 the node goes down only after the backup.
"""

import os
import time

from cluster import Cluster
from operator_steps import back_up, restore, salvage
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"


def main() -> None:
    cluster = Cluster(3, shards=2)
    cluster.cli("send", "alice/chat", "SECRET", check=True)
    time.sleep(1)
    if not CONTROL:
        cluster.kill(1)
    back_up(cluster)
    time.sleep(1)
    cluster.kill(1, 2, 3)
    cluster.start(1)
    time.sleep(4)
    require(salvage(cluster, 2, 3).returncode == 0, "The salvage failed.")
    cluster.cli("channel", "purge", "alice/", "--force", check=True)
    erased = cluster.cli("cluster", "erase")
    say(erased.stdout, erased.stderr)
    if "has backups" in erased.stderr:
        judge(True, "The erase asked for the archive.")
    require(erased.returncode == 0, erased.stderr)
    restore(cluster)
    for node in cluster.ids:
        cluster.start(node)
    read = cluster.cli("read", "alice/chat", "--deadline", "30s").stdout
    judge("SECRET" not in read, f"The erase ended with 0 and asked for no archive. After a restore: {read}")


main()
