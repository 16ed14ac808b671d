"""The cluster's first backup has read its data and is uploading it. A node restarts, which ends its cut. `cluster erase` then
succeeds without `--archive`, the backup succeeds too, and a restore brings the erased channel back.

O38, and the changelog's entry on an erasure beside a first backup. CONTROL=1 leaves the restart out. HOLD is how long the upload takes.
"""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

from cluster import Cluster, addr
from operator_steps import empty
from s3 import Bucket, Request
from verdict import judge, require, say

ARCHIVE = "s3://bucket/archive"
bucket, uploading, may_go_on = Bucket(), threading.Event(), threading.Event()


def slow_upload(request: Request) -> None:
    if request.command == "PUT":
        uploading.set()
        may_go_on.wait(180)


bucket.interfere = slow_upload
cluster = Cluster(1, shards=1)
cluster.cli("send", "alice/chat", "a-secret", check=True)
with ThreadPoolExecutor() as threads:
    backup = threads.submit(cluster.cli, "backup", "--to", ARCHIVE)
    require(uploading.wait(30), "The backup uploads nothing.")
    if not os.environ.get("CONTROL"):
        cluster.kill(1, sig=signal.SIGTERM)
        cluster.found()
    cluster.cli("channel", "purge", "alice/", "--force", check=True)
    erase = threads.submit(cluster.cli, "cluster", "erase", "--timeout", "180s")
    wait([erase], int(os.environ.get("HOLD", 20)))
    may_go_on.set()
erased, taken = erase.result(), backup.result()
say(erased.stderr, erased.stdout, taken.stderr, taken.stdout)
if erased.returncode:
    judge("--archive" in erased.stderr, "The erasure asks for the archive.")
if taken.returncode:
    judge("eras" in taken.stderr, "The backup failed.")
cluster.kill(1, sig=signal.SIGTERM)
empty(cluster, 1)
cluster.cli(
    "restore", "--as-copy", "--from", ARCHIVE, "--address", addr(1), "--data", cluster.data(1), check=True
)
cluster.found()
read = cluster.cli("read", "alice/chat").stdout
judge("a-secret" not in read, f"The erasure and the backup both ended with 0. A restore has: {read}")
