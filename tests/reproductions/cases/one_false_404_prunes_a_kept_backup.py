"""The bucket answers one HEAD of a manifest with 404, and a prune deletes that backup although it was told to keep it.

SeaweedFS has answered so while its database was briefly away, and a gateway without a route does. The prune's own listing shows the
manifest a moment later. It must keep every backup within `--keep-within`, and name those that it removes. CONTROL=1 answers 503 instead.
"""

import os

from cluster import Cluster
from s3 import Bucket
from verdict import judge, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
hiccups = set()


def interfere(request):
    if request.command == "HEAD" and request.key in hiccups:
        hiccups.remove(request.key)
        return request.answer(503 if CONTROL else 404)


bucket.interfere = interfere
ARCHIVE, cluster = "s3://bucket/chat", Cluster(1, shards=2)
cluster.cli("send", "alice/1", "deleted by mistake", check=True)
first = cluster.cli("backup", "--to", ARCHIVE, check=True).stdout.split()[1]
cluster.cli("channel", "purge", "alice/", "--force", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)

hiccups.add(f"chat/backups/{first}/manifest")
pruned = cluster.cli("backup", "prune", ARCHIVE, "--keep-within", "14d")
say("The prune:", pruned.returncode, pruned.stdout.strip(), pruned.stderr.strip())
hiccups.clear()
restored = cluster.cli(
    "restore",
    "--from",
    ARCHIVE,
    "--backup",
    first,
    "--undelete",
    "--as-copy",
    "--data",
    f"{cluster.root}/copy",
)
judge(
    restored.returncode == 0,
    f"After the prune, a restore of the first backup ends with {restored.returncode}. {restored.stderr}",
)
