"""Forty old conversations are trimmed while the bucket takes 3 s for each read. Then a channel that never moved is deleted and erased.

docs/guarantees.md: "Nothing else waits for the bucket, except the answer to a change of `history`". So `runnel cluster erase`, which
takes about 2 s here, must end within 45 s.
"""

# CONTROL=1 leaves the bucket quick.
import asyncio
import http.server
import os
import threading
import time

from cluster import Cluster
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

CONTROL, NAMES = os.environ.get("CONTROL") == "1", [f"chat-{number}" for number in range(40)]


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
        await asyncio.gather(*[turns.send(name, "first") for name in NAMES])
        await asyncio.sleep(4)
        between = time.time() - 1
        await asyncio.gather(*[turns.send(name, "second") for name in NAMES])
        await asyncio.sleep(2)
        serving.cancel()
        # An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(2)
        require(any(name.endswith(".cold") for name in Bucket.objects), "No pack was written.")
        await run("cluster", "set", "--cold-after", "never")
        for name in NAMES:
            require(await turns.trim(name, time.time() - between) == 1, "A turn was not trimmed.")
        await run("cluster", "erase")

        if not CONTROL:
            quick = Bucket.do_GET
            Bucket.do_GET = lambda self: (time.sleep(3), quick(self))
        await run("cluster", "set", "--cold-after", "100ms")
        await asyncio.sleep(2)
        await client.send("alice", "secret")
        await client.delete("alice", force=True)
        began = time.time()
        erased = await asyncio.to_thread(cluster.cli, "cluster", "erase", "--timeout", "45s")
        say(erased.stdout.strip(), erased.stderr.strip().rpartition("\n")[2])
        judge(
            erased.returncode == 0,
            f"The erase ended with {erased.returncode} after {time.time() - began:.0f} s.",
        )


asyncio.run(main())
