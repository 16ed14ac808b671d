"""Five bytes change in an encrypted archive's copy of a pack, and both `verify` and the restore accept it. Its message is then DAMAGED.

With a key, no change to a file may go unnoticed, and a restore checks every byte. But a copy of a pack is checked only by the CRC-32 in
its name, which needs no key and which this change keeps. With CONTROL=1 one bit changes instead.
"""

import glob
import http.server
import os
import re
import threading
import time
import urllib.parse

from cluster import Cluster, addr
from verdict import judge, require, say

CONTROL, objects = os.environ.get("CONTROL") == "1", {}


class Bucket(http.server.BaseHTTPRequestHandler):
    """As much of S3 as Runnel uses. `interfere` sees each request first, and says whether it has answered."""

    protocol_version = "HTTP/1.1"

    def answer(self, status, body=b"", headers={}):
        self.send_response(status)
        for name, value in (
            {"Content-Length": len(body), "ETag": '"1"', "Last-Modified": self.date_time_string()} | headers
        ).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)
        return True

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        self.key, query = (
            url.path.removeprefix("/bucket").lstrip("/"),
            dict(urllib.parse.parse_qsl(url.query)),
        )
        self.body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        if interfere(self):
            return
        if self.command == "PUT":
            if self.headers["If-None-Match"] and self.key in objects:
                return self.answer(412)
            objects[self.key] = self.body
            self.answer(200)
        elif self.command == "POST":
            keys = re.findall("<Key>(.*?)</Key>", self.body.decode())
            for key in keys:
                objects.pop(key, None)
            self.answer(
                200,
                f"<DeleteResult>{''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in keys)}</DeleteResult>".encode(),
            )
        elif "list-type" in query:
            prefix, entries = query.get("prefix", ""), {}
            for key, body in sorted(it for it in list(objects.items()) if it[0].startswith(prefix)):
                if "delimiter" in query and (end := key.find("/", len(prefix))) >= 0:
                    entries[key[:end]] = f"<CommonPrefixes><Prefix>{key[: end + 1]}</Prefix></CommonPrefixes>"
                else:
                    entries[key] = (
                        f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                    )
            self.answer(
                200, f"<ListBucketResult>{''.join(sorted(entries.values()))}</ListBucketResult>".encode()
            )
        elif (body := objects.get(self.key)) is None:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif self.headers["Range"]:
            first, last = map(int, self.headers["Range"][6:].split("-"))
            self.answer(
                206,
                body[first : last + 1],
                {"Content-Range": f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"},
            )
        else:
            self.answer(200, body)

    do_GET = do_HEAD = do_PUT = do_POST = handle_request

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_):
        pass


threading.Thread(target=Server(("127.0.0.1", 9000), Bucket).serve_forever, daemon=True).start()
for name in [it for it in os.environ if it.startswith("AWS_")]:
    del os.environ[name]
os.environ |= {
    "AWS_ENDPOINT_URL": "http://127.0.0.1:9000",
    "AWS_ACCESS_KEY_ID": "key",
    "AWS_SECRET_ACCESS_KEY": "secret",
    "NO_PROXY": "*",
}


def interfere(request):
    pass


cluster = Cluster(1, shards=1)
archive, key = f"{cluster.root}/archive", ["--key-file", f"{cluster.root}/key"]
open(key[1], "w").write(os.urandom(32).hex())


def run(*words):
    return cluster.cli(*words, check=True)


run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
run("send", "-t", "chat", "chat-1", "hello")
run("consume", "-t", "chat", "chat-1", "-n", "1")
run("cluster", "erase")  # It takes a checkpoint, from which packs are made.
run("cluster", "set", "--cold-after", "100ms")
run("cluster", "set", "--bucket", "s3://bucket/history")
for _ in range(2):
    time.sleep(1.5)
    run("cluster", "erase")
run("backup", "--to", archive, *key)
copies = glob.glob(f"{archive}/backups/*/*.cold")
require(copies, "The backup has no pack.")
# Adding the CRC's own polynomial leaves the CRC as it was.
pack, change = open(copies[0], "rb").read(), 1 if CONTROL else 0x1DB710641
open(copies[0], "wb").write((int.from_bytes(pack, "little") ^ change).to_bytes(len(pack), "little"))

verified = cluster.cli("backup", "verify", archive, *key)
cluster.kill(1)
os.rename(cluster.data(1), f"{cluster.root}/original")
restored = cluster.cli("restore", "--from", archive, "--data", cluster.data(1), "--address", addr(1), *key)
if restored.returncode == 0:
    cluster.start(1)
    require(cluster.comes_to_rest(20), f"The restored node did not start: {cluster.log(1, 2)}")
    say("A read:", cluster.cli("read", "-t", "chat", "chat-1").stderr.strip())
judge(
    verified.returncode and restored.returncode,
    f"`verify` ends with {verified.returncode}, and the restore with {restored.returncode}.",
)
