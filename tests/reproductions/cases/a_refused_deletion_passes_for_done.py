"""The bucket's gateway answers a request to delete with 404, and a prune reports that it has removed what is still there.

That answer is about the request, and not about any file: S3 answers 200 for a file that is missing. A prune that says that a backup has
gone is how its deleted channels are erased. With CONTROL=1 the gateway answers 501.
"""

import os

from cluster import Cluster
from s3 import Bucket
from verdict import judge, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()


def interfere(request):
    if request.command in ("POST", "DELETE"):
        return request.answer(501 if CONTROL else 404, b"No route")


bucket.interfere = interfere
ARCHIVE, cluster = "s3://bucket/chat", Cluster(1, shards=2)
cluster.cli("send", "alice/1", "hello", check=True)
first = cluster.cli("backup", "--to", ARCHIVE, check=True).stdout.split()[1]
cluster.cli("channel", "purge", "alice/", "--force", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
pruned = cluster.cli("backup", "prune", ARCHIVE, "--keep-last", "1")
say("The prune:", pruned.returncode, pruned.stdout.strip(), pruned.stderr.strip())
is_listed = first in cluster.cli("backup", "list", ARCHIVE, check=True).stdout
judge(
    pruned.returncode or not is_listed,
    f"The prune ends with {pruned.returncode}, and the first backup is {'still' if is_listed else 'not'} listed.",
)
