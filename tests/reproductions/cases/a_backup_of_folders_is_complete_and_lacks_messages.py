"""A backup of two of three nodes' folders lacks acknowledged messages, ends with 0, is listed as complete, and passes `verify`.

Node 3 is down while messages are sent. Node 1's disk is then lost, and one bit changes in node 2's index. The backup leaves all of node 2 out with a
warning. A prune then removes the earlier online backup, which had every message, and the restore asks for no --accept-data-loss.
With CONTROL=1 no bit changes. The promises (docs/operate/backups.md): given two of each shard's three folders, a backup has everything that was
acknowledged. It "is whole, or says that it is not", and `complete` means "with every shard and message".
"""

import glob
import json
import os
import time

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require, say

cluster = Cluster(3, shards=6)
archive, names = f"{cluster.root}/archive", [f"order{n}" for n in range(30)]
cluster.cli("send", "early", "hello", check=True)
time.sleep(12)
cluster.kill(3)
for name in names:
    cluster.cli("send", name, "paid", "--deadline", "30s", check=True)
back_up(cluster)
cluster.kill(1, 2)

if not os.environ.get("CONTROL"):
    tables = glob.glob(f"{cluster.data(2)}/index/**/tables/*", recursive=True)
    require(tables, "The index has no table.")
    with open(max(tables, key=os.path.getmtime), "r+b") as file:
        file.seek(40)
        byte = file.read(1)[0]
        file.seek(40)
        file.write(bytes([byte ^ 1]))

taken = cluster.cli("backup", "--to", archive, cluster.data(2), cluster.data(3), "--json")
say(f"The backup ends with {taken.returncode}:", taken.stdout, taken.stderr)
verified = cluster.cli("backup", "verify", archive)
say(f"`verify` ends with {verified.returncode}:", verified.stdout)
say(
    cluster.cli("backup", "prune", archive, "--keep-last", "1", check=True).stdout,
    cluster.cli("backup", "list", archive).stdout,
)
if taken.returncode or json.loads(taken.stdout)["state"] != "complete":
    judge(True, "The backup says that it is not whole.")
restore(cluster)
for node in cluster.ids:
    cluster.start(node)
require(cluster.comes_to_rest(), "The restored cluster did not start.")
lost = [name for name in names if "paid" not in cluster.cli("read", name).stdout]
judge(
    not lost,
    f"The archive's only backup ended with 0 and is complete. Its restore lacks {len(lost)} of {len(names)} acknowledged messages.",
)
