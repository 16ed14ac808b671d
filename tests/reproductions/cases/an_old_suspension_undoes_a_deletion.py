"""A channel is suspended before Monday's backup, and is the same in Tuesday's. Monday's is restored, and the channel is deleted. A plain restore of Tuesday's brings it back.

docs/operate/backups.md: "A restore leaves out each channel that a later backup in the archive shows to have been deleted". With CONTROL=1 it is not suspended.
"""

import os
import time

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge

cluster = Cluster(3, shards=1)
cluster.cli("send", "chat", "a secret", check=True)
if os.environ.get("CONTROL") != "1":
    cluster.cli("channel", "suspend", "chat", "--for", os.environ.get("FOR", "1d"), check=True)
time.sleep(4)
monday = back_up(cluster)
cluster.cli("send", "other", "hello", check=True)
cluster.cli("channel", "delete", "other", "--force", check=True)
tuesday = back_up(cluster)
restore(cluster, "--backup", monday)
cluster.found()
cluster.cli("channel", "delete", "chat", "--force", check=True)
erased = cluster.cli("cluster", "erase", "--archive", f"{cluster.root}/archive")
restore(cluster, "--backup", tuesday)
cluster.found()
is_back = '"chat"' in cluster.cli("channel", "list", "--json", check=True).stdout
judge(not is_back, f"`erase` ends with {erased.returncode}. The deleted channel is back: {is_back}.")
