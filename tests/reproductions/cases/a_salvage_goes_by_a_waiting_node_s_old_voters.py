"""The power fails during a drain, and two nodes are lost. The salvage passes over a shard that has no majority left, which then stays stopped.

docs/operate/disasters.md: survivors "may be `waiting`", and the salvage "ends when every shard has a leader".
With CONTROL=1 the survivors keep running.
"""

import os
import time

from cluster import addr
from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

cluster = founded_by_init(4, shards=1)
require(sorted(cluster.status()["shards"][1]["nodes"]) == [1, 2, 3], "The shard is on other nodes.")
cluster.cli("send", "chat", "hello", check=True)
# This brings a checkpoint, so that none is due in the next seconds.
cluster.cli("cluster", "erase", check=True)
cluster.kill(2)
cluster.cli("node", "drain", addr(3), "--no-wait", check=True)
end = time.time() + 20
while "shard=1 change=Complete" not in cluster.log(1, 20):
    require(time.time() < end, "The voters were not exchanged.")
    time.sleep(0.02)
time.sleep(0.3)
restarted = [] if os.environ.get("CONTROL") == "1" else [1, 3]
cluster.kill(4, *restarted)
for node in restarted:
    cluster.start(node)
time.sleep(5)
result = salvage(cluster, 2, 4)
say(result.stdout, result.stderr)
read = cluster.cli("read", "chat", "--raw")
cluster.show_status()
judge(
    not result.returncode and read.stdout == "hello\n",
    f"The salvage ended with {result.returncode}. A read gave: {read.stdout}{read.stderr}",
)
