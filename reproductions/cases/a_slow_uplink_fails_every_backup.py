"""Over a sound link of 25 Mbit/s to the bucket, a backup of three nodes sends its first files again and again, and then fails.

Twelve files of 16 MiB share the link, and each is given up after 30 s although it is making progress. The link needs 80 s for the whole
backup. A failure takes just over three minutes. With CONTROL=1 the backup has the same link and `--streams 1`.
"""

import asyncio
import http.server
import os
import re
import subprocess
import threading
import time
import urllib.parse

from cluster import BIN, Cluster, sh
from verdict import judge, require

import runnel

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
uploads = []


def interfere(request):
    if request.command == "PUT":
        uploads.append(len(request.body))
        return len(request.body) < int(request.headers["Content-Length"])


cluster = Cluster(3, shards=12)


async def fill():
    async with runnel.Client(cluster.servers) as client:
        for _ in range(2):
            for first in range(0, 1200, 100):
                await asyncio.gather(
                    *(
                        client.send(f"chat-{n}", os.urandom(96 << 10), timeout=60)
                        for n in range(first, first + 100)
                    )
                )


asyncio.run(fill())
sh(
    "ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 25mbit"
)
sh(
    "tc qdisc add dev lo parent 1:1 pfifo limit 200 && tc filter add dev lo parent 1: protocol ip u32 match ip dport 9000 0xffff flowid 1:1"
)
began = time.time()
command = [BIN, "backup", "-s", cluster.servers, "--to", "s3://bucket/chat", *["--streams", "1"] * CONTROL]
status = subprocess.run(command, timeout=420).returncode
sent, stored = sum(uploads) >> 20, sum(map(len, list(objects.values()))) >> 20
require(sent > 100, f"The link has carried only {sent} MiB.")
judge(
    status == 0,
    f"After {time.time() - began:.0f} s the backup ends with {status}. It has sent at least {sent} MiB, and the bucket has {stored} MiB.",
)
