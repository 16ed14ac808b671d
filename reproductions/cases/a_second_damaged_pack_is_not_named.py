"""Two packs are missing from the bucket, and the log names only the one that was read first.

The messages of a deleted pack are refused with DAMAGED, and the log must name the pack. CONTROL=1 waits for 11 s between the reads.
"""

import http.server
import os
import threading
import time

from cluster import Cluster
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


for topic, history in [("one", "90d"), ("two", "80d")]:
    run("topic", "create", topic, "--history", history, "--idle", "90d")
    run("send", "-t", topic, "chat", "text")
    run("consume", "-t", topic, "chat", "-n", "1")
packs = move_to_bucket(2)
require(len(packs) == 2, "There are more than two packs.")
for pack in packs:
    del objects[pack]
first = read("one", "chat")
time.sleep(11 if CONTROL else 0)
second = read("two", "chat")
say(first.stderr, second.stderr)
require(all("damaged" in it.stderr.lower() for it in (first, second)), "A read was not refused as damaged.")
time.sleep(1 if CONTROL else 12)
unnamed = [it for it in packs if it.rpartition("/")[2] not in open(f"{cluster.root}/log1").read()]
judge(not unnamed, f"Two reads were refused as damaged, and the log lacks {len(unnamed)} of their packs.")
