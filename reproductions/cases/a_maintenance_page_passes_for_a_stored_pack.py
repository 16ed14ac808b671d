"""A gateway before the bucket shows its maintenance page for a while, and the messages that move meanwhile are lost for good.

The page is a static file, so it has an ETag. The gateway first redirects to it, as nginx does with `return 303`, and then gives it in
place, as with `error_page 502 =200`. The bucket never sees those uploads. While it fails, messages that are due must stay on the disks.
With CONTROL=1 the gateway answers 503 instead.
"""

import http.server
import os
import re
import threading
import time
import urllib.parse

from cluster import Cluster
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
        sorted(objects),
    )
    lost[status] = len(failures)
judge(
    not any(lost.values()),
    f"With the bucket back, {lost[303]} of the first 5 channels can't be read, and {lost[200]} of the second 5.",
)
