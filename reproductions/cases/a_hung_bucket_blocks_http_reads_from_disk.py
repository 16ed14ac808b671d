"""The bucket hangs while a backend asks over HTTP for 100 old streams of one shard. With the same token, it reads one that is on the disks.

docs/cold-history.md: while the bucket fails, "reads from the disks go on". docs/guarantees.md: "Nothing else waits for the bucket".
"""

# CONTROL=1 asks for the old streams through the Python client instead.
import asyncio
import contextlib
import http.client
import http.server
import os
import ssl
import threading
import time

from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require

import runnel

CONTROL, OLD = (
    os.environ.get("CONTROL") == "1",
    [f"old-{number}" for number in range(int(os.environ.get("CALLERS", 100)))],
)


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


def get(name):
    trust = ssl.create_default_context(cafile=os.environ["RUNNEL_TLS_CA"])
    began, connection = time.time(), http.client.HTTPSConnection(ip(1), HTTP_PORT, timeout=40, context=trust)
    connection.request(
        "GET", f"/v1/topics/chat/{name}", headers={"Authorization": f"Bearer {os.environ['RUNNEL_TOKEN']}"}
    )
    return connection.getresponse().status, round(time.time() - began, 1)


def keep_getting(name):
    while True:
        get(name)
        time.sleep(1)


async def keep_reading(client, name):
    while True:
        with contextlib.suppress(runnel.Error):
            await client.read(name, topic="chat")
        await asyncio.sleep(1)


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    os.environ.update(cluster.access)
    async with runnel.Client(cluster.servers) as client:
        await client.admin.create_topic("chat", groups=[], history=90 * 86400, idle=90 * 86400)
        await asyncio.gather(*[client.send(name, "old", topic="chat") for name in OLD])
        # An erase brings a checkpoint, to pack from.
        await asyncio.sleep(1)
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await asyncio.sleep(12)
        require(any(name.endswith(".cold") for name in Bucket.objects), "No pack was written.")
        await run("cluster", "set", "--cold-after", "15min")
        await client.send("new", "new", topic="chat")
        require(get("new")[0] == 200, "The new stream cannot be read even before the outage.")

        Bucket.do_GET = Bucket.do_HEAD = lambda self: time.sleep(300)
        readers = [asyncio.create_task(keep_reading(client, name)) for name in OLD if CONTROL]
        for name in [] if CONTROL else OLD:
            threading.Thread(target=keep_getting, args=[name], daemon=True).start()
        await asyncio.sleep(3)
        seen = [await asyncio.to_thread(get, "new") for _ in range(3)]
        judge(
            all(status == 200 and took < 3 for status, took in seen),
            f"Reads of the new stream gave these statuses and seconds: {seen}.",
        )


asyncio.run(main())
