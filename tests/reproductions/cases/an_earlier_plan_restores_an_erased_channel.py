"""A plan is made, a channel is then erased with `--archive`, and a restore by that plan brings it back.

The command prints "no restore from ARCHIVE brings back what has been deleted". With CONTROL=1 the plan is made after the erasure.
"""

import os

from cluster import Cluster, addr
from operator_steps import back_up
from verdict import judge, say

cluster = Cluster(3, shards=2)
archive = f"{cluster.root}/archive"
cluster.cli("send", "alice/chat", "a-secret", check=True)
backup = back_up(cluster)


def make_plan() -> str:
    words = ["--from", archive, "--backup", backup, "--undelete", "--as-copy", "--nodes", addr(9)]
    return cluster.cli("restore", "plan", *words, check=True).stdout.strip()


plan = None if os.environ.get("CONTROL") == "1" else make_plan()
cluster.cli("channel", "purge", "alice/", "--force", check=True)
say(cluster.cli("cluster", "erase", "--prefix", "alice/", "--archive", archive, check=True).stderr)
copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
result = copy.cli(
    "restore", "--from", archive, "--plan", plan or make_plan(), "--address", addr(9), "--data", copy.data(1)
)
if result.returncode:
    judge(plan is not None, f"The restore was refused: {result.stderr}")
copy.found()
read = copy.cli("read", "alice/chat", "--raw")
judge("NO_SUCH_CHANNEL" in read.stderr, f"A read of the erased channel gave: {read.stdout}{read.stderr}")
