"""The archive's storage fails for five seconds during `cluster erase`. The command gives up, and no earlier backup can be restored.

The promise (docs/reference/operations.md): "a command outlasts 30 s of errors". Running the erase again ends with 0, and mends nothing.
The trigger: the errors begin just after the erasure's backup has been written. With CONTROL=1 they begin just before that.
"""

import json
import os
import time

from operator_steps import founded_by_init
from s3 import Bucket, Request
from verdict import judge, require, say

ARCHIVE = "s3://bucket/chat"
OUTAGE_SECONDS = 5

bucket = Bucket()
cluster = founded_by_init(3, shards=3)
cluster.cli("send", "alice/42", "hello", check=True)
for _ in range(2):
    cluster.cli("backup", "--to", ARCHIVE, check=True)
cluster.cli("channel", "purge", "alice/", "--force", check=True)
outage_began = 0.0


def interfere(request: Request) -> bool:
    global outage_began
    if os.environ.get("CONTROL"):
        is_due = request.command == "PUT" and request.key.endswith("/manifest")
    else:
        is_written = sum(key.endswith("/manifest") for key in list(bucket.objects)) == 3
        is_due = is_written and not request.key.endswith("/manifest")
    if is_due and not outage_began:
        outage_began = time.time()
    return time.time() < outage_began + OUTAGE_SECONDS and request.answer(
        503, b"<Error><Code>SlowDown</Code></Error>"
    )


bucket.interfere = interfere
words = ["cluster", "erase", "--archive", ARCHIVE, "--prefix", "alice/"]
first = cluster.cli(*words)
say(first.stderr + first.stdout)
require(outage_began, "The storage has not failed.")
time.sleep(OUTAGE_SECONDS)
second = cluster.cli(*words, check=True)
say(second.stderr + second.stdout)
listed = cluster.cli("backup", "list", ARCHIVE, "--json", check=True).stdout.splitlines()
states = [json.loads(line)["state"] for line in listed]
judge(
    first.returncode == 0 and "blocked" not in states,
    f"The erase ended with {first.returncode}, and its repeat with 0. The backups are {states}.",
)
