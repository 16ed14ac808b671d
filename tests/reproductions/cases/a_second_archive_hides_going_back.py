"""A cluster is backed up online to two archives, and its folders are put back. The second archive takes the lost channels for deleted ones.

The backup to the first archive renews the date by which the second would tell. The run after going back has only short-lived channels.
docs/operate/backups.md: a channel can be lost "with folders that were put back. No restore leaves such a channel out". With CONTROL=1 there is one archive.
With OLD_RUNNEL there is one archive too, and that build (a6452b6b) runs until the folders are put back.
"""

import os
import shutil
import signal

import cluster as harness
from cluster import Cluster, addr
from operator_steps import back_up, put_back
from verdict import judge

NEW, OLD = harness.BIN, os.environ.get("OLD_RUNNEL")
ARCHIVES = ["offsite"] if os.environ.get("CONTROL") == "1" or OLD else ["local", "offsite"]
harness.BIN = OLD or NEW
cluster = Cluster(3, shards=2)
archive = f"{cluster.root}/offsite"
cluster.cli("send", "old", "hello", check=True)
cluster.kill(*cluster.ids, sig=signal.SIGKILL)
copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}") for node in cluster.ids}
cluster.found()
for number in range(8):
    cluster.cli("send", f"lost{number}", "unread", check=True)
backup = [back_up(cluster, archive=name) for name in ARCHIVES][-1]
cluster.kill(*cluster.ids)
for node, folder in copies.items():
    put_back(cluster, node, folder)
harness.BIN = NEW
cluster.found()
for number in range(40):
    cluster.cli("send", f"job{number}", "short-lived", check=True)
cluster.cli("channel", "purge", "job", "--force", check=True)
for name in ARCHIVES:
    back_up(cluster, archive=name)


def restored(*flags: str) -> int:
    copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
    words = ["--from", archive, "--backup", backup, "--as-copy", "--address", addr(9), "--data", copy.data(1)]
    copy.cli("restore", *words, *flags, check=True)
    copy.found()
    listed = copy.cli("channel", "list", "--json", check=True).stdout.splitlines()
    copy.end()
    return sum('"lost' in line for line in listed)


plain = restored()
erased = cluster.cli(
    "cluster", "erase", *(word for name in ARCHIVES for word in ("--archive", f"{cluster.root}/{name}"))
)
undeleted = restored("--undelete")
judge(
    plain == undeleted == 8,
    f"Of 8 channels that nobody deleted, a restore has {plain}. `erase` ends with {erased.returncode}, and --undelete then has {undeleted}.",
)
