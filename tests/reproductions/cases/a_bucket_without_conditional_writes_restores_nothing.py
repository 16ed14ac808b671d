"""Storage that answers 501 to `If-None-Match` takes backups, which pass `verify`. Every restore from it then fails at its very end.

With CONTROL=1 it has conditional writes. The promise (docs/operate/backups.md): every command takes a bucket whose keys allow listing,
reading, writing and deleting. `a6452b6b` restores from such storage.
"""

import os

from cluster import Cluster
from s3 import Bucket, Request
from verdict import judge

ARCHIVE = "s3://bucket/chat"
REFUSAL = b"<Error><Code>NotImplemented</Code></Error>"


def refuse_conditions(request: Request) -> bool:
    return request.command == "PUT" and "If-None-Match" in request.headers and request.answer(501, REFUSAL)


bucket, cluster = Bucket(), Cluster(1, shards=2)
if not os.environ.get("CONTROL"):
    bucket.interfere = refuse_conditions
cluster.cli("send", "chat", "hello", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
cluster.cli("backup", "verify", ARCHIVE, check=True)
restored = cluster.cli("restore", "--as-copy", "--from", ARCHIVE, "--data", "restored")
judge(
    restored.returncode == 0,
    f"The backup is verified, and its restore ends with {restored.returncode}: {restored.stderr[-330:]}",
)
