"""A cluster is salvaged from node 1 and grows again. Later node 1, which has run all the time, is removed in the ordinary way.

docs/operate/erasure.md: "A running node that is removed deletes its log and its index as it stops." So after a purge and an erase, no
folder may have the purged text.
"""

# CONTROL=1 restarts node 1 once between the salvage and its removal.
import os
import signal
import time

from cluster import addr
from operator_steps import founded_by_init, salvage
from searching import files_with
from verdict import judge, require, say

CONTROL, SECRET = os.environ.get("CONTROL") == "1", "CANARY my diagnosis"
cluster = founded_by_init(3, shards=3)
run = lambda *words: cluster.cli(*words, check=True)
files_with_secret = lambda: files_with(SECRET, *map(cluster.disk, cluster.ids))
cluster.allow_exit(1, 5, "removed")
cluster.kill(2, 3)
time.sleep(5)
done = salvage(cluster, 2, 3)
require(not done.returncode, f"The salvage failed: {done.stderr}")
for node in (4, 5, 6):
    cluster.start(node, join=True)
    time.sleep(2)
require(cluster.comes_to_rest(), "The cluster did not grow.")
if CONTROL:
    cluster.kill(1, sig=signal.SIGTERM)
    cluster.start(1)
    time.sleep(2)
    require(cluster.comes_to_rest(), "Node 1 did not return.")
for number in range(12):
    run("send", f"alice/{number}", SECRET)
time.sleep(1)
require(files_with(SECRET, cluster.data(1)), "Node 1 has never had the text.")
run("channel", "purge", "alice/", "--force")
run("node", "remove", addr(1))
cluster.processes[1].wait(30)
say(run("cluster", "erase", "--ignore-backups").stdout.strip(), cluster.log(1))
files = files_with_secret()
judge(not files, f"After `cluster erase`, the purged text is in {files or 'no file'}.")
