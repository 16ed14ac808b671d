"""A node finds its recent log damaged, sets its whole disk aside and rebuilds. No counter of `RunnelDamageFound` ever rises.

With CONTROL=1 its index is damaged instead. The promise (docs/operate/monitoring.md): that alert tells the operator to replace a bad disk.
"""

import os
import shutil
import time
from pathlib import Path

from cluster import HTTP_PORT, Cluster, ip, sh
from verdict import judge, require

cluster = Cluster(3, shards=2, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
cluster.cli("send", "chat", "first", check=True)


def metrics(prefix: str) -> list[float]:
    lines = sh(f"curl -s http://{ip(1)}:{HTTP_PORT}/metrics", check=False).splitlines()
    return [float(it.split()[1]) for it in lines if it.startswith(prefix)]


# The next checkpoint would take the messages out of the recent log, so they are sent just after one.
before, end = metrics("runnel_checkpoints_total"), time.time() + 40
while metrics("runnel_checkpoints_total") == before:
    require(time.time() < end, "Node 1 has taken no checkpoint.")
    time.sleep(0.1)
for body in ("a-canary", "the-last-one"):
    cluster.cli("send", "chat", body, check=True)
    # Two other nodes can acknowledge it, and damage to node 1's last write would pass for a torn one.
    logs, end = Path(cluster.data(1), "log"), time.time() + 4
    while not any(body.encode() in it.read_bytes() for it in logs.glob("*.log")):
        require(time.time() < end, "Node 1 has not got the message.")
        time.sleep(0.05)
    time.sleep(0.5)
cluster.kill(1)
if os.environ.get("CONTROL"):
    shutil.rmtree(f"{cluster.data(1)}/index")
else:
    for segment in Path(cluster.data(1), "log").glob("*.log"):
        segment.write_bytes(segment.read_bytes().replace(b"a-canary", b"b-canary"))
cluster.start(1)
highest, end = 0.0, time.time() + 15
while time.time() < end:
    highest = max([highest, *metrics("runnel_damaged_")])
    time.sleep(0.1)
require(
    "this disk can't be trusted" in cluster.log(1, 99) and cluster.comes_to_rest(),
    "The node has not found and mended damage.",
)
judge(
    highest > 0,
    f"The node has logged that its disk can't be trusted. The alert's counters have reached {highest}.",
)
