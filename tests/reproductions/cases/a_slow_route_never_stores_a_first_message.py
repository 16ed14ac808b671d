"""Every POST takes 6 s to reach its route, as behind a busy proxy or a slow check of the session. Nothing is deleted.

A conversation's first message should be stored, as later ones are. With CONTROL=1 it is the conversation's second.
Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import glob
import os
import pathlib
import socket
import subprocess
import sys

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

PACKAGE = pathlib.Path(runnel.__file__).resolve().parent
ADAPTERS = glob.glob(
    os.environ.get("ADAPTERS_PATH", f"{PACKAGE.parents[1]}/adapter-tests/.venv/lib/*/site-packages")
)
NAMES = [f"ada/{number}" for number in range(5)]
SERVER = """
import asyncio, uvicorn
from fastapi import FastAPI
from runnel.turns.fastapi import router
async def answer(turn):
    yield "Hello"
app = FastAPI()
app.include_router(router(answer, authorize="everybody"), prefix="/chat")
async def slow(scope, receive, send):
    if scope.get("method") != "POST":
        return await app(scope, receive, send)
    body = await receive()
    await asyncio.sleep(6)
    async def buffered():
        return body
    await app(scope, buffered, send)
uvicorn.run(slow, host="127.0.0.1", port=22501, log_level="critical")
"""
PAGE = """
const [, module, ...names] = process.argv;
const { Conversation } = await import(`data:text/javascript,${encodeURIComponent((await import("node:fs")).readFileSync(module, "utf8"))}`);
const ends = await Promise.all(names.map(async (name) => {
  const page = new Conversation(`http://127.0.0.1:22501/chat/${name}`, () => {});
  while (page.connection !== "connected" || (process.env.CONTROL && !page.turns.length)) await new Promise((it) => setTimeout(it, 20));
  return page.send("Hello").then(() => "ok", (error) => error.name);
}));
console.log([...new Set(ends)].join(", "));
process.exit();
"""


def listens():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", 22501)) == 0


async def serve(cluster):
    env = os.environ | {
        "PYTHONPATH": ":".join([str(PACKAGE.parent), *ADAPTERS]),
        "RUNNEL_SERVERS": cluster.servers,
    }
    server = subprocess.Popen([sys.executable, "-c", SERVER], env=env)
    require(await until(listens, 60), "The server did not start. Set ADAPTERS_PATH.")
    return server


async def main():
    cluster = Cluster(3, shards=3)
    turns = await Turns.open(await runnel.Client(cluster.servers))
    await serve(cluster)
    if os.environ.get("CONTROL"):
        await asyncio.gather(*(turns.send(name, "Earlier") for name in NAMES))
    command = ["node", "--input-type=module", "-e", PAGE, PACKAGE / "turns/browser.js", *NAMES]
    page = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    ends = (await asyncio.to_thread(page.stdout.readline)).strip()
    await asyncio.sleep(2)
    stored = sum([turn["content"] == "Hello" for name in NAMES for turn in await turns.read(name)])
    judge(stored == len(NAMES), f"{stored} of {len(NAMES)} messages are stored. The pages got: {ends}.")


asyncio.run(main())
