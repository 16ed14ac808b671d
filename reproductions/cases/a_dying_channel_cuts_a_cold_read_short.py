"""A plain `read` waits for a failing bucket, while its channel is deleted and erased.

docs/reads.md: a plain read ends only at its limit, at about 1 MiB or at the channel's end, or else fails.
"""

# CONTROL=1 leaves the deletion out.
import asyncio
import http.server
import os
import threading

from cluster import Cluster
from verdict import judge, require

import runnel

CONTROL = os.environ.get("CONTROL") == "1"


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
    client = await runnel.Client(cluster.servers, timeout=30)
    await client.append("c", ["old"] * 40, topic="streams")
    await run("cluster", "erase")
    await run("cluster", "set", "--cold-after", "100ms")
    await run("cluster", "set", "--bucket", "s3://bucket/history")
    await asyncio.sleep(2)
    require(any(name.endswith(".cold") for name in Bucket.objects), "No pack was written.")
    await run("cluster", "set", "--cold-after", "never")
    await client.append("c", ["new"] * 40, topic="streams")
    await run("cluster", "erase")
    # The leader must not have the messages in memory.
    cluster.kill(*cluster.ids)
    await asyncio.to_thread(cluster.found)
    await client.inspect("c", topic="streams")

    Bucket.failure = (503, b"")
    read = client.read("c", topic="streams")
    await asyncio.sleep(0.3)
    if not CONTROL:
        await client.delete("c", topic="streams")
    await run("cluster", "erase")
    require(not read.done(), "The read did not wait for the bucket.")
    Bucket.failure = None
    try:
        page = await read
    except runnel.Refused as error:
        require(error.code.name != "UNAVAILABLE", "The erase took so long that the read gave the bucket up.")
        judge(not CONTROL, f"The read failed: {error}")
    judge(
        len(page.messages) == 80,
        f"The read gave {len(page.messages)} of 80 messages, and the end {page.end}.",
    )


asyncio.run(main())
