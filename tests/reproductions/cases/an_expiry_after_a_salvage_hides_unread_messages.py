"""A salvage loses a channel's only unread message, so the channel expires. The backup that has the message then restores without the channel.

docs/operate/backups.md: a channel can be lost "by a salvage ... No restore leaves such a channel out". With CONTROL=1 `idle` is an hour.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init, salvage
from verdict import judge, require

cluster = founded_by_init(3, shards=1)
archive = f"{cluster.root}/archive"
cluster.cli(
    "topic", "create", "chat", "--idle", "1h" if os.environ.get("CONTROL") == "1" else "12s", check=True
)
cluster.cli("send", "-t", "chat", "bob", "hello", check=True)
cluster.cli("consume", "-t", "chat", "bob", "-n", "1", check=True)
cluster.cli("send", "-t", "chat", "carol", "hello", check=True)
time.sleep(1)
cluster.kill(3)
cluster.cli("send", "-t", "chat", "bob", "unread-order", check=True)
require("hello" in cluster.cli("read", "-t", "chat", "bob").stdout, "The channel expired too soon.")
backup = back_up(cluster)
cluster.kill(1, 2)
cluster.start(3)
time.sleep(12)
require(salvage(cluster, 1, 2).returncode == 0, "The salvage failed.")


def restored(*flags: str) -> bool:
    copy = Cluster(1, listen=lambda _: addr(9), advertise=lambda _: addr(9), start=False)
    words = ["--from", archive, "--backup", backup, "--as-copy", "--address", addr(9), "--data", copy.data(1)]
    copy.cli("restore", *words, *flags, check=True)
    copy.found()
    read = copy.cli("read", "-t", "chat", "bob", "--raw")
    copy.end()
    return "unread-order" in read.stdout


require(restored(), "The backup lacks the message.")
back_up(cluster)
plain = restored()
erased = cluster.cli("cluster", "erase", "--archive", archive)
undeleted = restored("--undelete")
judge(
    plain and undeleted,
    f"The backup restores the unread message: {plain}. `erase` ends with {erased.returncode}. With --undelete then: {undeleted}.",
)
