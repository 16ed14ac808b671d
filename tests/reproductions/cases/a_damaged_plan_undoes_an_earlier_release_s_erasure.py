"""a6452b6b restores a cluster, and then erases a channel with --archive. One bit changes in that restore's plan, and the new build restores the channel.

Backups of format 6 get their lineage from the plan each time. docs/operate/backups.md: "not even `--undelete` brings back any channel that was deleted before".
OLD_RUNNEL names the build of a6452b6b. With CONTROL=1 no bit changes. With SECOND=1 none changes, and a second archive is used, which never had the plan.
"""

import glob
import os
from pathlib import Path

import cluster as harness
from cluster import Cluster, addr
from operator_steps import back_up, restore_after_naming
from verdict import judge, require, say

require("OLD_RUNNEL" in os.environ, "Set OLD_RUNNEL.")
NEW, harness.BIN = harness.BIN, os.environ["OLD_RUNNEL"]
cluster = Cluster(1, shards=1)
first, second = f"{cluster.root}/archive", f"{cluster.root}/second"
cluster.cli("send", "alice/chat", "a-secret", check=True)
backups = {first: back_up(cluster), second: back_up(cluster, archive="second")}
cluster.kill(1)
os.rename(cluster.data(1), f"{cluster.root}/original")
cluster.cli("restore", "--from", first, "--address", addr(1), "--data", cluster.data(1), check=True)
cluster.found()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
say(cluster.cli("cluster", "erase", "--archive", first, "--archive", second, check=True).stderr)
cluster.kill(1)

harness.BIN, archive = NEW, second if os.environ.get("SECOND") == "1" else first
if archive == first and os.environ.get("CONTROL") != "1":
    plan = Path(min(glob.glob(f"{first}/plans/*")))
    content = plan.read_bytes()
    plan.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
restore_after_naming(copy, archive, backups[archive], "alice/")
copy.found()
read = copy.cli("read", "alice/chat", "--raw")
judge("NO_SUCH_CHANNEL" in read.stderr, f"A read of the erased channel gave: {read.stdout}{read.stderr}")
