"""`RUNNEL_SERVERS` has a space after each comma, which the Python and TypeScript clients accept. The first node is down.

The command line must use the other two, or say what is wrong with their addresses.
"""

# CONTROL=1 leaves the spaces out.
import os
import subprocess

from cluster import BIN, Cluster
from verdict import judge, require

cluster = Cluster(3, shards=1)
env = os.environ | {
    "RUNNEL_SERVERS": cluster.servers.replace(",", "," if os.environ.get("CONTROL") else ", ")
}
first = subprocess.run([BIN, "send", "chat", "one"], env=env, capture_output=True, text=True)
if "BAD_REQUEST" in first.stderr:
    judge(True, f"The list is refused: {first.stderr}")
require(first.returncode == 0, f"The first send failed: {first.stderr}")
cluster.kill(1)
cluster.cli("send", "chat", "two", check=True)
second = subprocess.run([BIN, "send", "chat", "three"], env=env, capture_output=True, text=True)
judge(second.returncode == 0, f"With two nodes serving, the command said: {second.stdout}{second.stderr}")
