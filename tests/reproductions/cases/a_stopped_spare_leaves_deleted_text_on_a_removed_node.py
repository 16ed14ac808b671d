"""A drained node is switched off. Another restarts, and later loses its network for 3 s as it is removed. It keeps deleted text.

G14, and docs/operate/erasure.md: "A running node that is removed deletes its log and its index". CONTROL=1 leaves the drained node running.
"""

import os
import threading
import time

from cluster import sh
from links import Links, both_ways, host
from operator_steps import founded_by_init
from searching import files_with
from verdict import judge, require, say

links, cluster = Links(), founded_by_init(5, shards=4)
cluster.cli("node", "drain", 5, check=True)
require(cluster.comes_to_rest(), "The drain did not end.")
if not os.environ.get("CONTROL"):
    cluster.kill(5)
cluster.kill(1)
cluster.start(1)
require(
    not cluster.cli("send", "probe", "x", "--servers", cluster.advertise(1), "--deadline", "40s").returncode,
    "Node 1 does not serve.",
)
time.sleep(15)
for number in range(16):
    cluster.cli("send", f"alice/{number}", "CANARY", check=True)
cluster.cli("channel", "purge", "alice/", "--force", check=True)
require(sh(f"grep -ralF CANARY {cluster.data(1)}", check=False), "Node 1 has never had the text.")
cluster.allow_exit(1, 5, "removed")
threading.Timer(3, links.cut(both_ways([host(1)], [*map(host, cluster.ids)]))).start()
removal = cluster.cli("node", "remove", 1, check=True)
say(removal.stderr, removal.stdout)
end = time.time() + 30
while 1 not in cluster.down():
    require(time.time() < end, "Node 1 did not stop.")
    time.sleep(0.2)
say(cluster.log(1, 2))
cluster.allow_exit(5, 5, "removed")
cluster.cli("node", "remove", 5, check=True)
say(cluster.cli("cluster", "erase", check=True).stdout)
cluster.show_status()
files = files_with("CANARY", *map(cluster.disk, cluster.ids))
judge(not files, f"After `node remove` and `cluster erase`, the deleted text is in {files or 'no file'}.")
