"""While one node is down, a conversation in the bucket has its first turn trimmed, and the bucket is pruned. The other two nodes are lost.

docs/disasters.md: a salvaged shard "has all that its remaining copy had received". That copy had received the second turn, which
nobody has deleted or trimmed, so it must be read after the salvage.
"""

# CONTROL=1 leaves out the prune.
import asyncio
import http.server
import os
import re
import threading
import time
import urllib.parse

from cluster import Cluster, addr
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


def list_or_get(self, get=Bucket.do_GET):
    query = dict(urllib.parse.parse_qsl(self.path.partition("?")[2]))
    if "list-type" not in query:
        return get(self)
    keys = {path.removeprefix("/bucket/"): len(body) for path, body in list(self.objects.items())}
    entries = [
        f"<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
        for key, size in keys.items()
        if key.startswith(query["prefix"])
    ]
    self.answer(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())


def delete(self):
    keys = re.findall("<Key>(.*?)</Key>", self.rfile.read(int(self.headers["Content-Length"])).decode())
    for key in keys:
        self.objects.pop(f"/bucket/{key}", None)
    self.answer(
        200,
        f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in keys)}</DeleteResult>".encode(),
    )


Bucket.do_GET, Bucket.do_POST = list_or_get, delete


async def answer(turn):
    yield "Noted."


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)

    async def await_packs(count):
        end = time.time() + 30
        while sum(name.endswith(".cold") for name in list(Bucket.objects)) < count:
            require(time.time() < end, "Too few packs were written.")
            # It brings a checkpoint, to pack from.
            await run("cluster", "prune-bucket", "--dry-run")
            await asyncio.sleep(1)
        await asyncio.sleep(2)

    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("chat", "first")
        await asyncio.sleep(4)
        between = time.time() - 1
        await turns.send("chat", "second")
        await asyncio.sleep(2)
        serving.cancel()
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        await await_packs(1)
        cluster.kill(1)
        await asyncio.sleep(3)
        require(await turns.trim("chat", time.time() - between) == 1, "The first turn was not trimmed.")
        await await_packs(2)
        if os.environ.get("CONTROL") != "1":
            pruned = await asyncio.to_thread(cluster.cli, "cluster", "prune-bucket")
            say(pruned.stdout.strip(), pruned.stderr.strip())
        require(
            [turn["content"] for turn in await turns.read("chat")] == ["second"],
            "The second turn is not read before the loss.",
        )

    cluster.kill(2, 3)
    cluster.start(1)
    await asyncio.sleep(3)
    asked = cluster.cli("cluster", "salvage", "--lost", "2,3")
    flag = re.search(r"--accept-data-loss (\w+)", asked.stdout + asked.stderr)
    require(flag, f"No salvage was offered: {asked.stderr}")
    await run("cluster", "salvage", "--lost", "2,3", "--accept-data-loss", flag[1])
    # Until its next checkpoint, a node takes a missing pack for a passing failure.
    await run("cluster", "prune-bucket", "--dry-run")
    async with runnel.Client(addr(1)) as client:
        try:
            read = [turn["content"] for turn in await (await Turns.open(client)).read("chat")]
        except runnel.Error as error:
            judge(False, f"After the salvage, a read of the conversation was refused: {error}")
        judge("second" in read, f"After the salvage the conversation has {read}.")


asyncio.run(main())
