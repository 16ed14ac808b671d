"""A gateway before the bucket shows its maintenance page for a while, and the messages that move meanwhile are lost for good.

The page is a static file, so it has an ETag. The gateway first redirects to it, as nginx does with `return 303`, and then gives it in
place, as with `error_page 502 =200`. The bucket never sees those uploads. While it fails, messages that are due must stay on the disks.
With CONTROL=1 the gateway answers 503 instead.
"""

import os
import time

from cluster import Cluster
from s3 import Bucket
from verdict import judge, require, say

CONTROL = os.environ.get("CONTROL") == "1"
bucket = Bucket()
PAGE, maintenance, turned_away = b"<html>We will be back soon.</html>", None, []


def interfere(request):
    if request.path == "/maintenance.html":
        return request.answer(200, PAGE) if request.command in ("GET", "HEAD") else request.answer(405)
    if maintenance:
        turned_away.append(request.key)
        return (
            request.answer(503)
            if CONTROL
            else request.answer(maintenance, PAGE, {"Location": "/maintenance.html"})
        )


bucket.interfere = interfere
cluster, lost = Cluster(3, shards=1), {}


def run(*words):
    return cluster.cli(*words, check=True)


run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
run("cluster", "set", "--bucket", "s3://bucket/history")
for status in [303, 200]:
    run("cluster", "set", "--cold-after", "never")
    names = [f"chat-{status}-{n}" for n in range(5)]
    for name in names:
        run("send", "-t", "chat", name, name)
        run("consume", "-t", "chat", name, "-n", "1")
    run("cluster", "erase")  # It takes a checkpoint, from which packs are made.

    maintenance, turned_away, end = status, [], time.time() + 30
    run("cluster", "set", "--cold-after", "100ms")
    while not any(it.endswith(".cold") for it in turned_away):
        require(time.time() < end, "No pack was uploaded.")
        time.sleep(0.2)
    time.sleep(2)
    maintenance = None
    time.sleep(5)
    run("cluster", "erase")
    reads = {name: cluster.cli("read", "-t", "chat", name, "--raw") for name in names}
    failures = [read.stderr.strip() for name, read in reads.items() if read.stdout.strip() != name]
    say(
        f"After the gateway's {503 if CONTROL else status}:",
        set(failures),
        "The bucket has:",
        sorted(bucket.objects),
    )
    lost[status] = len(failures)
judge(
    not any(lost.values()),
    f"With the bucket back, {lost[303]} of the first 5 channels can't be read, and {lost[200]} of the second 5.",
)
