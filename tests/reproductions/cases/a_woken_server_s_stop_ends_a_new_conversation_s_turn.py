"""A server freezes with a stop that has a key. That is repeated elsewhere, and the conversation is deleted and begun again.

The promise (T4): a stop ends one turn, also when it is repeated with its `key`. With CONTROL=1 the conversation is not deleted.
"""

import asyncio
import http.client
import json
import os
import signal
import socket
import subprocess

from cluster import BIN, Cluster
from turn_servers import comes_to, statuses, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

PORT = 22501


async def answer(turn):
    yield "A word"
    await asyncio.Event().wait()


def listens():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PORT)) == 0


async def main():
    servers = Cluster(3, shards=3).servers
    turns = await Turns.open(await runnel.Client(servers))
    options = f"--handler http://127.0.0.1:{PORT + 1}/ --authorize everybody --listen 127.0.0.1:{PORT}"
    frozen = subprocess.Popen([BIN, "turns", "serve", "--servers", servers, *options.split()])
    require(await until(listens, 60), "The server did not start.")
    frozen.send_signal(signal.SIGSTOP)
    await asyncio.sleep(1)
    asyncio.create_task(turns.serve(answer))
    await turns.send("chat", "first")
    late = http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
    late.request("POST", "/chat/chat/stop", json.dumps({"key": "k"}), {"Content-Type": "application/json"})
    await asyncio.sleep(5)
    await turns.stop("chat", key="k")
    require(await comes_to(turns, "chat", ["stopped"], 20), "The turn was not stopped.")
    if not os.environ.get("CONTROL"):
        await turns.delete("chat")
    await turns.send("chat", "second")

    async def runs():
        return (await statuses(turns, "chat"))[-1] == "running"

    require(await until(runs, 30), "The second turn did not begin.")
    frozen.send_signal(signal.SIGCONT)
    await asyncio.to_thread(late.getresponse)
    await asyncio.sleep(3)
    judge(await runs(), f"The turns are {await statuses(turns, 'chat')}.")


asyncio.run(main())
