"""Under `runnel turns serve`, a poison message makes its handler answer 500 and exit. Its user sends it three times. Another user's turn is parked.

CONTROL=1 exits without the 500. With TORN=1 it dies in the middle of a line instead.
"""

import asyncio
import http.server
import json
import os
import subprocess
import sys
import time
from pathlib import Path


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        mark = Path(f"begun-{body['conversation']}")
        if body["turn"]["content"] == "poison" and not mark.exists():
            mark.touch()
            if os.environ.get("TORN"):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(b'"half a li')
            elif not os.environ.get("CONTROL"):
                self.send_error(500)
            os._exit(1)
        self.send_response(200)
        self.end_headers()
        mark.touch()
        time.sleep(15 if body["turn"]["content"] == "long" else 0)
        self.wfile.write(b'"ok"\n{"done": true}\n')

    def log_message(self, *_):
        pass


async def main():
    from cluster import BIN, Cluster
    from turn_servers import comes_to, until
    from verdict import judge, require

    import runnel
    from runnel.turns import Turns

    cluster = Cluster(3, shards=2)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        subprocess.Popen(
            ["sh", "-c", 'for _ in $(seq 9); do "$0" "$1" serve; done', sys.executable, __file__]
        )
        flags = "--handler http://127.0.0.1:18080 --listen 127.0.0.1:18180 --authorize everybody"
        subprocess.Popen([BIN, "turns", "serve", *flags.split(), "--servers", cluster.servers])
        await turns.send("innocent", "long")
        for number in range(3):
            require(await until(Path("begun-innocent").exists, 40), "The innocent turn did not begin.")
            Path("begun-innocent").unlink()
            await asyncio.sleep(2)
            await turns.send(f"poison-{number}", "poison")
        is_completed = await comes_to(turns, "innocent", ["completed"], 35)
        names = ["innocent", "poison-0", "poison-1", "poison-2"]
        statuses = {it: (await turns.read(it))[0]["status"] for it in names}
        judge(is_completed, f"The turns are {statuses}.")


if sys.argv[1:]:
    http.server.ThreadingHTTPServer(("127.0.0.1", 18080), Handler).serve_forever()
else:
    asyncio.run(main())
