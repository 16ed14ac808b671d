"""A handler behind `runnel turns serve` does just what the guide says, and its step's result has 1.2 MB.

docs/build/turns-any-language.md: after any other answer than 204, "end the response without a last line". That counts as a death, so the
step runs again and again, and the turn never ends. In the libraries the step raises, and the turn fails. With CONTROL=1 the result has 0.9 MB.
"""

import asyncio
import http.server
import json
import os
import subprocess
import threading
import urllib.request

from cluster import BIN, Cluster
from turn_servers import statuses, until
from verdict import judge

import runnel
from runnel.turns import Turns

runs, answers = [], set()


def is_accepted(url, body):
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    try:
        return urllib.request.urlopen(request).status == 204
    except OSError as error:
        answers.add(getattr(error, "code", None))
        return False


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        attempt = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()
        if "fetch" not in attempt["steps"]:
            if not is_accepted(attempt["steps_url"] + "/begin", {"name": "fetch"}):
                return
            runs.append(attempt["key"])
            page = "x" * (900_000 if os.environ.get("CONTROL") else 1_200_000)
            if not is_accepted(attempt["steps_url"] + "/end", {"name": "fetch", "result": page}):
                return
        self.wfile.write(b'"Here it is"\n{"done": true}\n')

    def log_message(self, *_):
        pass


async def main():
    os.environ["RUNNEL_SERVERS"] = Cluster(3, shards=1).servers
    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 22501), Handler).serve_forever, daemon=True
    ).start()
    turns = await Turns.open(await runnel.Client())
    serving = [
        BIN,
        "turns",
        "serve",
        "--handler",
        "http://127.0.0.1:22501",
        "--authorize",
        "everybody",
        "--listen",
        "127.0.0.1:22502",
    ]
    subprocess.Popen(serving, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    await turns.send("ada/1", "Fetch that page")
    await turns.send("ada/1", "Are you there?")

    async def has_ended():
        return (await statuses(turns, "ada/1"))[0] in ("completed", "failed")

    is_well = await until(has_ended, 60)
    judge(
        is_well,
        f"The first turn's step has run {runs.count(runs[0])} times, with the refusals {answers}. The turns are {await statuses(turns, 'ada/1')}.",
    )


asyncio.run(main())
