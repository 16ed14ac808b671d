"""Once an earlier copy of the folders has been backed up, a restore of any backup from before an erasure brings the erased channel back.

docs/operate/backups.md says that copies which were taken earlier can be backed up. That backup counts as the newest, and so replaces the record of the
erasure. With CONTROL=1 the copies are not backed up. The promise (docs/operate/backups.md): after `cluster erase --archive`, no restore brings back a
channel that was deleted before.
"""

import os
import shutil
import signal

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require, say

cluster = Cluster(3, shards=4)
archive = f"{cluster.root}/archive"
cluster.cli("send", "alice/chat", "secret", check=True)
first = back_up(cluster)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
copies = [shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}") for node in cluster.ids]
cluster.found()

cluster.cli("channel", "purge", "alice/", "--force", check=True)
say(cluster.cli("cluster", "erase", "--prefix", "alice/", "--archive", archive, check=True).stderr)
if not os.environ.get("CONTROL"):
    taken = cluster.cli("backup", "--unerase", "--to", archive, *copies)
    require(taken.returncode == 0 or "an older state" in taken.stderr, f"The backup failed: {taken.stderr}")
say(cluster.cli("backup", "list", archive).stdout)

restore(cluster, "--backup", first)
cluster.found()
is_back = "secret" in cluster.cli("read", "alice/chat").stdout
judge(
    not is_back, f"The erased message is {'back' if is_back else 'gone'} after a restore of the first backup."
)
