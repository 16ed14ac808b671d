"""A running node loses its network for 3 s just as it is removed. It keeps deleted text, and no command says so.

G14: deleted bodies leave the data folders, and status names any node that can't erase. CONTROL=1 leaves the network alone.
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
for number in range(16):
    cluster.cli("send", f"alice/{number}", "CANARY", check=True)
cluster.cli("channel", "purge", "alice/", "--force", check=True)
require(sh(f"grep -ralF CANARY {cluster.data(5)}", check=False), "Node 5 has never had the text.")
cluster.allow_exit(5, 5, "removed")
if not os.environ.get("CONTROL"):
    threading.Timer(3, links.cut(both_ways([host(5)], [*map(host, cluster.ids)]))).start()
removal = cluster.cli("node", "remove", 5, check=True)
say(removal.stderr, removal.stdout)
end = time.time() + 30
while 5 not in cluster.down():
    require(time.time() < end, "Node 5 did not stop.")
    time.sleep(0.2)
say(cluster.log(5, 2))
say(cluster.cli("cluster", "erase", check=True).stdout)
cluster.show_status()
files = files_with("CANARY", *map(cluster.disk, cluster.ids))
judge(not files, f"After `node remove` and `cluster erase`, the deleted text is in {files or 'no file'}.")
