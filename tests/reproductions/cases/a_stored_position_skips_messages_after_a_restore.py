"""After a restore, a `read` from a position that an application has stored skips new messages, with no error.

With CONTROL=1 the position is of a message that the backup has. The promise (docs/guarantees.md, 15): a restore is never mistaken for the past,
and "never silently skips messages". That row has this as a caveat.
"""

import os

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require

cluster = Cluster(3, shards=4)
kept = cluster.cli("send", "chat", "kept", check=True).stdout.strip()
back_up(cluster)
lost = [cluster.cli("send", "chat", f"lost{n}", check=True).stdout.strip() for n in range(3)]
restore(cluster)
cluster.found()
new = [f"new{n}" for n in range(5)]
for body in new:
    cluster.cli("send", "chat", body, check=True)
result = cluster.cli("read", "chat", "--from", kept if os.environ.get("CONTROL") else lost[-1])
require(result.returncode in (0, 3), f"The read failed: {result.stderr}")
skipped = [body for body in new if body not in result.stdout]
judge(
    result.returncode == 3 or not skipped,
    f"The read ends with {result.returncode}, and skips {skipped}. {result.stderr}",
)
