"""Folders are backed up just after a channel was created. All folders are then put back to before that, and backed up.

docs/operate/backups.md: a channel can be lost "with folders that were put back. No restore leaves such a channel out."
The backup is of two folders, and complete. ONE=1 gives it one. CONTROL=1 takes no second backup.
"""

import os
import time

from cluster import Cluster
from operator_steps import back_up, put_back, restore, snapshot
from verdict import judge, require, say

import runnel.blocking

TWO = not os.environ.get("ONE")


def main() -> None:
    cluster = Cluster(3, shards=1)
    client = runnel.blocking.Client(cluster.servers)
    client.send("old", "hello")
    time.sleep(3)
    copies = {node: snapshot(cluster, node, f"copy{node}") for node in cluster.ids}
    if TWO:
        cluster.kill(3)

    client.send("new", "acknowledged")
    time.sleep(float(os.environ.get("PAUSE", 0)))
    cluster.kill(*cluster.ids)
    folders = [cluster.data(int(os.environ.get("NODE", 1)))] + [cluster.data(3)] * TWO
    first = back_up(cluster, *folders, may_be_behind=not TWO)
    for node, copy in copies.items():
        put_back(cluster, node, copy)
    cluster.found()
    require(cluster.cli("read", "new").returncode != 0, "The channel was not lost.")
    for number in range(3):
        cluster.cli("send", f"later{number}", "hello", check=True)
    if not os.environ.get("CONTROL"):
        back_up(cluster)
    say(cluster.cli("backup", "list", f"{cluster.root}/archive").stdout)
    restore(cluster, "--backup", first, "--accept-data-loss")
    cluster.found()
    read = cluster.cli("read", "new", "--raw")
    judge("acknowledged" in read.stdout, f"The restore of the first backup gives: {read.stdout}{read.stderr}")


main()
