"""A member with a new disk that a firewall has kept from serving must stop with status 5 when it is removed, and not join again."""

# It is cut off from the first two --join addresses, and removed after 5 s. CONTROL=1 waits 20 s.
import os
import time

from cluster import addr
from links import Links, both_ways, host
from operator_steps import empty, founded_by_init
from verdict import judge, require, say

NEW = os.environ.get("NEW")
links, cluster = Links(), founded_by_init(3 if NEW else 4, shards=3)
cluster.allow_exit(4, 5, "removed")
if not NEW:
    cluster.kill(4)
    if not os.environ.get("KEEP"):
        empty(cluster, 4)
mend = links.cut(both_ways([host(4)], [host(1), host(2)]))
cluster.start(4, join=True)
time.sleep(20 if os.environ.get("CONTROL") else 5)
cluster.show_status()
removal = cluster.cli("node", "remove", addr(4))
say(removal.stdout.strip(), removal.stderr.strip())
require(removal.returncode == 0, "The node was not removed.")
time.sleep(10)
if 4 in cluster.down():
    say("It has stopped. A supervisor starts it again.")
    mend()
    cluster.start(4)
    time.sleep(6)
cluster.show_status()
say(cluster.log(4, 4))
judge(
    4 in cluster.down(),
    "The removed node has stopped."
    if 4 in cluster.down()
    else "The removed node runs on, and is a member again.",
)
