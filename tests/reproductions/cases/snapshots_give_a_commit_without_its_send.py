"""A backup of snapshots of all nodes has a commit and lacks the send before it. It ends with 0, is complete, and warns of nothing.

A worker passes each job on to another channel, and commits it only then. The restore has jobs that are committed and were never passed on. With
CONTROL=1 the snapshots are of one moment. The promise (docs/operate/backups.md): a backup "never has a commit without the send before it". The same page
has this as a caveat.
"""

import json
import os

from cluster import Cluster
from operator_steps import restore, snapshot
from verdict import judge, say

cluster = Cluster(5, shards=10)
names = [f"job{n}" for n in range(40)]
for name in names:
    cluster.cli("send", name, "work", check=True)
early = [] if os.environ.get("CONTROL") else cluster.ids[:4]
copies = [snapshot(cluster, node, f"snapshot{node}") for node in early]
for name in names:
    cluster.cli("send", f"done/{name}", "result", check=True)
    cluster.cli("consume", name, "-n", 1, check=True)
copies += [snapshot(cluster, node, f"snapshot{node}") for node in cluster.ids if node not in early]

taken = cluster.cli("backup", "--to", f"{cluster.root}/archive", *copies)
say(taken.stdout, taken.stderr)
if taken.returncode or "warning" in taken.stderr:
    judge(True, "The backup says that it is not of one moment.")
restore(cluster)
cluster.found()


def is_committed(name):
    return (
        json.loads(cluster.cli("channel", "inspect", name, "--json", check=True).stdout)["groups"][0][
            "unread"
        ]
        == 0
    )


lost = [
    name
    for name in names
    if is_committed(name) and "result" not in cluster.cli("read", f"done/{name}").stdout
]
judge(
    not lost,
    f"The backup warned of nothing. {len(lost)} of {len(names)} jobs are committed in the restore, and have no result.",
)
