"""A restored cluster lets `cluster erase` succeed without --archive, and the next restore brings the erased channel back.

With CONTROL=1 the cluster is not restored first, and the command is refused. The promise (docs/operate/backups.md): once a cluster has had an online
backup, `cluster erase` is refused without --archive or --ignore-backups.
"""

import os

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge

cluster = Cluster(3, shards=4)
cluster.cli("send", "alice/chat", "secret", check=True)
back_up(cluster)
if not os.environ.get("CONTROL"):
    restore(cluster)
    cluster.found()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli("cluster", "erase")
if erased.returncode:
    judge(True, f"The command is refused: {erased.stderr}")
restore(cluster)
cluster.found()
is_back = "secret" in cluster.cli("read", "alice/chat").stdout
judge(
    not is_back,
    f"`cluster erase` ended with 0: {erased.stdout} {erased.stderr} The message is back after the next restore: {is_back}.",
)
