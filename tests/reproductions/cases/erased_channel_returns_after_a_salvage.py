"""A user is deleted and erased with --archive some time after a salvage, and a restore of a backup from before the salvage brings them back.

The salvage loses nothing, and a backup between it and the deletion still has the channel. With CONTROL=1 there is no salvage.
The promise (docs/operate/backups.md): after `cluster erase --archive`, "not even --undelete brings back any channel that was deleted before".
"""

import os
import time

from operator_steps import back_up, empty, founded_by_init, restore, salvage
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL")
cluster = founded_by_init(3, shards=4)
cluster.cli("send", "alice/chat", "alice's secret", check=True)
cluster.cli("send", "carol/chat", "carol's note", check=True)
before = back_up(cluster)

cluster.kill(*cluster.ids)
for node in cluster.ids:
    if node != 1 and not CONTROL:
        empty(cluster, node)
    cluster.start(node)
time.sleep(4)
require(CONTROL or salvage(cluster).returncode == 0, "The salvage failed.")
require(cluster.comes_to_rest(), "The cluster did not come to rest.")
require("secret" in cluster.cli("read", "alice/chat").stdout, "The salvage has lost the channel.")
back_up(cluster)

cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli(
    "cluster", "erase", "--prefix", "alice/", "--archive", f"{cluster.root}/archive", "--timeout", "60s"
)
say(erased.returncode, erased.stderr.splitlines()[0], erased.stdout.strip())
if erased.returncode:
    require("salvage" in erased.stderr, f"The erasure failed: {erased.stderr}")
    judge(True, "The command says that it can't keep its promise.")

restore(cluster, "--as-copy", "--backup", before)
cluster.found()
require(
    "note" in cluster.cli("read", "carol/chat").stdout, "The restore lacks a channel that nobody has deleted."
)
found = cluster.cli("read", "alice/chat").stdout.strip()
judge(
    "secret" not in found,
    f"After a restore without --undelete, a read of the erased channel gives {found!r}.",
)
