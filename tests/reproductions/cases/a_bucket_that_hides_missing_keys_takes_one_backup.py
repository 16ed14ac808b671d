"""With keys that may list only below the archive's prefix, storage that answers 403 for a missing key takes one backup and no more.

Ceph's gateway does so if the right to list has a condition on the prefix. The guide asks only for rights below the prefix.
With CONTROL=1 a missing key gets 404.
"""

import os

from cluster import Cluster
from s3 import Bucket
from verdict import judge, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()


def interfere(request):
    if (
        not CONTROL
        and request.command in ("GET", "HEAD")
        and request.key
        and request.key not in bucket.objects
    ):
        return request.answer(403, b"<Error><Code>AccessDenied</Code></Error>")


bucket.interfere = interfere
ARCHIVE, cluster, failed = "s3://bucket/chat", Cluster(1, shards=2), []
cluster.cli("send", "chat-1", "first", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
restore = ["restore", "--from", ARCHIVE, "--data", f"{cluster.root}/drill", "--as-copy"]
for words in [
    ["backup", "--to", ARCHIVE],
    ["backup", "list", ARCHIVE],
    ["backup", "verify", ARCHIVE],
    restore,
]:
    result = cluster.cli(*words)
    say(*words[:2], result.returncode, result.stderr.strip()[-250:])
    failed += [" ".join(words[:2])] * bool(result.returncode)
judge(not failed, f"After a first backup that has succeeded, these fail: {failed}")
