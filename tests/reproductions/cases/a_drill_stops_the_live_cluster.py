"""A drill on the machine of one stopped node, without --as-copy, stops the healthy cluster for good. Nothing asks or warns first.

The other two nodes serve, and have messages that the backup lacks. They end with status 5 and refuse to start again, and new clients get the
backup's older data. With CONTROL=1 the drill has --as-copy. The promise (docs/guarantees.md): one node's absence stops no shard and loses nothing.
docs/operate/disasters.md has this as a caveat.
"""

import os
import signal
import subprocess
import time

from cluster import BIN, Cluster, addr
from operator_steps import back_up
from verdict import judge, say

cluster = Cluster(3, shards=4)
cluster.cli("send", "order", "placed", check=True)
back_up(cluster)
cluster.cli("send", "order", "paid", check=True)
cluster.kill(3, sig=signal.SIGTERM)
for node in (1, 2):
    cluster.allow_exit(node, 5)

drill, flags = f"{cluster.root}/drill", ["--as-copy"] if os.environ.get("CONTROL") else []
restored = cluster.cli(
    "restore", "--from", f"{cluster.root}/archive", "--data", drill, "--address", addr(3), *flags
)
say(restored.stdout, restored.stderr)
if restored.returncode:
    judge(True, "The restore is refused while the cluster serves.")
subprocess.Popen([BIN, "serve", "--data", drill, "--listen", addr(3)], stderr=subprocess.DEVNULL)
time.sleep(8)
stopped = [node for node in cluster.down() if node != 3]
if stopped:
    say(cluster.log(stopped[0]), "\nA client reads:", cluster.cli("read", "order").stdout)
judge(not stopped, f"The drill has stopped these live nodes: {stopped}.")
