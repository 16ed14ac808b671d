"""An innocent turn has lost one server to an ordinary kill. One poison message then comes, which kills its process after 3 s.

docs/build/turns.md: "Innocent turns are delayed, but not parked by one poison message." docs/tutorial.md: "a third death counts only for a turn
that alone can have caused it". CHANGELOG.md: "One poison message takes no other turn to three `failures`, and parks none under
`runnel turns serve`."
"""

# CONTROL=1 leaves out the kill. MODE=library has the tutorial's check in the library's server, in place of `runnel turns serve`.
import asyncio
import http.server
import json
import logging
import os
import subprocess
import sys
import time

import runnel
from runnel.turns import Turns

IS_LIBRARY, WORDS, FUSE = os.environ.get("MODE") == "library", 300, float(os.environ.get("FUSE", 3))


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        print(f"{asked['conversation']} begins with {asked['failures']} failures", flush=True)
        self.send_response(200)
        self.end_headers()
        if asked["turn"]["content"] == "crash":
            time.sleep(FUSE)
            os._exit(139)
        self.wfile.write(b'{"resume": true}\n')
        for number in range(len(asked["turn"]["text"].split()), WORDS):
            time.sleep(0.1)
            self.wfile.write(f'"{number} "\n'.encode())
        self.wfile.write(b'{"done": true}\n')

    def log_message(self, *_):
        pass


async def answer(turn):
    print(f"{turn.conversation} begins with {turn.failures} failures", flush=True)
    if turn.failures >= 3:
        raise RuntimeError("this message has killed three servers")
    if turn.content == "crash":
        await asyncio.sleep(FUSE)
        os._exit(139)
    for number in range(len(turn.resume().split()), WORDS):
        await asyncio.sleep(0.1)
        yield f"{number} "


async def serve(servers):
    logging.disable(logging.CRITICAL)
    async with runnel.Client(servers) as client:
        await (await Turns.open(client)).serve(answer)


async def main():
    from cluster import BIN, Cluster
    from turn_servers import comes_to, statuses, until
    from verdict import judge, require

    cluster, processes = Cluster(3, shards=3), []

    async def supervise():
        while True:
            processes.append(await asyncio.create_subprocess_exec(sys.executable, __file__, cluster.servers))
            await processes[-1].wait()

    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _supervisor = asyncio.create_task(supervise())
        if not IS_LIBRARY:
            subprocess.Popen(
                [BIN, "turns", "serve", "--handler", "http://127.0.0.1:8080", "--authorize", "everybody"],
                env=os.environ | {"RUNNEL_SERVERS": cluster.servers},
                stderr=subprocess.DEVNULL,
            )
        await asyncio.sleep(5)
        await turns.send("innocent", "hello")
        require(await comes_to(turns, "innocent", ["running"], 20), "The innocent turn did not begin.")
        await asyncio.sleep(1)
        if not os.environ.get("CONTROL"):
            processes[-1].kill()
        await asyncio.sleep(4)
        await turns.send("poison", "crash")

        async def ends():
            found = [(await statuses(turns, name))[0] for name in ("poison", "innocent")]
            return (
                found
                if found[0] in ("failed", "postponed") and set(found[1:]) <= {"failed", "parked", "completed"}
                else None
            )

        found = await until(ends, 120)
        require(found and found[0] != "completed", "The turns did not end.")
        judge(
            found[1] == "completed", f"The poison message is {found[0]}, and the innocent turn is {found[1]}."
        )


if sys.argv[1:] and not IS_LIBRARY:
    http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
asyncio.run(serve(sys.argv[1]) if sys.argv[1:] else main())
