"""Two `runnel turns serve`, each with its own handler, answer a turn of 25 s each second. Three messages' responses always break off.

The server that is to run it alone goes on borrowing new turns, and keeps them waiting, although another has room.
docs/build/turns.md: new turns wait only "if there is only one server". No handler dies. CONTROL=1 sends one such message, and BAD=N sends N.
"""

import asyncio
import http.server
import json
import os
import subprocess
import threading
import time

from cluster import BIN, Cluster
from turn_servers import comes_to
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

WORK, SECONDS = int(os.environ.get("WORK", 25)), int(os.environ.get("SECONDS_", 80))
sent, begun = {}, {}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        begun.setdefault(body["conversation"], time.time())
        self.send_response(200)
        self.end_headers()
        if body["turn"]["content"] == "bad":
            return say("The bad message runs behind port", self.server.server_port)
        time.sleep(WORK if body["turn"]["content"] == "long" else 0)
        self.wfile.write(b'"ok"\n{"done": true}\n')

    def log_message(self, *_):
        pass


async def main():
    cluster = Cluster(3, shards=2)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        for port in (18080, 18081):
            handler = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
            threading.Thread(target=handler.serve_forever, daemon=True).start()
            flags = f"--handler http://127.0.0.1:{port} --listen 127.0.0.1:{port + 100} --authorize everybody"
            subprocess.Popen(
                [BIN, "turns", "serve", *flags.split(), "--servers", cluster.servers],
                stderr=subprocess.DEVNULL,
            )
        await turns.send("first", "quick")
        require(await comes_to(turns, "first", ["completed"], 20), "The servers answer nothing.")
        for number in range(SECONDS):
            if number == 8:
                count = 1 if os.environ.get("CONTROL") else int(os.environ.get("BAD", 3))
                await asyncio.gather(*(turns.send("bad" + "x" * it, "bad") for it in range(count)))
            await turns.send(f"user-{number}", "long")
            sent[f"user-{number}"] = time.time()
            await asyncio.sleep(1)
        waits = [begun.get(name, time.time()) - at for name, at in sent.items()]
        say("Waits:", [round(it) for it in waits])
        say("The bad turn:", [it["status"] for it in await turns.read("bad")])
        late = sum(it > 3 for it in waits)
        judge(
            not late,
            f"{late} of {len(waits)} other users' turns waited over 3 s to begin, and one for {max(waits):.1f} s.",
        )


asyncio.run(main())
