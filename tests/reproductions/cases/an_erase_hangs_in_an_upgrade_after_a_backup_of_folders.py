"""Folders are backed up before an upgrade. Halfway through it, `cluster erase --ignore-backups` never ends, and names a false cause.

The promises (guarantees 14 and 16): erasure works while nodes are upgraded or put back, and status names a node that can't erase.
The trigger: this build's backup of folders, and a node of 38686322 (EARLIER) that leads the control group. CONTROL=1 takes no backup.
"""

import os
import signal

import cluster as harness
from operator_steps import back_up, founded_by_init
from verdict import judge, require, say

new, old = harness.BIN, os.environ.get("EARLIER")
require(old, "Set EARLIER to the program of 38686322.")
harness.BIN = old
cluster = founded_by_init(3, shards=3)
cluster.cli("send", "alice/42", "my diagnosis", check=True)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
harness.BIN = new
if not os.environ.get("CONTROL"):
    back_up(cluster, *map(cluster.data, cluster.ids))
harness.BIN = old
cluster.found()

harness.BIN = new
cluster.kill(3, sig=signal.SIGTERM)
cluster.start(3)
require(cluster.comes_to_rest(), "The cluster did not come to rest.")
cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli("cluster", "erase", "--ignore-backups", "--timeout", "45s")
say(cluster.cli("cluster", "status").stdout)
judge(erased.returncode == 0, f"The erasure ended with {erased.returncode}: {erased.stderr[-200:]}")
