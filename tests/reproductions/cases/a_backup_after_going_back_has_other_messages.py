"""An upgrade is undone as docs/internals/versions.md advises, and done again later. Every later backup is complete, and has wrong messages.

The stopped folders are copied, the new build runs and is backed up, and the operator goes back to the copies. After the second upgrade, a backup
takes over the first one's messages, which lie at the same positions. So a restore gives messages that the cluster does not have, in place of
acknowledged ones. OLDER_RUNNEL names the build of 4c8de10f. Without it, one build does it all. With CONTROL=1 the last backup has --full.
The promise (docs/operate/backups.md): a backup has every call that was acknowledged before the command began.
"""

import json
import os
import shutil
import signal

import cluster as harness
from operator_steps import back_up, put_back, restore
from verdict import judge, say

NEW, OLD = harness.BIN, os.environ.get("OLDER_RUNNEL", harness.BIN)
NAMES = [f"account{n}" for n in range(12)]


def start(build):
    harness.BIN = build
    cluster.found()


def send(text, count):
    for name in NAMES * count:
        cluster.cli("send", name, text, check=True)


def read():
    return {
        name: [
            json.loads(line)["body"]
            for line in cluster.cli("read", name, "--json", check=True).stdout.splitlines()
        ]
        for name in NAMES
    }


cluster = harness.Cluster(3, shards=4, start=False)
start(OLD)
send("before", 1)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
copies = {node: shutil.copytree(cluster.data(node), f"{cluster.root}/copy{node}") for node in cluster.ids}

say("The first upgrade.")
start(NEW)
send("undone", 2)
back_up(cluster)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)

say("The operator goes back.")
for node, copy in copies.items():
    put_back(cluster, node, copy)
start(OLD)
send("acknowledged", 12)
cluster.kill(*cluster.ids, sig=signal.SIGTERM)

say("The second upgrade.")
start(NEW)
live = read()
back_up(cluster, *["--full"] * bool(os.environ.get("CONTROL")))
say(cluster.cli("backup", "verify", f"{cluster.root}/archive", check=True).stdout)
restore(cluster)
start(NEW)
restored = read()
wrong = [name for name in NAMES if restored[name] != live[name]]
for name in wrong[:1]:
    say(f"{name} had {live[name][:4]}, and is restored with {restored[name][:4]}")
judge(
    not wrong,
    f"After a complete backup that passes `verify`, {len(wrong)} of {len(NAMES)} channels are restored with other messages.",
)
