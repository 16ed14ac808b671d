"""A single node is grown as the manual says, with a vouch. Later it loses its network for a moment, just as it is removed.

docs/operate/erasure.md: a running node that is removed deletes its log and its index.
With CONTROL=1 it has been restarted since the vouch.
"""

import os
import signal
import time

from cluster import Cluster
from links import Links, both_ways, host
from searching import files_with
from verdict import judge, require, say


def main() -> None:
    links, cluster = Links(), Cluster(1, shards=4)
    cluster.allow_growth()
    for node in 2, 3, 4:
        cluster.start(node, join=True)
    time.sleep(5)
    require(cluster.comes_to_rest(), "The cluster did not grow.")
    if os.environ.get("CONTROL") == "1":
        cluster.kill(1, sig=signal.SIGTERM)
        cluster.founders = cluster.ids
        cluster.start(1, join=True)
        require(cluster.comes_to_rest(), "Node 1 did not return.")
    for number in range(16):
        cluster.cli("send", f"alice/{number}", "CANARY", check=True)
    cluster.cli("channel", "purge", "alice/", "--force", check=True)
    cluster.allow_exit(1, 5, "removed")
    mend = links.cut(both_ways([host(1)], [*map(host, cluster.ids)]))
    time.sleep(1)
    say(cluster.cli("node", "remove", 1, check=True).stdout)
    mend()
    end = time.time() + 40
    while 1 not in cluster.down():
        require(time.time() < end, "Node 1 did not stop.")
        time.sleep(0.2)
    say(cluster.log(1, 2))
    say(cluster.cli("cluster", "erase", check=True).stdout)
    files = files_with("CANARY", *map(cluster.disk, cluster.ids))
    judge(not files, f"After `node remove` and `cluster erase`, the deleted text is in {files or 'no file'}.")


main()
