"""A handler behind `runnel turns serve` gets a 413 for a step's result, stores a shorter one, and later dies in the middle of its answer.

The promise (T37): a response without a last line counts as a death, so the turn is tried again, with its stored step.
CONTROL=1 stores the shorter result at once.
"""

import asyncio
import http.server
import json
import os
import subprocess
import threading
import urllib.request

from cluster import BIN, Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

answers = []


def post(url, body):
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    try:
        answers.append(urllib.request.urlopen(request).status)
    except OSError as error:
        answers.append(getattr(error, "code", None))
    return answers[-1]


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        attempt = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()
        if "fetch" not in attempt["steps"]:
            post(attempt["steps_url"] + "/begin", {"name": "fetch"})
            for size in [1000] if os.environ.get("CONTROL") else [(1 << 20) - 40, 1000]:
                if post(attempt["steps_url"] + "/end", {"name": "fetch", "result": "x" * size}) == 204:
                    break
        self.wfile.write(b'"Here "\n')
        if attempt["turn"]["attempt"] > 1:
            self.wfile.write(b'"it is"\n{"done": true}\n')

    def log_message(self, *_):
        pass


async def main():
    os.environ["RUNNEL_SERVERS"] = Cluster(1, shards=1).servers
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 22501), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    turns = await Turns.open(await runnel.Client())
    flags = ["--handler", "http://127.0.0.1:22501", "--authorize", "everybody", "--listen", "127.0.0.1:22502"]
    subprocess.Popen([BIN, "turns", "serve", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    await turns.send("ada/1", "Fetch that page")

    async def ended():
        return [turn for turn in await turns.read("ada/1") if turn["ended_at"]]

    require(await until(ended, 40), "The turn did not end.")
    [turn] = await ended()
    require(answers[-1] == 204, f"The step was not stored: {answers}")
    judge(
        turn["status"] == "completed",
        f"The step's requests got {answers}. The turn is {turn['status']} after {turn['attempt']} attempts: {turn['error']}",
    )


asyncio.run(main())
