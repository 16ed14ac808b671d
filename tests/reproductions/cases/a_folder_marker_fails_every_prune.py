"""An archive was copied to a bucket by a tool that stores an empty object for each folder. Every prune then fails, for good.

With CONTROL=1 only the files are copied. The promise (docs/operate/backups.md): you can copy an archive like any other files.
"""

import os
from pathlib import Path

from cluster import Cluster
from operator_steps import back_up
from s3 import Bucket
from verdict import judge, say

ARCHIVE = "s3://bucket/archive"
bucket, cluster = Bucket(), Cluster(1, shards=2)
cluster.cli("send", "alice/chat", "hello", check=True)
back_up(cluster)
for path in Path(cluster.root, "archive").rglob("*"):
    key = str(path.relative_to(cluster.root))
    if path.is_file():
        bucket.objects[key] = path.read_bytes()
    elif not os.environ.get("CONTROL"):
        bucket.objects[key + "/"] = b""
cluster.cli("restore", "--from", ARCHIVE, "--prefix", "alice/", "--data", "alice", check=True)
cluster.cli("channel", "purge", "alice/", "--force", check=True)
statuses = []
for _ in range(2):
    cluster.cli("backup", "--to", ARCHIVE, check=True)
    pruned = cluster.cli("backup", "prune", ARCHIVE, "--keep-last", "1")
    say(pruned.stdout.strip(), pruned.stderr.strip())
    statuses.append(pruned.returncode)
named = [key for key, body in bucket.objects.items() if b"alice/" in body]
judge(
    statuses == [0, 0],
    f"Two prunes ended with {statuses}. These objects still have the deleted user's name: {named}",
)
