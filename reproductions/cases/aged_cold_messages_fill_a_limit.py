"""A topic without groups has `max_unread_bytes`. Its `history` is shortened, and most of a channel's messages, which are in the bucket, go.

docs/limits.md: without groups, that limit counts what the channel holds. It holds one small message, so a send must be accepted.
"""

# CONTROL=1 sets no bucket.
import asyncio
import http.server
import os
import threading

from cluster import Cluster
from verdict import judge, require

import runnel

CONTROL, HISTORY, LIMIT = os.environ.get("CONTROL") == "1", 24, 100_000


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
        await client.admin.create_topic(
            "chat", groups=[], history=90 * 86400, idle=90 * 86400, max_unread_bytes=LIMIT
        )
        await client.send("c", "x" * (LIMIT - 1000), topic="chat")
        await asyncio.sleep(HISTORY * 1.25)
        await client.send("c", "y" * 2000, topic="chat")
        # An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        if not CONTROL:
            await run("cluster", "set", "--cold-after", "100ms")
            await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(2)
        require(CONTROL or any(name.endswith(".cold") for name in Bucket.objects), "No pack was written.")

        await client.admin.set_topic("chat", history=HISTORY)
        await asyncio.sleep(3)
        held = [len(it.body) for it in (await client.read("c", topic="chat")).messages]
        require(held == [2000], f"The channel should hold only its second message, and has {held}.")
        try:
            await client.send("c", "hello", topic="chat")
        except runnel.Refused as error:
            judge(
                False,
                f"The channel held 2000 bytes under a limit of {LIMIT}, and a send was refused: {error}",
            )
        judge(True, "The send was accepted.")


asyncio.run(main())
