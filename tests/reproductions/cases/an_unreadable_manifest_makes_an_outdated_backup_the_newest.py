"""An archive of a6452b6b ends with an erasure and an outdated backup. While the erasure's manifest can't be read, a plain restore takes the outdated one.

It ends with 0, lacks acknowledged messages and has an erased channel. A prune then deletes the only good backup.
docs/operate/backups.md says of outdated backups: "None is taken for the newest". OLD_RUNNEL is the build of a6452b6b. With CONTROL=1 the manifest is readable.
With DAMAGE=1 it is damaged instead.
"""

import json
import os
import shutil
import signal
import subprocess
import time

import cluster as harness
from cluster import Cluster, addr
from operator_steps import REPLACE, back_up, empty
from verdict import judge, require, say

NEW, OLD = harness.BIN, os.environ.get("OLD_RUNNEL")
require(OLD, "Set OLD_RUNNEL to the build of a6452b6b.")
harness.BIN = OLD
cluster = Cluster(1, shards=1)
archive = f"{cluster.root}/archive"
cluster.cli("send", "erased", "a secret", check=True)
back_up(cluster)
cluster.kill(1, sig=signal.SIGTERM)
copy = shutil.copytree(cluster.data(1), f"{cluster.root}/copy")
time.sleep(1)
cluster.found()
cluster.cli("send", "newer", "acknowledged", check=True)
cluster.cli("channel", "delete", "erased", "--force", check=True)
cluster.cli("cluster", "erase", "--archive", archive, check=True)
good = max(os.listdir(f"{archive}/backups"))
back_up(cluster, copy)
cluster.kill(1)
empty(cluster, 1)
harness.BIN = NEW


def as_user(*words: str) -> subprocess.CompletedProcess[str]:
    """Runs a command without root's right to read every file."""
    plain = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    result = subprocess.run([*plain, NEW, *words], capture_output=True, text=True, check=False)
    say(*words[:2], "ends with", result.returncode, result.stderr.strip())
    return result


manifest = f"{archive}/backups/{good}/manifest"
if os.environ.get("DAMAGE") == "1":
    os.truncate(manifest, 20)
elif os.environ.get("CONTROL") != "1":
    os.chmod(manifest, 0)
states = [json.loads(it)["state"] for it in as_user("backup", "list", "--json", archive).stdout.splitlines()]
names = None
if not as_user(
    "restore", *REPLACE, "--from", archive, "--address", addr(1), "--data", cluster.data(1)
).returncode:
    cluster.found()
    listed = cluster.cli("channel", "list", "--json", check=True).stdout
    names = [name for name in ("erased", "newer") if f'"{name}"' in listed]
as_user("backup", "prune", archive, "--keep-last", "1")
is_kept = os.path.exists(manifest)
judge(
    names in (None, ["newer"]) and is_kept,
    f"The list says {states}. A plain restore has {names}. A prune {'keeps' if is_kept else 'deletes'} the newest state.",
)
