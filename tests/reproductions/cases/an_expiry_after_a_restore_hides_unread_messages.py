"""An earlier backup is restored, and a channel that was idle in it expires at once. The later backup, in which it has unread messages, then restores without it.

Nobody deleted it, and it never expired in the history of that backup. After `cluster erase --archive`, which ends with 0, not even --undelete has it.
docs/operate/backups.md: a channel can be lost "by a restore of an earlier backup ... No restore leaves such a channel out". With CONTROL=1 `idle` is an hour.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, restore
from verdict import judge, require, say

cluster = Cluster(3, shards=2)
archive = f"{cluster.root}/archive"
cluster.cli(
    "topic", "create", "chat", "--idle", "1h" if os.environ.get("CONTROL") == "1" else "6s", check=True
)
cluster.cli("send", "-t", "chat", "bob", "hello", check=True)
cluster.cli("consume", "-t", "chat", "bob", "-n", "1", check=True)
earlier = back_up(cluster)
cluster.cli("send", "-t", "chat", "bob", "unread-order", check=True)
require("hello" in cluster.cli("read", "-t", "chat", "bob").stdout, "The channel expired too soon.")
time.sleep(7)
later = back_up(cluster)


def restored(*flags: str) -> bool:
    copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
    words = ["--from", archive, "--backup", later, "--as-copy", "--address", addr(9), "--data", copy.data(1)]
    copy.cli("restore", *words, *flags, check=True)
    copy.found()
    read = copy.cli("read", "-t", "chat", "bob", "--raw")
    say(flags, repr(read.stdout), read.stderr.strip())
    copy.end()
    return "unread-order" in read.stdout


require(restored(), "The later backup lacks the message.")
restore(cluster, "--backup", earlier)
cluster.found()
time.sleep(2)
back_up(cluster)
plain = restored()
erased = cluster.cli("cluster", "erase", "--archive", archive)
undeleted = restored("--undelete")
judge(
    plain and undeleted,
    f"The later backup restores the unread message: {plain}. `erase` ends with {erased.returncode}. With --undelete then: {undeleted}.",
)
