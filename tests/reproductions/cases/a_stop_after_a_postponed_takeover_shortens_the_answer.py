"""A server and its HTTP handler die in the middle of an answer. The server is back first, so it postpones the turn once. The user then stops.

Issue 78: "A stop never shortens what a reader has seen." The stop comes just after the next attempt's first word.
CONTROL=1 has the handler back before the server.
"""

import asyncio
import contextlib
import http.server
import json
import os
import subprocess
import threading
import time

from cluster import BIN, Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

is_ready = threading.Event()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        attempt = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["turn"]["attempt"]
        self.send_response(200 if is_ready.is_set() else 503)
        self.end_headers()
        if is_ready.is_set():
            with contextlib.suppress(OSError):
                self.wfile.write(b'"old "\n' * 40 if attempt == 1 else b'"new "\n')
                time.sleep(40)

    def log_message(self, *_):
        pass


async def main():
    os.environ["RUNNEL_SERVERS"] = Cluster(1, shards=1).servers
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 22501), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    turns = await Turns.open(await runnel.Client())
    command = [BIN, "turns", "serve", "--handler", "http://127.0.0.1:22501", "--authorize", "everybody"]

    async def text():
        return (await turns.read("ada/1"))[0]["text"]

    async def shows(words):
        async def has_them():
            return await text() == words

        require(await until(has_them, 20), f"The answer is {await text()!r}.")

    is_ready.set()
    first = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    await turns.send("ada/1", "Hi")
    await shows("old " * 40)
    first.kill(), first.wait()
    if not os.environ.get("CONTROL"):
        is_ready.clear()
    subprocess.Popen(command, stdout=subprocess.DEVNULL)
    if not is_ready.is_set():
        require(await comes_to(turns, "ada/1", ["postponed"], 20), "The turn was not postponed.")
        await shows("old " * 40)
        is_ready.set()
    await shows("new ")
    await turns.stop("ada/1")
    require(await comes_to(turns, "ada/1", ["stopped"], 20), "The turn did not stop.")
    judge(await text() == "old " * 40, f"The reader saw 40 words, and the stopped turn has {await text()!r}.")


asyncio.run(main())
