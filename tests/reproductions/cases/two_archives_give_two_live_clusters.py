"""A cluster is restored from one archive, and then from another, which knows nothing of the first restore.

A machine that misses the second restore must stop, keep its data, and not mislead the restored nodes.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, restore
from verdict import judge

cluster = Cluster(3, shards=1)
for archive in ("local", "offsite"):
    back_up(cluster, archive=archive)
restore(cluster, archive="local")
cluster.found()
cluster.cli("send", "chat", "undone", check=True)

cluster.allow_exit(3, 5, "has been superseded")
restore(cluster, archive="offsite", without=[3])
for node in (1, 2):
    cluster.start(node)
for node in (1, 2):
    cluster.vouch(node)
cluster.cli("send", "chat", "new", "--servers", addr(1), check=True)
read = cluster.cli("read", "chat", "--raw", "--servers", addr(1), check=True)
end = time.time() + 60
while 3 not in cluster.down() and time.time() < end:
    time.sleep(0.2)
has_stopped = 3 in cluster.down() and os.path.exists(f"{cluster.data(3)}/index")
judge(
    has_stopped and read.stdout == "new\n",
    f"The machine has stopped with its data: {has_stopped}. The restored nodes have {read.stdout!r}.",
)
