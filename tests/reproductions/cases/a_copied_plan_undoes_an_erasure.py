"""A restore from a second archive is refused for lack of a plan, and says to copy that plan. Once it is copied, the restore brings back the erased channel.

a6452b6b (OLD_RUNNEL) writes both archives. With CONTROL=1 the plan is not copied. With OLD=1 a6452b6b does the last restore, with nothing copied.
"""

import os
import re
import shutil

import cluster as harness
from cluster import Cluster, addr
from operator_steps import back_up
from verdict import judge, say

NEW, harness.BIN = harness.BIN, os.environ["OLD_RUNNEL"]
cluster = Cluster(1, shards=1)
first, second = f"{cluster.root}/archive", f"{cluster.root}/second"
cluster.cli("send", "alice/chat", "a-secret", check=True)
back_up(cluster)
backup = back_up(cluster, archive="second")
cluster.kill(1)
os.rename(cluster.data(1), f"{cluster.root}/original")
cluster.cli("restore", "--from", first, "--address", addr(1), "--data", cluster.data(1), check=True)
cluster.found()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
cluster.cli("cluster", "erase", "--archive", first, "--archive", second, check=True)
cluster.kill(1)

if os.environ.get("OLD") != "1":
    harness.BIN = NEW
copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
words = [
    "restore",
    "--as-copy",
    "--from",
    second,
    "--undelete",
    "--backup",
    backup,
    "--address",
    addr(9),
    "--data",
    copy.data(1),
]
result = copy.cli(*words)
say(result.stderr)
if (advice := re.search(r"Copy (plans/\w+) from", result.stderr)) and os.environ.get("CONTROL") != "1":
    os.makedirs(f"{second}/plans", exist_ok=True)
    shutil.copy(f"{first}/{advice[1]}", f"{second}/{advice[1]}")
    result = copy.cli(*words)
    say(result.stderr)
if result.returncode:
    judge("erased" in result.stderr, f"The restore was refused: {result.stderr}")
copy.found()
read = copy.cli("read", "alice/chat", "--raw")
judge("NO_SUCH_CHANNEL" in read.stderr, f"A read of the erased channel gave: {read.stdout}{read.stderr}")
