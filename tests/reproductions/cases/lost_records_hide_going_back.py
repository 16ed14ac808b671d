"""Folders are put back, and the undone run's last backup has lost its records. A restore of the intact one before it then leaves out the lost channels.

docs/operate/backups.md: a channel can be lost "with folders that were put back. No restore leaves such a channel out". With CONTROL=1 the archive is unharmed.
With HARM=unreadable there is one backup of the undone run, whose records can't be read during the next backup only, which has --full.
"""

import glob
import os
import shutil
import signal
import subprocess

from cluster import BIN, Cluster, addr
from operator_steps import back_up, put_back
from verdict import judge, require

HARM = None if os.environ.get("CONTROL") == "1" else os.environ.get("HARM", "lost")
cluster = Cluster(3, shards=2)
archive = f"{cluster.root}/archive"
cluster.cli("send", "old", "hello", check=True)
cluster.kill(*cluster.ids)
copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}") for node in cluster.ids}
cluster.found()
for number in range(8):
    cluster.cli("send", f"lost{number}", "unread", check=True)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
backups = [back_up(cluster, *map(cluster.data, cluster.ids)) for _ in range(1 if HARM == "unreadable" else 2)]
records = glob.glob(f"{archive}/backups/{backups[-1]}/*.records")
for file in records if HARM else []:
    os.remove(file) if HARM == "lost" else os.chmod(file, 0)
for node, folder in copies.items():
    put_back(cluster, node, folder)
cluster.found()
for number in range(60):
    cluster.cli("send", f"job{number}", "short-lived", check=True)
cluster.cli("channel", "purge", "job", "--force", check=True)
# Only this command lacks root's right to read every file.
as_user = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", BIN]
flags = ["--full"] * (HARM == "unreadable")
taken = subprocess.run(
    [*as_user, "backup", *flags, "--to", archive, "--servers", cluster.servers], check=False
)
require(HARM or not taken.returncode, "The backup failed.")


def restored(*flags: str) -> int:
    copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
    words = ["--from", archive, "--backup", backups[0], "--as-copy", "--address", addr(9)]
    copy.cli("restore", *words, "--data", copy.data(1), *flags, check=True)
    copy.found()
    listed = copy.cli("channel", "list", "--json", check=True).stdout.splitlines()
    copy.end()
    return sum('"lost' in line for line in listed)


# The damaged backup may have recorded deletions, so a restore of the one before is refused until its manifest has gone.
if HARM == "lost":
    tried = cluster.cli("restore", "--from", archive, "--backup", backups[0], "--as-copy", "--data", "tried")
    if not tried.returncode or "move that backup's manifest" not in tried.stderr:
        judge(False, f"A restore beside the lost records ends with {tried.returncode}: {tried.stderr}")
    os.remove(f"{archive}/backups/{backups[-1]}/manifest")
plain = restored()
erased = cluster.cli("cluster", "erase", "--archive", archive)
undeleted = restored("--undelete")
judge(
    plain == undeleted == 8,
    f"Of 8 channels that nobody deleted, a restore has {plain}. `erase` ends with {erased.returncode}, and --undelete then has {undeleted}.",
)
