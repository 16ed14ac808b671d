"""The nodes and the removers have been upgraded, and the server of turns is still of 38686322. A trimmer and a deleter are killed halfway.

The promises (T40, turns-feed.md): every trim and deletion has its event, and "if the remover dies halfway, a server finishes its work".
A proxy kills each remover as it sends its event. Set EARLIER to the program of 38686322. CONTROL=1 runs this build as the server.
"""

import asyncio
import contextlib
import os
import subprocess
import sys

from cluster import BIN, Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

REMOVER = """
import asyncio, sys, runnel
from runnel.turns import Turns
async def main():
    turns = await Turns.open(await runnel.Client(sys.argv[1]))
    await (turns.trim("ada/trim", 0) if sys.argv[2] == "trim" else turns.delete("ada/delete"))
asyncio.run(main())
"""
removers: list[subprocess.Popen] = []
require("EARLIER" in os.environ, "Set EARLIER.")


async def copy(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 20):
            if removers and (b'"type":"trimmed","key"' in data or b'"type":"deleted","key"' in data):
                return removers.pop().kill()
            writer.write(data)


async def relay(reader, writer):
    with contextlib.suppress(OSError):
        node_s = await asyncio.open_connection("127.0.0.11", 22001)
        await asyncio.gather(copy(reader, node_s[1]), copy(node_s[0], writer))


async def main():
    await asyncio.start_server(relay, "127.0.0.11", 22000)
    cluster = await asyncio.to_thread(Cluster, 1, shards=2, listen=lambda _: "127.0.0.11:22001")
    turns = await Turns.open(await runnel.Client(cluster.servers))
    await turns.subscribe("search")
    await turns.import_(
        [{"conversation": f"ada/{it}", "id": "1", "content": "Hi"} for it in ("trim", "delete")]
    )
    for kind in ("trim", "delete"):
        removers.append(remover := subprocess.Popen([sys.executable, "-c", REMOVER, cluster.servers, kind]))
        require(await asyncio.to_thread(remover.wait, 20) == -9, "A remover was not killed.")
    program = BIN if os.environ.get("CONTROL") else os.environ["EARLIER"]
    flags = ["--servers", cluster.servers, "--handler", "http://127.0.0.1:1", "--authorize", "everybody"]
    subprocess.Popen([program, "turns", "serve", *flags], stdout=subprocess.DEVNULL)
    events = set()
    sink = asyncio.create_task(
        turns.consume("search", lambda batch: events.update(it["type"] for it in batch))
    )
    await until(lambda: len(events) == 2, 15)
    await asyncio.sleep(1)
    left = [len(await turns.read(f"ada/{it}")) for it in ("trim", "delete")]
    state = await asyncio.to_thread(cluster.cli, "channel", "inspect", "ada/delete", "--topic", "turns")
    sink.cancel()
    is_closed = "closed" in state.stdout.lower()
    judge(
        not is_closed and [not count for count in left] == [it in events for it in ("trimmed", "deleted")],
        f"The trimmed and the deleted conversation have {left} turns, the feed has {sorted(events)}, and closed is {is_closed}.",
    )


asyncio.run(main())
