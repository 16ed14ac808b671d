"""A user comes back to a conversation that has moved to the bucket, and sends a message while the bucket answers 503.

docs/cold-history.md: while the bucket fails, sends "go on", and a turn in an old conversation only "can't begin, since its worker
replays that". So the message must be stored, and be answered once the bucket is back.
"""

# CONTROL=1 leaves the bucket working.
import asyncio
import http.server
import os
import threading

from cluster import Cluster
from turn_servers import comes_to, statuses
from verdict import judge, require, say

import runnel
from runnel.turns import Turns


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


async def answer(turn):
    yield "Noted."


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("chat", "first")
        require(await comes_to(turns, "chat", ["completed"], 20), "The first turn was not answered.")
        # An erase brings a checkpoint, to pack from.
        await asyncio.sleep(1)
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(12)
        require(any(name.endswith(".cold") for name in Bucket.objects), "No pack was written.")

        Bucket.failure = None if os.environ.get("CONTROL") == "1" else (503, b"")
        try:
            await turns.send("chat", "second")
        except runnel.Error as error:
            say(type(error).__name__, error)
        Bucket.failure = None
        judge(
            await comes_to(turns, "chat", ["completed"] * 2, 15),
            f"After two sends the turns are {await statuses(turns, 'chat')}.",
        )
        serving.cancel()


asyncio.run(main())
