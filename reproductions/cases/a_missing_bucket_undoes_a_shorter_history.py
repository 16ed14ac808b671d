"""A topic's `history` is shortened while the bucket answers 404 NoSuchBucket for 4 s. No pack is lost.

docs/semantics.md: once the change is answered, the new `history` holds for every channel, so a read message stays for at most
1.25 times as long. docs/cold-history.md: while the bucket fails, the change "may not be answered until the bucket is back".
"""

# CONTROL=1 has the bucket answer 503 instead.
import asyncio
import http.server
import os
import threading
import time

from cluster import Cluster
from verdict import judge, require, say

import runnel

CONTROL, HISTORY = os.environ.get("CONTROL") == "1", 24


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version, objects, failure = "HTTP/1.1", {}, None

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
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.failure:
            return self.answer(*self.failure)
        self.objects[self.path] = body
        self.answer(200)

    def do_GET(self):
        if self.failure:
            return self.answer(*self.failure)
        if (body := self.objects.get(self.path)) is None:
            return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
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
    "AWS_ACCESS_KEY_ID": "key",
    "AWS_SECRET_ACCESS_KEY": "secret",
    "NO_PROXY": "*",
}


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    async with runnel.Client(cluster.servers) as client:
        await client.admin.create_topic("chat", groups=[], history=90 * 86400, idle=90 * 86400)
        await client.send("c", "old", topic="chat")
        sent = time.time()
        await asyncio.sleep(HISTORY * 1.25)
        await client.send("c", "new", topic="chat")
        # An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(2)
        require(any(name.endswith(".cold") for name in Bucket.objects), "No pack was written.")
        await run("cluster", "erase")

        Bucket.failure = (503, b"") if CONTROL else (404, b"<Error><Code>NoSuchBucket</Code></Error>")
        change = client.admin.set_topic("chat", history=HISTORY, timeout=30)
        await asyncio.sleep(4)
        say("The change was answered during the outage:", change.done())
        Bucket.failure = None
        await change
        await asyncio.sleep(3)
        held, age = [it.text for it in (await client.read("c", topic="chat")).messages], time.time() - sent
        require("new" in held, "The machine was too slow, and the new message has left the history too.")
        judge(
            "old" not in held,
            f"Under a history of {HISTORY} s, when the old message was {age:.0f} s old, a read gave {held}.",
        )


asyncio.run(main())
