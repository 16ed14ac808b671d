"""A running node is cloned with its boot, and is killed at once. The clone deletes a channel, and prunes then and 29 days later.

The original runs for a few seconds on that day, and the clone prunes again a month later.
docs/operate/cold-history.md: no prune harms an original that returns within 30 days.
"""

import os
import shutil
import time

from cluster import Cluster, sh
from s3 import Bucket
from verdict import judge, require

bucket = Bucket()
cluster = Cluster(1, shards=1)
for words in (
    "topic create chat --history 90d --idle 90d",
    "topic set chat --remove-group default",
    "send c precious --topic chat",
    # An erase takes a checkpoint, from which packs are made.
    "cluster erase",
    "cluster set --cold-after 100ms",
    "cluster set --bucket s3://bucket/history",
):
    cluster.cli(*words.split(), check=True)
end = time.time() + 60
while not (packs := bucket.packs()):
    require(time.time() < end, "No pack was written.")
    time.sleep(0.2)
cluster.cli("cluster", "erase", check=True)
time.sleep(6)

# With the same path and this very file, nothing on the machine tells the clone from its original.
data = cluster.data(1)
cluster.kill(1)
sh(f"cp -a {data} {data}-other && ln -f {data}/first-place {data}-other/")


def run_the_other_copy() -> None:
    cluster.kill(1)
    shutil.move(data, f"{data}-spare")
    os.rename(f"{data}-other", data)
    os.rename(f"{data}-spare", f"{data}-other")
    cluster.start(1)
    require(cluster.comes_to_rest(), "A copy did not start.")


cluster.start(1)
require(cluster.comes_to_rest(), "The clone did not start.")
cluster.cli("channel", "delete", "c", "--topic", "chat", check=True)
pruned = bucket.prune_twice(cluster.cli, days=29)
require(not pruned.returncode, f"The clone was noticed at once: {pruned.stderr}")
if not packs <= bucket.packs():
    judge(False, f"The clone has deleted a pack within 30 days: {pruned.stdout}")

run_the_other_copy()
end = time.time() + 30
while time.time() < end and not any(key.endswith("/copied") for key in list(bucket.objects)):
    time.sleep(0.2)
run_the_other_copy()
pruned = bucket.prune_twice(cluster.cli)
run_the_other_copy()
read = cluster.cli("read", "c", "--topic", "chat")
judge(
    "precious" in read.stdout,
    f"The clone's prune said: {pruned.stdout}{pruned.stderr} The original read: {read.stdout}{read.stderr}",
)
