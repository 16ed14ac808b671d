"""An earlier backup is restored, a user is then erased with --archive, and a restore of the backup that was passed over brings them back.

The trigger is the documented way to undo a mistaken deletion: a restore of a backup that is not the newest. With CONTROL=1 the newest is restored.
The promise (docs/operate/backups.md): after `cluster erase --archive`, "not even --undelete brings back any channel that was deleted before".
"""

import os

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL")
cluster = Cluster(3, shards=4)


def restore_and_serve(*flags):
    restore(cluster, *flags)
    cluster.found()


def has(channel, text):
    return text in cluster.cli("read", channel).stdout


cluster.cli("send", "alice/chat", "alice's secret", check=True)
cluster.cli("send", "bob/chat", "bob's order", check=True)
cluster.cli("send", "carol/chat", "carol's note", check=True)
monday = back_up(cluster)
cluster.cli("channel", "purge", "bob/", "--force", check=True)
tuesday = back_up(cluster)

say("Bob was deleted by mistake, so the operator goes back to Monday.")
restore_and_serve("--backup", tuesday if CONTROL else monday, "--undelete")
require(
    has("alice/chat", "secret") and (CONTROL or has("bob/chat", "order")),
    "The first restore lacks a channel.",
)

say("Alice asks to be erased.")
cluster.cli("channel", "purge", "alice/", "--force", check=True)
erased = cluster.cli(
    "cluster", "erase", "--prefix", "alice/", "--archive", f"{cluster.root}/archive", check=True
)
say(erased.stderr.splitlines()[0])

returned = []
for flags in (["--backup", tuesday], ["--backup", tuesday, "--undelete"], ["--backup", monday, "--undelete"]):
    restore_and_serve("--as-copy", *flags)
    require(has("carol/chat", "note"), "A restore lacks a channel that nobody has deleted.")
    if has("alice/chat", "secret"):
        returned.append(" ".join(flags))
judge(not returned, f"Restores that brought back the erased channel: {returned}.")
