"""A shard has over 30 leaders between a backup of its folders and the next backup. A restore of the first has a deleted channel.

docs/operate/backups.md: "A restore leaves out each channel that a later backup in the archive shows to have been deleted". CONTROL=1 has three leaders.
"""

import os
import signal

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge

cluster = Cluster(1, shards=1)
cluster.cli("send", "gone", "a secret", check=True)
cluster.kill(1, sig=signal.SIGTERM)
first = back_up(cluster, cluster.data(1))
cluster.found()
for _ in range(2 if os.environ.get("CONTROL") else 34):
    cluster.cli("send", "other", "hello", check=True)
    cluster.kill(1)
    cluster.found()
cluster.cli("channel", "delete", "gone", "--force", check=True)
back_up(cluster)
restore(cluster, "--backup", first)
cluster.found()
is_back = '"gone"' in cluster.cli("channel", "list", "--json", check=True).stdout
judge(not is_back, f"The deleted channel is back: {is_back}.")
