"""A shard has over 30 leaders between a backup of its folders and the next backup. A restore of the first has an erased channel.

docs/operate/backups.md: a restore leaves out what an erasure has named. CONTROL=1 has three leaders.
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
cluster.cli("cluster", "erase", "--channel", "gone", "--archive", f"{cluster.root}/archive", check=True)
restore(cluster, "--backup", first)
cluster.found()
is_back = '"gone"' in cluster.cli("channel", "list", "--json", check=True).stdout
judge(not is_back, f"The deleted channel is back: {is_back}.")
