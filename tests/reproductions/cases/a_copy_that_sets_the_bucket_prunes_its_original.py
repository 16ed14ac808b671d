"""A cluster's folders are copied before it has a bucket. Both run the same `cluster set --bucket`, and the copy prunes.

docs/operate/cold-history.md: a hand-made copy's "prune is refused, but for three kinds", and this is none. With CONTROL=1 the folders are copied after the bucket is set.
"""

import os
import signal
import time

from cluster import sh
from operator_steps import founded_by_init
from s3 import Bucket
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
cluster = founded_by_init(3, shards=1)
run = lambda *words: say(*words) or cluster.cli(*words, check=True)


def go_on_with(folder: str, copy: bool = False) -> None:
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    for node in cluster.ids if copy else []:
        sh(f"cp -a {cluster.data(node)} {cluster.disk(node)}/copy")
    cluster.data = lambda node: f"{cluster.disk(node)}/{folder}"
    for node in cluster.ids:
        cluster.start(node)
    require(cluster.comes_to_rest(), f"The cluster did not start on `{folder}`.")


run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
run("topic", "set", "chat", "--remove-group", "default")
run("send", "c", "precious", "--topic", "chat")
if not CONTROL:
    go_on_with("data", copy=True)
# An erase brings a checkpoint, to pack from.
run("cluster", "erase", "--timeout", "30s")
run("cluster", "set", "--cold-after", "100ms")
run("cluster", "set", "--bucket", "s3://bucket/history")
time.sleep(3)
run("cluster", "erase", "--timeout", "30s")
require(bucket.packs(), "No pack was written.")

go_on_with("copy", copy=CONTROL)
say(cluster.cli("cluster", "set", "--bucket", "s3://bucket/history"))
go_on_with("copy")
run("send", "drill", "hello", "--topic", "chat")
if CONTROL:
    run("channel", "purge", "--starts-with", "c", "--force")
pruned = bucket.prune_twice(cluster.cli)
say(pruned.stdout.strip(), pruned.stderr.strip())

go_on_with("data")
read = cluster.cli("read", "c", "--topic", "chat")
judge(
    "precious" in read.stdout,
    f"The copy's prune ended with {pruned.returncode}, and the original read: {read.stdout}{read.stderr}",
)
