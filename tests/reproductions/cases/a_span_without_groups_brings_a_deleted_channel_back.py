"""A channel of a topic without groups is suspended for a day. After a restore of an earlier backup it is deleted and erased.

No restore may bring it back. CONTROL=1 leaves the topic its group.
"""

import os

from cluster import Cluster
from operator_steps import back_up, restore
from verdict import judge, say

cluster = Cluster(1, shards=1)


def run(*words: str) -> None:
    cluster.cli(*words, "--topic", "chats", check=True)


cluster.cli("topic", "create", "chats", check=True)
run("send", "chat", "SECRET")
run("send", "other", "hello")
run("channel", "suspend", "chat", "--for", "1d")
if not os.environ.get("CONTROL"):
    cluster.cli("topic", "set", "chats", "--remove-group", "default", check=True)
monday = back_up(cluster)
run("send", "other", "hello")
back_up(cluster)
wednesday = back_up(cluster)
restore(cluster, "--backup", monday)
cluster.found()
run("channel", "delete", "chat", "--force")
erased = cluster.cli("cluster", "erase", "--archive", f"{cluster.root}/archive")
say(erased.returncode, erased.stderr)
restore(cluster, "--backup", wednesday)
cluster.found()
read = cluster.cli("read", "chat", "--topic", "chats")
judge(
    "SECRET" not in read.stdout,
    f"The erasure ended with {erased.returncode}. Then: {read.stdout}{read.stderr}",
)
