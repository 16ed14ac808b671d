"""Two packs are missing from the bucket, and the log names only the one that was read first.

The messages of a deleted pack are refused with DAMAGED, and the log must name the pack. CONTROL=1 waits for 11 s between the reads.
"""

import os
import time

from cluster import Cluster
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


for topic, history in [("one", "90d"), ("two", "80d")]:
    run("topic", "create", topic, "--history", history, "--idle", "90d")
    run("send", "-t", topic, "chat", "text")
    run("consume", "-t", topic, "chat", "-n", "1")
packs = move_to_bucket(2)
require(len(packs) == 2, "There are more than two packs.")
for pack in packs:
    del bucket.objects[pack]
first = read("one", "chat")
time.sleep(11 if CONTROL else 0)
second = read("two", "chat")
say(first.stderr, second.stderr)
require(all("damaged" in it.stderr.lower() for it in (first, second)), "A read was not refused as damaged.")
time.sleep(1 if CONTROL else 12)
unnamed = [it for it in packs if it.rpartition("/")[2] not in open(f"{cluster.root}/log1").read()]
judge(not unnamed, f"Two reads were refused as damaged, and the log lacks {len(unnamed)} of their packs.")
