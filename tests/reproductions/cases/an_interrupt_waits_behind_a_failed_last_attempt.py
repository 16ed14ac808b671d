"""Under `runnel turns serve`, a turn's last attempt breaks beside another user's long turn. Its user then interrupts it with a new message.

docs/build/turns.md: the new turn runs at once, as it does if the old one is running or parked. CONTROL=1 leaves the other user's turn out.
"""

import asyncio
import http.server
import json
import os
import subprocess
import threading
import time

from cluster import BIN, Cluster
from turn_servers import comes_to, statuses, until
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

calls = []


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        calls.append(content := body["turn"]["content"])
        say("The handler got", content, "with failures:", body.get("failures", body["turn"].get("failures")))
        self.send_response(200)
        self.end_headers()
        for _ in range(70 if content == "long" else 1):
            self.wfile.write(b'"word "\n')
            time.sleep(1 if content == "long" else 0)
        if content != "broken":
            self.wfile.write(b'{"done": true}\n')

    def log_message(self, *_: object) -> None:
        pass


async def main() -> None:
    cluster = Cluster(1, shards=1)
    handler = http.server.ThreadingHTTPServer(("127.0.0.1", 17080), Handler)
    threading.Thread(target=handler.serve_forever, daemon=True).start()
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        flags = "--handler http://127.0.0.1:17080 --listen 127.0.0.1:17180 --authorize everybody"
        subprocess.Popen([BIN, "turns", "serve", *flags.split(), "--servers", cluster.servers])
        if not os.environ.get("CONTROL"):
            await turns.send("other", "long")
            require(await until(lambda: calls, 20), "The long turn did not begin.")
        await turns.send("c", "broken", id="broken")
        require(await until(lambda: calls.count("broken") == 3, 40), "There was no third attempt.")
        await asyncio.sleep(float(os.environ.get("AFTER", 2)))
        if os.environ.get("STOP"):
            await turns.stop("c", id="broken")
        await turns.send("c", "hello", when_busy="queue" if os.environ.get("STOP") else "interrupt")
        began = time.time()
        # These turns measure the machine's speed.
        for number in range(5):
            await turns.send(f"probe-{number}", "probe")
            require(await comes_to(turns, f"probe-{number}", ["completed"], 20), "A probe got no answer.")
            await asyncio.sleep(1)
        is_prompt = "hello" in calls
        has_run = await until(lambda: "hello" in calls, 30)
        took = time.time() - began
        say((await client.inspect("c", topic="turns")).groups["default"].paused)
        judge(
            is_prompt,
            f"After {took:.0f} s the new turn has run: {has_run}. The turns are {await statuses(turns, 'c')}.",
        )


asyncio.run(main())
