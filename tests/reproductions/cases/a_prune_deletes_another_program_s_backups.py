"""An archive is begun in a place that has a folder `backups` with another program's dated dumps, and is pruned.

Runnel refuses a place that holds other things. It must refuse this one too, or leave those files alone.
BUCKET=1 uses a bucket. CONTROL=1 gives the dumps' folders names that do not begin with a number.
"""

import os
from pathlib import Path

from cluster import Cluster
from s3 import Bucket
from verdict import judge, say

START = "db-" if os.environ.get("CONTROL") else ""
FOREIGN = [
    f"backups/{START}2026-12-31/postgres.dump",
    f"backups/{START}2027-01-08/etc/passwords.kdbx",
    "backups/000000-20270108T131500Z-7c1e.bak/copy",
    "backups/000000-20270108T131500Z-7c1e-keep/copy",
    "backups/000000-20270108T131500Z-7c1eold/copy",
    "photos/cat.jpg",
]


def main() -> None:
    bucket, cluster = Bucket(), Cluster(1, shards=2)
    folder = Path(cluster.root, "nas")
    for name in FOREIGN:
        bucket.objects[name] = b"the only copy"
        (folder / name).parent.mkdir(parents=True)
        (folder / name).write_bytes(b"the only copy")
    place = "s3://bucket" if os.environ.get("BUCKET") else folder
    cluster.cli("send", "chat", "hello", check=True)
    for words in (
        ["--to", place],
        ["list", place],
        ["prune", place, "--keep-within", "14d", "--dry-run"],
        ["prune", place, "--keep-within", "14d"],
    ):
        result = cluster.cli("backup", *words)
        say("backup", *words, "ended with", result.returncode, result.stdout, result.stderr)
    lost = [name for name in FOREIGN if name not in bucket.objects or not (folder / name).exists()]
    judge(not lost, f"Files that Runnel never wrote, and has deleted: {lost}")


main()
