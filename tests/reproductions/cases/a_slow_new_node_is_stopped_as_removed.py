"""A new node with a slow clock starts at the address of one that was removed before. A member has missed the removal.

`runnel node remove --help`: "a new node may join at its address". The first address of its --join does not answer.
CONTROL=1 gives it a right clock.
"""

import os
import time

from cluster import Knob, addr, shim
from links import Links, both_ways, host
from operator_steps import empty, founded_by_init
from verdict import judge, require, say

SILENT = 9
clock, links = Knob(), Links()
cluster = founded_by_init(4, shards=1, env=lambda node: shim(SHIM_CLOCK=clock) if node == 4 else {})
cluster.allow_exit(4, 5, "removed")
cluster.cli("node", "drain", addr(4), check=True)
cluster.kill(4)
empty(cluster, 4)
links.cut(both_ways([host(3)], [host(1), host(2)]) | both_ways([host(4)], [host(SILENT)]))
time.sleep(3)
cluster.ids = [1, 2]
require(cluster.cli("node", "remove", addr(4)).returncode == 0, "The node was not removed.")
time.sleep(3)
clock.set(0 if os.environ.get("CONTROL") else -60)
cluster.founders = [SILENT, 1, 2, 3]
cluster.start(4, join=True)
time.sleep(1.5)
cluster.kill(3)
time.sleep(12)
say(cluster.log(4, 2))
judge(4 not in cluster.down(), f"The new node {'has stopped' if 4 in cluster.down() else 'runs'}.")
