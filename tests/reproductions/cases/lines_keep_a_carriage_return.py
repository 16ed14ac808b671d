"""`runnel send --lines` is given a file as Windows saves it, with a byte-order mark and CRLF. Each line must be one clean message."""

# CONTROL=1 gives a file as Linux saves it.
import json
import os
import subprocess

from cluster import BIN, Cluster
from verdict import judge

cluster = Cluster(1, shards=1)
text = "yes\nstop\n" if os.environ.get("CONTROL") else "\ufeffyes\r\nstop\r\n"
subprocess.run(
    [BIN, "send", "chat", "--lines", "--servers", cluster.servers],
    input=text.encode(),
    check=True,
    capture_output=True,
)
bodies = [
    json.loads(line)["body"] for line in cluster.cli("read", "chat", "--json", check=True).stdout.splitlines()
]
judge(bodies == ["yes", "stop"], f"The messages are {bodies!a}.")
