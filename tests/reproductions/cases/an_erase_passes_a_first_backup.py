"""`cluster erase` succeeds without `--archive` while the cluster's first backup runs, and a restore brings the channel back.

With CONTROL=1 the backup ends first. The promise (docs/operate/backups.md): with an online backup, `cluster erase` is refused without
`--archive` or `--ignore-backups`.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, addr
from operator_steps import empty
from s3 import Bucket, Request
from verdict import judge, require, say

bucket, uploading, may_go_on = Bucket(), threading.Event(), threading.Event()


def slow_upload(request: Request) -> None:
    if request.command == "PUT":
        uploading.set()
        may_go_on.wait(30)


bucket.interfere = slow_upload
cluster = Cluster(1, shards=2)
cluster.cli("send", "alice/chat", "a-secret", check=True)
with ThreadPoolExecutor() as threads:
    backup = threads.submit(cluster.cli, "backup", "--to", "s3://bucket/archive", check=True)
    require(uploading.wait(30), "The backup uploads nothing.")
    if os.environ.get("CONTROL"):
        may_go_on.set()
        backup.result()
    cluster.cli("channel", "purge", "alice/", "--force", check=True)
    erase = threads.submit(cluster.cli, "cluster", "erase", "--timeout", "90s")
    time.sleep(5)
    may_go_on.set()
erased = erase.result()
say(erased.stderr, erased.stdout)
if erased.returncode:
    judge("--archive" in erased.stderr, "The erasure asks for the archive.")
cluster.kill(1, sig=signal.SIGTERM)
empty(cluster, 1)
cluster.cli(
    "restore",
    "--as-copy",
    "--from",
    "s3://bucket/archive",
    "--address",
    addr(1),
    "--data",
    cluster.data(1),
    check=True,
)
cluster.found()
read = cluster.cli("read", "alice/chat").stdout
judge("a-secret" not in read, f"The erasure waited for the backup, and ended with 0. A restore has: {read}")
