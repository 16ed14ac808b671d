"""The bucket answers a manifest's upload with 503 and stores it later, and a prune then removes every backup that can be restored.

An upload that has failed may still take effect, as Amazon's S3 is known to do when it says SlowDown. By then the command has deleted
the backup's files. A backup that did not finish must not be listed as complete, and a prune must keep the newest one that is.
With CONTROL=1 the refused upload is never stored.
"""

import os

from cluster import Cluster, addr
from operator_steps import REPLACE
from s3 import Bucket
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
is_throttling, late = False, {}


def interfere(request):
    if is_throttling and request.command == "PUT" and request.key.endswith("/manifest"):
        late[request.key] = request.body
        return request.answer(503, b"<Error><Code>SlowDown</Code></Error>")


bucket.interfere = interfere
ARCHIVE, cluster = "s3://bucket/chat", Cluster(1, shards=2)
cluster.cli("send", "chat-1", "first", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
cluster.cli("backup", "verify", ARCHIVE, check=True)
cluster.cli("send", "chat-1", "second", check=True)

is_throttling = True
failed = cluster.cli("backup", "--to", ARCHIVE)
is_throttling = False
require(late and failed.returncode, f"The second backup did not fail: {failed.stdout}")
say("The second backup:", failed.returncode, failed.stderr.strip()[-200:])
if not CONTROL:
    bucket.objects.update(late)

say(cluster.cli("backup", "list", ARCHIVE).stdout)
pruned = cluster.cli("backup", "prune", ARCHIVE, "--keep-last", "1")
say("The prune:", pruned.returncode, pruned.stdout.strip(), pruned.stderr.strip())
say("The archive now has:", sorted(bucket.objects))
cluster.kill(1)
os.rename(cluster.data(1), f"{cluster.root}/original")
restored = cluster.cli(
    "restore", *REPLACE, "--from", ARCHIVE, "--data", cluster.data(1), "--address", addr(1)
)
judge(
    restored.returncode == 0,
    f"After the prune, the restore ends with {restored.returncode}. {restored.stderr}",
)
