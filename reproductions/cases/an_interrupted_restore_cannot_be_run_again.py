"""A node's restore is interrupted while it waits for the bucket's last answer, and is then refused for good.

If a restore is interrupted, no node starts on that folder, and it can be run again. With CONTROL=1 it is interrupted one request earlier.
"""

import http.server
import os
import re
import signal
import subprocess
import threading
import urllib.parse

from cluster import BIN, Cluster, addr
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
is_armed, is_waiting, may_answer = False, threading.Event(), threading.Event()


def interfere(request):
    if is_armed and (request.key.endswith(".pack") if CONTROL else request.command == "PUT"):
        is_waiting.set()
        may_answer.wait()


ARCHIVE, cluster = "s3://bucket/chat", Cluster(3, shards=2)
cluster.cli("send", "chat-1", "hello", check=True)
cluster.cli("backup", "--to", ARCHIVE, check=True)
cluster.kill(1, 2, 3)
planned = cluster.cli("restore", "plan", "--from", ARCHIVE, "--nodes", cluster.servers, check=True)
plan = re.search("[0-9a-f]{16}", planned.stdout)[0]
restore = [
    "restore",
    "--from",
    ARCHIVE,
    "--plan",
    plan,
    "--address",
    addr(1),
    "--data",
    f"{cluster.root}/restored",
]

is_armed = True
first = subprocess.Popen([BIN, *restore])
require(is_waiting.wait(30), "The restore did not get that far.")
first.send_signal(signal.SIGTERM)
first.wait()
is_armed = False
may_answer.set()
say("The folder has:", os.listdir(f"{cluster.root}/restored"))
again = cluster.cli(*restore)
judge(again.returncode == 0, f"Run again, the restore ends with {again.returncode}. {again.stderr}")
