"""A server freezes. A page's message and, later, its user's deletion each reach it first, and are repeated at another server.

The promises (T2, T25): a repeated message is stored once, and a deletion removes the conversation. The connections stay open, as behind a proxy
that passes no hang-up on. The server's `authorize` takes 0.2 s, so its stale deletion ends before its stale message begins.
With CONTROL=1 the deletion goes straight to the sound server. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import contextlib
import glob
import http.client
import json
import os
import pathlib
import signal
import socket
import subprocess
import sys

from cluster import Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

PACKAGE = pathlib.Path(runnel.__file__).resolve().parent
ADAPTERS = glob.glob(
    os.environ.get("ADAPTERS_PATH", f"{PACKAGE.parents[1]}/adapter-tests/.venv/lib/*/site-packages")
)
FROZEN, SOUND, NAMES = 22501, 22502, [f"chat{number}" for number in range(5)]
SERVER = """
import asyncio, sys, uvicorn
from fastapi import FastAPI
from runnel.turns.fastapi import router

async def authorize(request, conversation):
    await asyncio.sleep(0.2)
    return True

app, routes = FastAPI(), router(None, authorize=authorize)
app.include_router(routes, prefix="/chat")

@app.delete("/history/{name}")
async def delete(name: str):
    await routes.turns.delete(name)

uvicorn.run(app, port=int(sys.argv[1]), log_level="critical")
"""
keys, connections = [], []


async def answer(turn):
    await turn.step("pay", lambda: keys.append(turn.key("pay")))
    yield "Paid"


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def ask(ports, method, path, body=None):
    """Waits 5 s for each server, as a page does."""
    for port in ports:
        connections.append(connection := http.client.HTTPConnection("127.0.0.1", port, timeout=5))
        connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
        with contextlib.suppress(TimeoutError):
            return require(connection.getresponse().status < 300, f"{method} {path} has failed.")
    require(False, f"No server has answered {method} {path}.")


async def main():
    os.environ["RUNNEL_SERVERS"] = Cluster(3, shards=3).servers
    turns = await Turns.open(await runnel.Client())
    asyncio.create_task(turns.serve(answer))
    env = os.environ | {"PYTHONPATH": ":".join([str(PACKAGE.parent), *ADAPTERS])}
    both = (FROZEN, SOUND)
    frozen, _ = (subprocess.Popen([sys.executable, "-c", SERVER, str(port)], env=env) for port in both)
    require(await until(lambda: all(map(listens, both)), 60), "The servers did not start. Set ADAPTERS_PATH.")
    frozen.send_signal(signal.SIGSTOP)
    message = {"id": "first", "content": "A secret. Pay my bill."}
    posts = [asyncio.to_thread(ask, both, "POST", f"/chat/{it}/messages", message) for it in NAMES]
    await asyncio.gather(*posts)
    for name in NAMES:
        require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
    ports = [SOUND] if os.environ.get("CONTROL") else both
    await asyncio.gather(*(asyncio.to_thread(ask, ports, "DELETE", f"/history/{it}") for it in NAMES))
    require(not any([await turns.read(name) for name in NAMES]), "A conversation was not deleted.")
    await asyncio.sleep(2)
    frozen.send_signal(signal.SIGCONT)
    await asyncio.sleep(6)
    left = [turn["content"] for name in NAMES for turn in await turns.read(name)]
    judge(
        not left and len(keys) == len(NAMES),
        f"{len(left)} of {len(NAMES)} deleted conversations are back: {left[:1]}. {len(NAMES)} messages have paid under {len(set(keys))} keys.",
    )


asyncio.run(main())
