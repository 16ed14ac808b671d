"""An archive is mirrored to a second S3 server, under the same bucket name. One plan restores its node from each, and both serve under one id.

docs/operate/disasters.md: "A copy of it is refused", and "A plan restores each node once". With CONTROL=1 the mirror has another prefix.
"""

import os

import s3
from cluster import Cluster, addr
from operator_steps import REPLACE
from verdict import judge, say

ARCHIVE = "s3://bucket/chat"
PREFIX = "mirror-" if os.environ.get("CONTROL") == "1" else ""
primary = s3.Bucket()
cluster = Cluster(1, shards=1)
cluster.cli("send", "chat-1", "hello", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
cluster.kill(1)
plan = cluster.cli(
    "restore", "plan", *REPLACE, "--from", ARCHIVE, "--nodes", addr(1), check=True
).stdout.strip()
mirrored = {PREFIX + key: value for key, value in primary.objects.items()}


def restore_and_send(archive: str, body: str) -> str:
    site = Cluster(1, start=False)
    result = site.cli(
        "restore", "--from", archive, "--plan", plan, "--address", addr(1), "--data", site.data(1)
    )
    if result.returncode:
        return result.stderr
    site.found()
    position = site.cli("send", "--cluster", plan, "chat-1", body, check=True).stdout.strip()
    site.kill(1)
    return position


first = restore_and_send(ARCHIVE, "at the first site")
s3.PORT += 1
s3.Bucket().objects.update(mirrored)
say("The endpoint is now", os.environ["AWS_ENDPOINT_URL"])
second = restore_and_send(f"s3://bucket/{PREFIX}chat", "at the second site")
judge(
    first != second,
    f"As cluster {plan}, the first site answers a send with {first}, and the second with {second}",
)
