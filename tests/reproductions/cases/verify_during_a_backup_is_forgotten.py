"""`verify` finds a damaged file while a backup runs. That backup and all later ones go on using the file, and a prune removes the last intact one.

With CONTROL=1 `verify` ends before the backup begins. The promises (docs/operate/backups.md): once `verify` has found damage, the next backup copies
everything afresh, and `list` calls each backup damaged that uses such a file.
"""

import glob
import os
import signal
import subprocess
import time

from cluster import BIN, Cluster
from operator_steps import back_up
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL")
cluster = Cluster(3, shards=24)
archive = f"{cluster.root}/archive"
cluster.cli("send", "order", "an order", check=True)
back_up(cluster)
(pack,) = glob.glob(f"{archive}/backups/{back_up(cluster, '--full')}/*.pack")
with open(pack, "r+b") as file:
    first = file.read(1)[0]
    file.seek(0)
    file.write(bytes([first ^ 1]))


def verify():
    require(cluster.cli("backup", "verify", archive).returncode == 1, "The damage was not found.")


for n in range(40):
    cluster.cli("send", f"chat{n}", "hello", check=True)
if CONTROL:
    verify()
# The pause stands for the time that a large backup takes.
running = subprocess.Popen([BIN, "backup", "--to", archive, "--streams", "1", "--servers", cluster.servers])
end = time.time() + 30
while not glob.glob(f"{archive}/backups/000003-*"):
    require(time.time() < end, "The backup did not begin.")
running.send_signal(signal.SIGSTOP)
if not CONTROL:
    require(not glob.glob(f"{archive}/backups/000003-*/manifest"), "The backup ended too soon.")
    verify()
running.send_signal(signal.SIGCONT)
running.wait()

back_up(cluster)
say(cluster.cli("backup", "list", archive).stdout)
say(cluster.cli("backup", "prune", archive, "--keep-last", "2", check=True).stdout)
restored = cluster.cli("restore", "--from", archive, "--as-copy", "--data", f"{cluster.root}/drill")
judge(
    restored.returncode == 0,
    f"A restore of a backup begun after `verify` found the damage ends with {restored.returncode}: {restored.stderr.splitlines()[-1]}",
)
