"""Stopped machines are cloned, and stay off. The clones boot, delete a channel and prune. All that tells of that is their new boots.

docs/operate/cold-history.md: that prune is refused until an operator chooses the clones. Rolling reboots and restarts need no such choice.
"""

import os
import signal
import time
import uuid
from pathlib import Path

from cluster import Cluster, sh
from s3 import Bucket
from verdict import SCRATCH, judge, require

bucket = Bucket()
sh(f"cc -O1 -shared -fPIC -o {SCRATCH}/reboot.so {os.path.dirname(__file__)}/../harness/reboot.c -ldl")


def boot_anew(*nodes: int) -> None:
    for node in nodes:
        Path(f"{SCRATCH}/boot{node}").write_text(str(uuid.uuid4()))


boot_anew(1, 2, 3)
cluster = Cluster(
    3, shards=1, env=lambda node: {"LD_PRELOAD": f"{SCRATCH}/reboot.so", "BOOT_ID": f"{SCRATCH}/boot{node}"}
)


def run(*commands: str) -> None:
    for words in commands:
        cluster.cli(*words.split(), check=True)


def restart(*nodes: int) -> None:
    cluster.kill(*nodes, sig=signal.SIGTERM)
    for node in nodes:
        cluster.start(node)
    require(cluster.comes_to_rest(), "The cluster did not start again.")


def make_pack() -> None:
    # An erase takes a checkpoint, from which packs are made.
    run("send c precious --topic chat", "cluster erase")
    end = time.time() + 90
    while not bucket.packs():
        require(time.time() < end, "No pack was written.")
        time.sleep(0.2)
    run("cluster erase")


def prunes(*options: str) -> bool:
    return bool(bucket.prune_twice(cluster.cli, *options).returncode == 0)


run("topic create chat --history 90d --idle 90d", "topic set chat --remove-group default")
run("cluster set --cold-after 100ms", "cluster set --bucket s3://bucket/history")
make_pack()
packs = bucket.packs()
boot_anew(1, 2, 3)
restart(1, 2, 3)
run("channel delete c --topic chat")
restart(1, 2, 3)
if prunes() or not packs <= bucket.packs():
    judge(False, f"The clones have pruned, and left {len(bucket.packs())} of the original's packs.")
if not prunes("--abandon-other-copies"):
    judge(False, "The clones may not prune although an operator has chosen them.")

make_pack()
for node in cluster.ids:
    boot_anew(node)
    restart(node)
restart(1, 2, 3)
run("channel delete c --topic chat")
has_pruned = prunes()
judge(has_pruned, f"The clones were refused. A prune worked after a rolling reboot: {has_pruned}.")
