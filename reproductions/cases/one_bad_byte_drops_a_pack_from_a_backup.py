"""One byte of a pack changes in the bucket, and a backup then lacks all of that pack's channels, although the cluster reads all but one.

A backup must have every retained message, cold history included. CONTROL=1 changes no byte.
"""

import http.server
import os
import threading
import time

from cluster import Cluster, addr
from verdict import judge, require, say

CONTROL, objects = os.environ.get("CONTROL") == "1", {}


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, status, body=b"", headers={}):
        self.send_response(status)
        for name, value in (
            {"Content-Length": len(body), "ETag": '"1"', "Last-Modified": self.date_time_string()} | headers
        ).items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_PUT(self):
        objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(200)

    def do_GET(self):
        if (body := objects.get(self.path)) is None:
            return self.answer(404)
        if not self.headers["Range"]:
            return self.answer(200, body)
        first, last = map(int, self.headers["Range"][6:].split("-"))
        self.answer(206, body[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(body)}"})

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


threading.Thread(
    target=http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Bucket).serve_forever, daemon=True
).start()
for name in [it for it in os.environ if it.startswith("AWS_")]:
    del os.environ[name]
os.environ |= {
    "AWS_ENDPOINT_URL": "http://127.0.0.1:9000",
    "AWS_ENDPOINT_URL_S3": "http://127.0.0.1:9000",
    "AWS_ACCESS_KEY_ID": "key",
    "AWS_SECRET_ACCESS_KEY": "secret",
    "NO_PROXY": "*",
}
cluster = Cluster(1, shards=1)


def run(*words):
    return cluster.cli(*words, check=True)


def read(topic, name):
    return cluster.cli("read", "-t", topic, name, "--raw")


def move_to_bucket(count):
    """Gives the packs, once there are so many."""
    time.sleep(1)
    run("cluster", "erase")  # It takes a checkpoint, from which packs are made.
    run("cluster", "set", "--cold-after", "100ms")
    run("cluster", "set", "--bucket", "s3://bucket/history")
    end = time.time() + 25
    while len(packs := [it for it in list(objects) if it.endswith(".cold")]) < count:
        require(time.time() < end, "Too few packs were written.")
        run("cluster", "erase")
    time.sleep(1)
    run("cluster", "erase")
    return packs


names = [f"chat-{n}" for n in range(20)]
run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
for name in names:
    run("send", "-t", "chat", name, name)
    run("consume", "-t", "chat", name, "-n", "1")
pack = move_to_bucket(1)[0]
if not CONTROL:
    objects[pack] = objects[pack][:-1] + bytes([objects[pack][-1] ^ 1])
readable = [it for it in names if read("chat", it).stdout.strip() == it]
require(len(readable) >= 19, f"Only {len(readable)} channels can be read.")
backup = cluster.cli("backup", "--to", f"{cluster.root}/archive")
say("The backup:", backup.returncode, backup.stdout[-400:], backup.stderr[-400:])
cluster.kill(1)
os.rename(cluster.data(1), f"{cluster.root}/original")
run(
    "restore",
    "--from",
    f"{cluster.root}/archive",
    "--data",
    cluster.data(1),
    "--address",
    addr(1),
    "--accept-data-loss",
)
cluster.start(1)
require(cluster.comes_to_rest(15), f"The restored node did not start: {cluster.log(1, 2)}")
lost = [it for it in readable if read("chat", it).stdout.strip() != it]
judge(
    not lost,
    f"The cluster read {len(readable)} of 20 channels before its backup, and the restored one lacks {len(lost)} of those.",
)
