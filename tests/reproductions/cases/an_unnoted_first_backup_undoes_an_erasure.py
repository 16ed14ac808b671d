"""A first backup is uploading while a restart ends its cut and `cluster erase` succeeds. It ends during a second outage, and cannot look for erasures.

O38: both commands end with 0, and a restore brings the erased channel back. CONTROL=1 leaves the second outage out.
"""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, addr
from operator_steps import empty
from s3 import Bucket, Request
from verdict import judge, require, say

ARCHIVE = "s3://bucket/archive"
bucket, uploading, may_go_on = Bucket(), threading.Event(), threading.Event()


def slow_upload(request: Request) -> None:
    if request.command == "PUT":
        uploading.set()
        may_go_on.wait(90)


bucket.interfere = slow_upload
cluster = Cluster(1, shards=1)
cluster.cli("send", "alice/chat", "a-secret", check=True)
with ThreadPoolExecutor() as threads:
    backup = threads.submit(cluster.cli, "backup", "--to", ARCHIVE)
    require(uploading.wait(30), "The backup uploads nothing.")
    cluster.kill(1, sig=signal.SIGTERM)
    cluster.found()
    cluster.cli("channel", "purge", "alice/", "--force", check=True)
    erased = cluster.cli("cluster", "erase", "--timeout", "60s")
    if not os.environ.get("CONTROL"):
        cluster.kill(1, sig=signal.SIGTERM)
    may_go_on.set()
taken = backup.result()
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
