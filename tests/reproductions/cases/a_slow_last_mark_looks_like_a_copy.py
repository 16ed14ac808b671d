"""A node is restarted in good order. The bucket takes 3 s over the writes that it gets during the stop.

docs/operate/cold-history.md: no copy exists, so a prune must work. CONTROL=1 leaves the bucket quick.
"""

import os
import signal
import time

from cluster import Cluster
from s3 import Bucket
from verdict import judge, require

bucket = Bucket()
cluster = Cluster(1, shards=1)
for words in (
    "topic create chat --history 90d --idle 90d",
    "topic set chat --remove-group default",
    "send c old --topic chat",
    "cluster erase",
    "cluster set --cold-after 100ms",
    "cluster set --bucket s3://bucket/history",
):
    cluster.cli(*words.split(), check=True)
time.sleep(12)
require(bucket.packs(), "No pack was written.")
if not os.environ.get("CONTROL"):
    bucket.interfere = lambda request: request.command == "PUT" and time.sleep(3)
cluster.kill(1, sig=signal.SIGTERM)
bucket.interfere = lambda request: False
cluster.start(1)
require(cluster.comes_to_rest(), "The node did not start again.")
cluster.cli("channel", "delete", "c", "--topic", "chat", check=True)
pruned = bucket.prune_twice(cluster.cli)
judge(not bucket.packs(), f"The prune said: {pruned.stdout}{pruned.stderr}")
