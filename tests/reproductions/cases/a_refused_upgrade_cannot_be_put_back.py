"""One node of three is restarted with the new build, which refuses its peers. The old build then refuses that node's folder.

OLDER_RUNNEL names the build of 4c8de10f. With CONTROL=1 the node is restarted with the old build both times. The promise (docs/operate,
"Restart or upgrade"): a node refuses a peer that it can't understand "and changes nothing; put the other binary back".
"""

import os
import signal
import time

import cluster as harness
from verdict import judge, require, say

require("OLDER_RUNNEL" in os.environ, "Set OLDER_RUNNEL.")
NEW, OLD = harness.BIN, os.environ["OLDER_RUNNEL"]
harness.BIN = OLD
cluster = harness.Cluster(3, shards=4)
cluster.cli("send", "order", "paid", check=True)
cluster.allow_exit(1, 1, "format")
for build in (OLD if os.environ.get("CONTROL") else NEW, OLD):
    cluster.kill(1, sig=signal.SIGTERM)
    harness.BIN = build
    cluster.start(1)
    time.sleep(5)
    say(cluster.log(1))
judge(
    not cluster.down() and cluster.comes_to_rest(),
    f"With the old build put back, these nodes are down: {cluster.down()}.",
)
