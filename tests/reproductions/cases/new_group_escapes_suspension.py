"""A group that is added to a topic is delivered the channels that an operator has suspended for all groups."""
import subprocess, os, time
from cluster import BIN
from operator_steps import founded_by_init
from verdict import judge, require, say

cluster = founded_by_init(3, shards=3)


def delivered(topic, group):
    command = ["timeout", "3", BIN, "consume", "chat", "--topic", topic, "--group", group, "-n", "1", "--raw", "--servers", cluster.servers]
    return subprocess.run(command, capture_output=True, text=True).stdout.strip()


for topic in ["before", "after"]:
    cluster.cli("topic", "create", topic, check=True)
    cluster.cli("send", "chat", "held back", "--topic", topic, check=True)
cluster.cli("topic", "set", "before", "--add-group", "audit", check=True)
for topic in ["before", "after"]:
    say(cluster.cli("channel", "suspend", "chat", "--topic", topic, "--for", "forever", check=True).stdout.strip())
cluster.cli("topic", "set", "after", "--add-group", "audit", check=True)
require(not delivered("before", "audit"), "A group that was there before the suspension got a message.")
got = delivered("after", "audit")

cluster.cli("topic", "create", "renamed", "--idle", "3s", check=True)
cluster.cli("send", "chat", "evidence", "--topic", "renamed", check=True)
cluster.cli("consume", "chat", "--topic", "renamed", "-n", "1", check=True)
cluster.cli("channel", "suspend", "chat", "--topic", "renamed", "--for", "forever", check=True)
cluster.cli("topic", "set", "renamed", "--add-group", "agents", "--remove-group", "default", check=True)
delivered("renamed", "agents")
time.sleep(5)
is_kept = cluster.cli("read", "chat", "--topic", "renamed").returncode == 0
judge(not got and is_kept, f"Of channels that were suspended for all groups until a resume, one delivered {got or 'nothing'!r} to a new group, "
                           f"and one whose group was replaced {'was kept' if is_kept else 'expired'}.")
