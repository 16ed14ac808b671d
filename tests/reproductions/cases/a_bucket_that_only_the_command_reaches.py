"""`cluster set --bucket` succeeds where the command runs, but no node can reach that bucket. No message may be lost meanwhile.

docs/operate/cold-history.md: the command "tries the bucket from where it runs", and the bucket "can't be changed or removed".
"""

import time

from cluster import Cluster
from operator_steps import back_up
from s3 import PORT, Bucket
from verdict import judge, require

bucket = Bucket()
endpoint = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{PORT + 1}"}
cluster = Cluster(3, shards=1, env=lambda _: endpoint)
bodies = [f"message-{number}" for number in range(10)]
cluster.cli("topic", "create", "chat", "--idle", "90d", "--history", "90d", check=True)
for body in bodies:
    cluster.cli("send", "-t", "chat", "c", body, check=True)
cluster.cli("consume", "-t", "chat", "c", "-n", len(bodies), check=True)


def read_after_a_while() -> list[str]:
    """An erasure brings a checkpoint to pack from, and then removes the local copies of what was packed."""
    cluster.cli("cluster", "erase", "--ignore-backups", check=True)
    time.sleep(8)
    cluster.cli("cluster", "erase", "--ignore-backups", check=True)
    back_up(cluster)
    return cluster.cli("read", "-t", "chat", "c", "--raw").stdout.split()


cluster.cli("cluster", "set", "--cold-after", "100ms", check=True)
cluster.cli("cluster", "set", "--bucket", "s3://bucket/history", check=True)
without = read_after_a_while()
require(not bucket.packs(), "A node has reached the bucket.")
cluster.kill(*cluster.ids)
endpoint.clear()
cluster.found()
mended = read_after_a_while()
require(bucket.packs(), "No pack was written once the nodes could reach the bucket.")
judge(
    without == mended == bodies,
    f"A read gave {len(without)} messages without the bucket, and {len(mended)} with it.",
)
