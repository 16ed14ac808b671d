"""A restored cluster has forgotten `--erase-within`, so what is deleted in it stays in the nodes' files for the default 24 hours.

With CONTROL=1 the nodes are only restarted. The promise (docs/operate/erasure.md): what was deleted leaves every node's files within `erase_within`.
"""

import os
import re
import signal
import time

from cluster import Cluster
from operator_steps import back_up, restore
from searching import files_with
from verdict import judge, require

cluster = Cluster(3, shards=4)
cluster.cli("cluster", "set", "--erase-within", "10s", check=True)
cluster.cli("send", "alice/chat", "a-secret-of-alice", check=True)
back_up(cluster)
cluster.kill(*cluster.ids, sig=signal.SIGTERM) if os.environ.get("CONTROL") else restore(cluster)
cluster.found()


def files():
    return files_with("a-secret-of-alice", *map(cluster.disk, cluster.ids))


require(files(), "The search does not find a stored message.")
cluster.cli("channel", "purge", "alice/", "--force", check=True)
began = time.time()
while (left := files()) and time.time() < began + 35:
    time.sleep(2)
setting = re.findall(r'"erase_within\w*": ?\w+', cluster.cli("cluster", "status", "--json").stdout)
judge(
    not left,
    f"{time.time() - began:.0f} s after the deletion, {len(left)} files have the message. The operator set 10 s, and status has {setting}.",
)
