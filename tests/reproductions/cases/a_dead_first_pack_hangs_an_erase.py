"""A user is purged and erased while some shards upload their first packs, which have only that user's messages.

Nothing was trimmed, no extent is partly dead, and the bucket works. So `runnel cluster erase` must end.
"""

# CONTROL=1 lets the uploads end before the erase begins.
import os
import threading
import time

from cluster import Cluster
from s3 import Bucket, Request
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket, uploads = Bucket(), []


def interfere(request: Request) -> None:
    if request.command == "PUT" and request.key.endswith(".cold"):
        uploads.append(gate := threading.Event())
        gate.wait(30)


def end_uploads() -> None:
    time.sleep(float(os.environ.get("FROM", 0.9)))
    for gate in uploads:
        gate.set()
        time.sleep(float(os.environ.get("STEP", 0.08)))


cluster = Cluster(5, shards=10)
run = lambda *words: cluster.cli(*words, check=True)
run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
run("topic", "set", "chat", "--remove-group", "default")
for number in range(60):
    run("send", f"alice/{number}", "hello", "--topic", "chat")
# An erase brings a checkpoint, to pack from.
run("cluster", "erase")
bucket.interfere = interfere
run("cluster", "set", "--cold-after", "100ms")
run("cluster", "set", "--bucket", "s3://bucket/history")
time.sleep(2)
require(uploads, "No upload has begun.")
bucket.interfere = lambda request: False
run("channel", "purge", "alice/", "--force")
ending = threading.Thread(target=end_uploads)
ending.start()
if CONTROL:
    ending.join()
began = time.time()
erased = cluster.cli("cluster", "erase", "--timeout", os.environ.get("WAIT", "40s"))
say(erased.stdout.strip()[-600:], erased.stderr.strip()[-600:])
judge(
    erased.returncode == 0,
    f"With {len(uploads)} uploads, the erase ended with {erased.returncode} after {time.time() - began:.1f} s.",
)
