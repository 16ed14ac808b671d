"""Two restores of one node by one plan overlap, and both succeed if the archive is in a bucket.

A plan restores each node once, since two such folders can't be told apart. Here both then serve, with one id, and give the same
position to different messages. With CONTROL=1 the second restore begins after the first has ended.
"""

import os
import re
import subprocess
import time

from cluster import BIN, Cluster, addr
from operator_steps import REPLACE
from s3 import Bucket
from verdict import judge, require

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
delay = 0


def interfere(request):
    time.sleep(delay)


bucket.interfere = interfere
ARCHIVE, cluster = "s3://bucket/chat", Cluster(1, shards=2)
cluster.cli("send", "chat-1", "hello", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
cluster.kill(1)
planned = cluster.cli("restore", "plan", *REPLACE, "--from", ARCHIVE, "--nodes", addr(1), check=True)
plan = re.search("[0-9a-f]{16}", planned.stdout)[0]

delay, folders, restores = 0.1, [f"{cluster.root}/{it}" for it in "ab"], []
for folder in folders:
    restores.append(
        subprocess.Popen(
            [BIN, "restore", "--from", ARCHIVE, "--plan", plan, "--address", addr(1), "--data", folder]
        )
    )
    if CONTROL:
        restores[-1].wait()
restored = [folder for folder, restore in zip(folders, restores, strict=False) if restore.wait() == 0]
require(restored, "Neither restore has succeeded.")

os.rename(cluster.data(1), f"{cluster.root}/original")
answers = []
for folder in restored:
    os.rename(folder, cluster.data(1))
    cluster.start(1)
    require(cluster.comes_to_rest(20), f"The restored node did not start: {cluster.log(1, 2)}")
    answers.append(
        cluster.cli("send", "--cluster", plan, "chat-1", f"sent to {folder[-1]}", check=True).stdout.strip()
    )
    cluster.kill(1)
    os.rename(cluster.data(1), folder)
judge(
    len(restored) == 1,
    f"The plan has restored its node {len(restored)} times. A send to each, as cluster {plan}, got: {answers}",
)
