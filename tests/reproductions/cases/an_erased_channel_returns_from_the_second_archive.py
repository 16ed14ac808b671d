"""A cluster with two archives is restored from one. It erases a channel with both, and a restore from the second brings that back.

docs/operate/backups.md: name each archive, and then "not even `--undelete` brings back any channel that was deleted before".
With CONTROL=1 the last restore is from the first archive.
"""

import os

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, say

cluster = Cluster(3, shards=2)
cluster.cli("send", "alice/chat", "a-secret", check=True)
backups = {archive: back_up(cluster, archive=archive) for archive in ["offsite", "local"]}
restore(cluster, archive="local")
cluster.found()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli(
    "cluster", "erase", "--prefix", "alice/", *(f"--archive={cluster.root}/{it}" for it in backups)
)
say(erased.stderr)
archive = "local" if os.environ.get("CONTROL") == "1" else "offsite"
restore(cluster, "--backup", backups[archive], archive=archive)
cluster.found()
read = cluster.cli("read", "alice/chat", "--raw")
judge("NO_SUCH_CHANNEL" in read.stderr, f"A read of the erased channel gave: {read.stdout}{read.stderr}")
