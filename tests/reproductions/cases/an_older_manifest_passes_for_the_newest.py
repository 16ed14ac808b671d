"""In an encrypted archive, one backup's manifest is copied over a later one's. `verify` calls that backup intact, and a restore gives the older data.

That needs no key. It also undoes an erasure, since the later backup was its record. With CONTROL=1 no file is changed.
The promise (docs/operate/backups.md): without the key, "no change to a file goes unnoticed".
"""

import os
import shutil

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require, say

cluster = Cluster(3, shards=4)
archive = f"{cluster.root}/archive"
with open(f"{cluster.root}/key", "w") as key:
    key.write(os.urandom(32).hex())
cluster.access["RUNNEL_BACKUP_KEY_FILE"] = key.name

cluster.cli("send", "alice/chat", "secret", check=True)
first = back_up(cluster)
cluster.cli("send", "order", "paid", check=True)
cluster.cli("channel", "purge", "alice/", "--force", check=True)
cluster.cli("cluster", "erase", "--prefix", "alice/", "--archive", archive, check=True)
last = max(os.listdir(f"{archive}/backups"))
require(last != first, "The erasure took no backup.")
if not os.environ.get("CONTROL"):
    shutil.copyfile(f"{archive}/backups/{first}/manifest", f"{archive}/backups/{last}/manifest")

verified = cluster.cli("backup", "verify", archive, "--backup", last)
say(verified.stdout, verified.stderr)
if verified.returncode:
    judge(True, "`verify` notices the change.")
restore(cluster, "--backup", last)
for node in cluster.ids:
    cluster.start(node)
require(cluster.comes_to_rest(), "The restored cluster did not start.")
has_order, has_alice = (
    "paid" in cluster.cli("read", "order").stdout,
    "secret" in cluster.cli("read", "alice/chat").stdout,
)
judge(
    has_order and not has_alice,
    f"`verify` ends with 0. The restore of {last} has the order: {has_order}. It has the erased message: {has_alice}.",
)
