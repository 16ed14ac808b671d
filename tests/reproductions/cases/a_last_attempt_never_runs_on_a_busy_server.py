"""`runnel turns serve` has a topic with `--max-attempts 1`, and steady, light traffic. One handler's response breaks off once.

docs/build/turns-any-language.md: "A last attempt that ran beside another is not counted, and is made again with no other beside it."
So that turn must come to an end.
"""

# CONTROL=1 keeps the default of 3 attempts.
import asyncio
import http.server
import itertools
import json
import os
import subprocess
import threading
import time

from cluster import BIN, Cluster
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        turn = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["turn"]
        self.send_response(200)
        self.end_headers()
        time.sleep(2)
        if (turn["content"], turn["attempt"]) != ("unlucky", 1):
            self.wfile.write(b'"ok"\n{"done": true}\n')

    def log_message(self, *_):
        pass


async def main():
    cluster, handler = Cluster(3, shards=1), http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler)
    threading.Thread(target=handler.serve_forever, daemon=True).start()
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client, max_attempts=3 if os.environ.get("CONTROL") else 1)
        flags = [
            "--handler",
            "http://127.0.0.1:8080",
            "--authorize",
            "everybody",
            "--servers",
            cluster.servers,
        ]
        subprocess.Popen([BIN, "turns", "serve", *flags])

        async def others():
            for number in itertools.count():
                await turns.send(f"other-{number}", "hello")
                await asyncio.sleep(0.5)

        _traffic = asyncio.create_task(others())
        require(await comes_to(turns, "other-0", ["completed"], 20), "The server answers nothing.")
        await turns.send("c", "unlucky")
        await comes_to(turns, "c", ["completed"], 60)
        [turn] = await turns.read("c")
        judge(
            turn["status"] != "running",
            f"The turn is {turn['status']} in attempt {turn['attempt']}, after up to 60 s.",
        )


asyncio.run(main())
