"""Four of seven founders are replaced, one after another, in a cluster that was founded with seven shards.

docs/operate/splits.md lets idle shards split only once "the cluster has grown beyond six nodes and beyond twice its founders".
This one never has more than eight nodes, and a split can't be undone. `CONTROL=1` replaces only two.
"""

import os
import re
import time

from cluster import addr
from operator_steps import founded_by_init
from verdict import judge, require, say

cluster = founded_by_init(7, shards=7)
for old in range(1, 3 if os.environ.get("CONTROL") else 5):
    cluster.start(old + 7, join=True)
    end = time.time() + 20
    while not re.search(rf"(?m)^ *{old + 7} .*{addr(old + 7)}", cluster.cli("cluster", "status").stdout):
        require(time.time() < end, "A new node did not join.")
        time.sleep(0.1)
    cluster.allow_exit(old, 0)
    cluster.cli("node", "remove", old, check=True)
    cluster.kill(old)
    cluster.ids.remove(old)
    say(f"Replaced node {old}.")
time.sleep(12)
logs = "".join(open(f"{cluster.root}/log{node}").read() for node in cluster.processes)
children = set(re.findall(r"splitting shard=\d+ child=(\d+)", logs))
cluster.show_status()
judge(
    not children,
    f"The cluster has seven nodes as at its founding, and its 7 empty shards have split {len(children)} times.",
)
