"""A writer that is quiet for ten minutes after a failover fails at its next message, although nothing was restored or salvaged.

`tail -f log | runnel send --lines` is such a writer. A client that has nothing to say does not open a shard at its new leader, so the
shard forgets it. The promise (K9, and the manual of 38686322): a writer goes on through failovers. This takes 11 minutes, so set LIMIT=800.
With CONTROL=1 no node is restarted.
"""

import os
import subprocess
import time

from cluster import BIN, Cluster
from verdict import judge, require

cluster = Cluster(3, shards=3)
sender = subprocess.Popen(
    [BIN, "send", "log", "--lines", "--servers", cluster.servers],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
    text=True,
)
sender.stdin.write("before\n")
sender.stdin.flush()
time.sleep(3)
require(cluster.cli("read", "log", "--raw").stdout == "before\n", "The first line was not stored.")
for node in [] if os.environ.get("CONTROL") else cluster.ids:
    cluster.kill(node)
    cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not come to rest.")
time.sleep(640)
_, errors = sender.communicate("after\n", timeout=60)
stored = cluster.cli("read", "log", "--raw").stdout.split()
judge(
    stored == ["before", "after"], f"Stored: {stored}. The command ended with {sender.returncode}. {errors}"
)
