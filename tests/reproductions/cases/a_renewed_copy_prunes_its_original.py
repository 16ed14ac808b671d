"""A stopped cluster's folders are copied for a drill. In the copy, each disk is lost and rebuilt in turn, a channel is deleted, and
the bucket is pruned. Then the original starts again.

docs/operate/cold-history.md: a hand-made copy's "prune is refused, but for two kinds", and this is neither. So the original must still read
its message.
"""

# CONTROL=1 rebuilds only two of the three disks.
import os
import shutil
import signal
import time

from cluster import sh
from operator_steps import founded_by_init
from s3 import Bucket
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
cluster = founded_by_init(3, shards=1)
run = lambda *words: cluster.cli(*words, check=True)


def start_on(folder: str) -> None:
    cluster.data = lambda node: f"{cluster.disk(node)}/{folder}"
    for node in cluster.ids:
        cluster.start(node)
    require(cluster.comes_to_rest(), f"The cluster did not start on `{folder}`.")


run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
run("topic", "set", "chat", "--remove-group", "default")
run("send", "c", "precious", "--topic", "chat")
# An erase brings a checkpoint, to pack from.
run("cluster", "erase")
run("cluster", "set", "--cold-after", "100ms")
run("cluster", "set", "--bucket", "s3://bucket/history")
time.sleep(3)
run("cluster", "erase")
require(bucket.packs(), "No pack was written.")
cluster.kill(*cluster.ids, sig=signal.SIGTERM)
for node in cluster.ids:
    sh(f"cp -a {cluster.data(node)} {cluster.disk(node)}/copy")

start_on("copy")
for node in cluster.ids[: 2 if CONTROL else 3]:
    cluster.kill(node)
    shutil.rmtree(cluster.data(node))
    cluster.start(node, join=True)
    time.sleep(3)
    require(cluster.comes_to_rest(), f"Node {node} was not rebuilt.")
run("channel", "purge", "--starts-with", "c", "--force")
pruned = bucket.prune_twice(cluster.cli)
say(pruned.stdout.strip(), pruned.stderr.strip())
cluster.kill(*cluster.ids, sig=signal.SIGTERM)

start_on("data")
read = cluster.cli("read", "c", "--topic", "chat")
judge(
    "precious" in read.stdout,
    f"The copy's prune ended with {pruned.returncode}, and the original read: {read.stdout}{read.stderr}",
)
