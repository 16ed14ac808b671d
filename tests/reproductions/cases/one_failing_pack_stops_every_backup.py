"""The bucket answers 500 for one pack of cold history. Every backup then saves nothing, not even the new messages on the nodes' disks.

The promise (docs/operate/backups.md): "If something can't be read, the command saves the rest, and ends with status 1."
The trigger: the storage reports a lost object as an error of its own. With CONTROL=1 the object is simply missing.
"""

import os
import time

from cluster import Cluster, addr
from operator_steps import back_up, founded_by_init
from s3 import Bucket
from verdict import judge, require, say

bucket = Bucket()
cluster = founded_by_init(3, shards=3)
archive = f"{cluster.root}/archive"
cluster.cli("cluster", "set", "--bucket", "s3://bucket/history", check=True)
cluster.cli("cluster", "set", "--cold-after", "1s", check=True)
back_up(cluster)
cluster.cli("send", "old", "an old message", check=True)
cluster.cli("consume", "old", "-n", 1, check=True)
end = time.time() + 60
while not bucket.packs():
    require(time.time() < end, "Nothing has moved to the bucket.")
    time.sleep(0.2)
time.sleep(3)
(pack,) = bucket.packs()
if os.environ.get("CONTROL"):
    del bucket.objects[pack]
else:
    error = b"<Error><Code>InternalError</Code></Error>"
    bucket.interfere = lambda request: request.key == pack and request.answer(500, error)

cluster.cli("send", "new", "a new order", check=True)
for flags in ([], ["--full"]):
    taken = cluster.cli("backup", "--to", archive, *flags)
    say(f"The backup with {flags} ended with {taken.returncode}. {taken.stdout}{taken.stderr}")

copy = Cluster(1, start=False, listen=lambda node: addr(9), advertise=lambda node: addr(9))
words = ["--from", archive, "--as-copy", "--accept-data-loss", "--address", addr(9), "--data", copy.data(1)]
copy.cli("restore", *words, check=True)
copy.found()
read = copy.cli("read", "new")
judge(
    "a new order" in read.stdout,
    f"After two more backups, a restore answers for another channel: {read.stdout}{read.stderr}",
)
