"""An operator whose token has `admin` on one topic runs `cluster salvage --lost 3` while nodes 1 and 2 are up.

docs/operate/security.md promises FORBIDDEN for that. It must not call a living node silent, and advise giving it up.
With CONTROL=1 the token has `admin` on all of `*`.
"""

import os

from verdict import judge
from wire import secure_cluster, token

cluster = secure_cluster(disk_mib=900, shards=2)
cluster.kill(3)
is_weak = not os.environ.get("CONTROL")
cluster.access["RUNNEL_TOKEN"] = token("ops", "admin", "chat" if is_weak else "*", prefix="")
result = cluster.cli("cluster", "salvage", "--lost", 3)
judge(
    "does not answer" not in result.stderr and ("FORBIDDEN" in result.stderr) == is_weak,
    f"It said: {result.stderr}",
)
