"""All nodes get SIGTERM, their folders are backed up, and they start again. Channels that are deleted afterwards return with a restore of that backup.

docs/operate/backups.md: "A restore leaves out each channel that a later backup in the archive shows to have been deleted".
It depends on a race in each shard's stop, so there are many shards. CONTROL=1 takes the first backup online, just before the stop.
"""

import os
import signal

from cluster import Cluster, addr
from operator_steps import back_up
from verdict import judge, say

CHANNELS = 96
cluster = Cluster(3, shards=64)
archive = f"{cluster.root}/archive"
for number in range(CHANNELS):
    cluster.cli("send", f"gone/{number}", "a secret", check=True)
first = back_up(cluster) if os.environ.get("CONTROL") else None
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
first = first or back_up(cluster, *map(cluster.data, cluster.ids))
cluster.found()
cluster.cli("channel", "purge", "gone/", "--force", check=True)
back_up(cluster)
erased = cluster.cli("cluster", "erase", "--archive", archive)
say(erased.stderr, erased.stdout)
cluster.kill(*cluster.ids)
copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
as_copy = ["--as-copy"] * ("--as-copy" in copy.cli("restore", "--help").stdout)
copy.cli(
    "restore",
    "--from",
    archive,
    "--backup",
    first,
    *as_copy,
    "--address",
    addr(9),
    "--data",
    copy.data(1),
    check=True,
)
copy.found()
back = copy.cli("channel", "list", "--json", check=True).stdout.count('"gone/')
judge(
    not back, f"`erase` ends with {erased.returncode}. Of {CHANNELS} deleted channels, a restore has {back}."
)
