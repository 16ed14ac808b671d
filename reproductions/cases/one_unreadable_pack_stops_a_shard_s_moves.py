"""One pack can't be fetched, and its shard then moves nothing more to the bucket, although that takes every upload.

The bucket answers 500 for that pack alone, as SeaweedFS does for an object on a dead volume server. The pack has a trimmed conversation,
whose rest is to be packed again, and every pass ends there. A channel's read messages must move once it has been quiet for `cold_after`,
or the disks fill. With CONTROL=1 the pack is missing altogether, and gets 404.
"""

import asyncio
import http.server
import os
import re
import threading
import time
import urllib.parse

from cluster import Cluster
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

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
unreadable, refusals = set(), []


def interfere(request):
    if request.key in unreadable:
        refusals.append(request.key)
        return request.answer(404 if CONTROL else 500)


cluster = Cluster(1, shards=1)


def run(*words):
    return cluster.cli(*words, check=True)


def packs():
    return {it for it in list(objects) if it.endswith(".cold")}


async def answer(turn):
    yield "Noted."


def move_to_bucket():
    run("cluster", "erase")  # It takes a checkpoint, from which packs are made.
    run("cluster", "set", "--cold-after", "100ms")
    run("cluster", "set", "--bucket", "s3://bucket/history")
    for _ in range(2):
        time.sleep(1.5)
        run("cluster", "erase")
    # This stands for the minutes between two passes.
    run("cluster", "set", "--cold-after", "never")


async def trim_a_cold_conversation():
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        for text in ["first", "second"]:
            began = time.time()
            await turns.send("old", text)
            await asyncio.sleep(3)
        serving.cancel()
        await asyncio.to_thread(move_to_bucket)
        require(await turns.trim("old", time.time() - began + 0.5) == 1, "No turn was trimmed.")


asyncio.run(trim_a_cold_conversation())
run("topic", "create", "chat", "--history", "90d", "--idle", "90d")
require(packs(), "Nothing has moved.")
unreadable |= packs()
run("send", "-t", "chat", "new", "hello")
run("consume", "-t", "chat", "new", "-n", "1")
run("cluster", "erase")
run("cluster", "set", "--cold-after", "100ms")
end = time.time() + 45
while packs() == unreadable and time.time() < end:
    time.sleep(1)
require(refusals or packs() != unreadable, "The pack was never asked for.")
say(cluster.log(1))
judge(
    packs() != unreadable,
    f"{len(packs() - unreadable)} packs were written, and the old one was asked for {len(refusals)} times.",
)
