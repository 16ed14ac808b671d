"""One byte of a pack changes in the bucket, and a backup then lacks all of that pack's channels, although the cluster reads all but one.

A backup must have every retained message, cold history included. CONTROL=1 changes no byte.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import REPLACE
from s3 import Bucket
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
cluster = Cluster(1, shards=1)


def run(*words):
    return cluster.cli(*words, check=True)


def read(topic, name):
    return cluster.cli("read", "-t", topic, name, "--raw")


def move_to_bucket(count):
    """Gives the packs, once there are so many."""
    time.sleep(1)
    run("cluster", "erase")  # It takes a checkpoint, from which packs are made.
    run("cluster", "set", "--cold-after", "100ms")
    run("cluster", "set", "--bucket", "s3://bucket/history")
    end = time.time() + 25
    while len(packs := [it for it in list(bucket.objects) if it.endswith(".cold")]) < count:
        require(time.time() < end, "Too few packs were written.")
        run("cluster", "erase")
    time.sleep(1)
    run("cluster", "erase")
    return packs


names = [f"chat-{n}" for n in range(20)]
run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
for name in names:
    run("send", "-t", "chat", name, name)
    run("consume", "-t", "chat", name, "-n", "1")
pack = move_to_bucket(1)[0]
if not CONTROL:
    bucket.objects[pack] = bucket.objects[pack][:-1] + bytes([bucket.objects[pack][-1] ^ 1])
readable = [it for it in names if read("chat", it).stdout.strip() == it]
require(len(readable) >= 19, f"Only {len(readable)} channels can be read.")
backup = cluster.cli("backup", "--to", f"{cluster.root}/archive")
say("The backup:", backup.returncode, backup.stdout[-400:], backup.stderr[-400:])
cluster.kill(1)
os.rename(cluster.data(1), f"{cluster.root}/original")
run(
    "restore",
    *REPLACE,
    "--from",
    f"{cluster.root}/archive",
    "--data",
    cluster.data(1),
    "--address",
    addr(1),
    "--accept-data-loss",
)
cluster.start(1)
require(cluster.comes_to_rest(15), f"The restored node did not start: {cluster.log(1, 2)}")
lost = [it for it in readable if read("chat", it).stdout.strip() != it]
judge(
    not lost,
    f"The cluster read {len(readable)} of 20 channels before its backup, and the restored one lacks {len(lost)} of those.",
)
