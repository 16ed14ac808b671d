"""`runnel turns serve` has a handler that one poison message crashes, and that is restarted. Forty innocent turns of 20 s run beside it.

docs/build/turns-any-language.md sends such a turn to docs/build/turns.md, "A poison message", which says: "Innocent turns are delayed, but not
parked by one poison message."
"""

# CONTROL=1 has the same handler run by the library, in servers that the poison message crashes likewise.
import asyncio
import collections
import http.server
import json
import os
import subprocess
import sys
import time

import runnel
from runnel.turns import Turns

INNOCENT, PAIRS = [f"innocent-{number}" for number in range(40)], int(os.environ.get("PAIRS", 2))


class Handler(http.server.BaseHTTPRequestHandler):
    """`count N` takes a tenth of a second for each of N numbers, and `crash N` then ends the process."""

    def do_POST(self):
        turn = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["turn"]
        kind, number = turn["content"].split()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"resume": true}\n')
        for next_number in range(len(turn["text"].split()), int(number)):
            time.sleep(0.1)
            self.wfile.write(f'"{next_number} "\n'.encode())
        if kind == "crash":
            time.sleep(0.3)
            os._exit(139)
        self.wfile.write(b'{"done": true}\n')

    def log_message(self, *_):
        pass


async def supervise(port):
    while True:
        await (await asyncio.create_subprocess_exec(sys.executable, __file__, str(port))).wait()


async def main():
    from cluster import BIN, Cluster
    from turn_servers import Fleet, statuses, until
    from verdict import judge, require, say

    cluster = Cluster(3, shards=3)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        if os.environ.get("CONTROL"):
            fleet = Fleet(cluster, PAIRS)
            require(await fleet.ready(), "The servers did not start.")
            _supervisors = [asyncio.create_task(fleet.supervise())]
        else:
            _supervisors = [asyncio.create_task(supervise(8080 + pair)) for pair in range(PAIRS)]
            for pair in range(PAIRS):
                flags = [
                    "--handler",
                    f"http://127.0.0.1:{8080 + pair}",
                    "--listen",
                    f"127.0.0.1:{7500 + pair}",
                    "--authorize",
                    "everybody",
                ]
                subprocess.Popen(
                    [BIN, "turns", "serve", *flags],
                    env=os.environ | {"RUNNEL_SERVERS": cluster.servers},
                    stderr=subprocess.DEVNULL,
                )
            await asyncio.sleep(3)
        for name in INNOCENT:
            await turns.send(name, "count 200")
        await asyncio.sleep(1)
        await turns.send("poison", "crash 3")

        async def ends():
            found = [(await statuses(turns, name))[0] for name in ("poison", *INNOCENT)]
            return (
                found
                if set(found) <= {"parked", "postponed", "completed"} and "postponed" not in found[1:]
                else None
            )

        found = await until(ends, 100)
        require(
            found and found[0] == "postponed",
            f"The turns did not end: {[await statuses(turns, name) for name in ('poison', *INNOCENT)]}",
        )
        say(
            [
                (turn["status"], turn["attempt"])
                for name in ("poison", *INNOCENT)
                for turn in await turns.read(name)
            ]
        )
        judge(
            "parked" not in found[1:],
            f"The poison message backs off, and the innocent turns are {dict(collections.Counter(found[1:]))}.",
        )


if sys.argv[1:]:
    http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
asyncio.run(main())
