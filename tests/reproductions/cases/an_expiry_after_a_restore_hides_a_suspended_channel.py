"""An operator suspends a channel, which keeps it from expiring. An earlier backup is restored, and the channel expires there. The later backup then restores without it.

docs/operate/backups.md: a channel can be lost "by a restore of an earlier backup ... No restore leaves such a channel out". With CONTROL=1 a send keeps it alive instead.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, restore
from verdict import judge, require, say

cluster = Cluster(3, shards=2)
archive = f"{cluster.root}/archive"
cluster.cli("topic", "create", "chat", "--idle", "6s", check=True)
cluster.cli("send", "-t", "chat", "bob", "hello", check=True)
cluster.cli("consume", "-t", "chat", "bob", "-n", "1", check=True)
earlier = back_up(cluster)
if os.environ.get("CONTROL") == "1":
    cluster.cli("send", "-t", "chat", "bob", "unread-order", check=True)
else:
    cluster.cli("channel", "suspend", "-t", "chat", "bob", "--for", "1d", check=True)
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
    return "hello" in read.stdout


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
    f"The later backup restores the suspended channel: {plain}. `erase` ends with {erased.returncode}. With --undelete then: {undeleted}.",
)
