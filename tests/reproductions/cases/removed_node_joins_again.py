"""A new node that a firewall has kept from serving must stop with status 5 when it is removed, and not join again."""
# With CUT=0 there is no firewall, which is the control.
import os, time

from cluster import Cluster, addr
from links import Links, both_ways, host
from verdict import judge, require, say

links, cluster = Links(), Cluster(3, shards=3)
cluster.allow_growth()
cluster.allow_exit(4, 5, "removed")
if os.environ.get("CUT") != "0":
    links.cut(both_ways([host(4)], [host(2), host(3)]))
cluster.start(4, join=True)
time.sleep(10)
cluster.show_status()
removal = cluster.cli("node", "remove", addr(4))
say(removal.stdout.strip(), removal.stderr.strip())
require(removal.returncode == 0, "The node was not removed.")
time.sleep(10)
cluster.show_status()
say(cluster.log(4, 4))
judge(4 in cluster.down(), "The removed node has stopped." if 4 in cluster.down() else "The removed node runs on, and is a member again.")
