"""Five bytes change in an encrypted archive's copy of a pack, and both `verify` and the restore accept it. Its message is then DAMAGED.

With a key, no change to a file may go unnoticed, and a restore checks every byte. But a copy of a pack is checked only by the CRC-32 in
its name, which needs no key and which this change keeps. With CONTROL=1 one bit changes instead.
"""

import glob
import os
import time

from cluster import Cluster, addr
from operator_steps import REPLACE
from s3 import Bucket
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()


cluster = Cluster(1, shards=1)
archive, key = f"{cluster.root}/archive", ["--key-file", f"{cluster.root}/key"]
open(key[1], "w").write(os.urandom(32).hex())


def run(*words):
    return cluster.cli(*words, check=True)


run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
run("send", "-t", "chat", "chat-1", "hello")
run("consume", "-t", "chat", "chat-1", "-n", "1")
run("cluster", "erase")  # It takes a checkpoint, from which packs are made.
run("cluster", "set", "--cold-after", "100ms")
run("cluster", "set", "--bucket", "s3://bucket/history")
for _ in range(2):
    time.sleep(1.5)
    run("cluster", "erase")
run("backup", "--to", archive, *key)
copies = glob.glob(f"{archive}/backups/*/*.cold")
require(copies, "The backup has no pack.")
# Adding the CRC's own polynomial leaves the CRC as it was.
pack, change = open(copies[0], "rb").read(), 1 if CONTROL else 0x1DB710641
open(copies[0], "wb").write((int.from_bytes(pack, "little") ^ change).to_bytes(len(pack), "little"))

verified = cluster.cli("backup", "verify", archive, *key)
cluster.kill(1)
os.rename(cluster.data(1), f"{cluster.root}/original")
restored = cluster.cli(
    "restore", *REPLACE, "--from", archive, "--data", cluster.data(1), "--address", addr(1), *key
)
if restored.returncode == 0:
    cluster.start(1)
    require(cluster.comes_to_rest(20), f"The restored node did not start: {cluster.log(1, 2)}")
    say("A read:", cluster.cli("read", "-t", "chat", "chat-1").stderr.strip())
judge(
    verified.returncode and restored.returncode,
    f"`verify` ends with {verified.returncode}, and the restore with {restored.returncode}.",
)
