"""The oldest of three manifests by a6452b6b can't be read. After the upgrade, no backup can be taken, and none listed.

docs/operate/backups.md on `unreadable`: "Later backups work." OLD_RUNNEL is that build.
With CONTROL=1 this build has taken one backup before the manifest becomes unreadable.
"""

import os
import signal
import subprocess

import cluster as harness
from cluster import Cluster
from operator_steps import back_up
from verdict import judge, require, say

NEW, OLD = harness.BIN, os.environ.get("OLD_RUNNEL")
require(OLD, "Set OLD_RUNNEL to the build of a6452b6b.")
harness.BIN = OLD
cluster = Cluster(1, shards=1)
archive = f"{cluster.root}/archive"
for number in range(3):
    cluster.cli("send", f"chat-{number}", "text", check=True)
    back_up(cluster)
cluster.kill(1, sig=signal.SIGTERM)
harness.BIN = NEW
cluster.found()
if os.environ.get("CONTROL"):
    back_up(cluster)
os.chmod(f"{archive}/backups/{min(os.listdir(f'{archive}/backups'))}/manifest", 0)


def as_user(*words: str) -> int:
    """Runs a command without root's right to read every file."""
    plain = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    env = os.environ | {"RUNNEL_SERVERS": cluster.servers}
    result = subprocess.run([*plain, NEW, *words], capture_output=True, text=True, check=False, env=env)
    say(*words[:2], "ends with", result.returncode, result.stdout.strip(), result.stderr.strip())
    return result.returncode


statuses = {
    "backup": as_user("backup", "--to", archive),
    "--full": as_user("backup", "--full", "--to", archive),
    "list": as_user("backup", "list", archive),
    "erase": as_user("cluster", "erase", "--prefix", "alice/", "--archive", archive),
    "restore": as_user("restore", "--as-copy", "--data", "restored", "--from", archive),
    "prune": as_user("backup", "prune", archive, "--keep-last", "1"),
}
judge(not statuses["backup"], f"The commands end with {statuses}.")
