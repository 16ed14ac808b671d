"""A page sends a message while its region is lost. 3 s later the operator has pointed the servers at the standby, which has the conversation.

The promise (T2): a page repeats a message for 30 s, and it is stored once. Nobody deletes anything.
With CONTROL=1 the servers come back at the first cluster. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import glob
import os
import pathlib
import socket
import subprocess
import sys

from cluster import PORT, Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

PACKAGE = pathlib.Path(runnel.__file__).resolve().parent
ADAPTERS = glob.glob(
    os.environ.get("ADAPTERS_PATH", f"{PACKAGE.parents[1]}/adapter-tests/.venv/lib/*/site-packages")
)
NAMES = [f"ada/{number}" for number in range(5)]
SERVER = """
import uvicorn
from fastapi import FastAPI
from runnel.turns.fastapi import router
async def answer(turn):
    yield "Hello"
app = FastAPI()
app.include_router(router(answer, authorize="everybody"), prefix="/chat")
uvicorn.run(app, host="127.0.0.1", port=22501, log_level="critical")
"""
PAGE = """
const [, module, ...names] = process.argv;
const { Conversation } = await import(`data:text/javascript,${encodeURIComponent((await import("node:fs")).readFileSync(module, "utf8"))}`);
const pages = names.map((name) => new Conversation(`http://127.0.0.1:22501/chat/${name}`, () => {}, { onError() {} }));
await Promise.all(pages.map((page) => page.send("first")));
await new Promise((resolve) => process.stdin.once("data", resolve));
const began = Date.now();
const ends = await Promise.all(pages.map((page) => page.send("second").then(() => "ok", (error) => `${error.name} (${error.cause?.message})`)));
console.log([...new Set(ends)].join(", "), "after", Date.now() - began, "ms");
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


def elsewhere(node):
    return f"127.0.1.{10 + node}:{PORT}"


async def main():
    first, standby = Cluster(3, shards=3), Cluster(3, shards=3, listen=elsewhere, advertise=elsewhere)
    turns, copies = [await Turns.open(await runnel.Client(it.servers)) for it in (first, standby)]
    # As in any cluster that has been in use, other conversations have come and gone.
    for number in range(60):
        await turns.send(f"bob/{number}", "?")
        await turns.delete(f"bob/{number}")
    server = await serve(first)
    command = ["node", "--input-type=module", "-e", PAGE, PACKAGE / "turns/browser.js", *NAMES]
    page = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for name in NAMES:
        require(await comes_to(turns, name, ["completed"], 30), "A turn did not end.")
    await copies.import_([line async for line in turns.export()])
    await asyncio.sleep(1)
    server.kill()
    if not os.environ.get("CONTROL"):
        first.end()
        first, turns = standby, copies
    page.stdin.write("\n")
    page.stdin.flush()
    await asyncio.sleep(3)
    await serve(first)
    ends = (await asyncio.to_thread(page.stdout.readline)).strip()
    stored = sum([[it["content"] for it in await turns.read(name)] == ["first", "second"] for name in NAMES])
    judge(stored == len(NAMES), f"{stored} of {len(NAMES)} messages are stored. The pages got: {ends}.")


asyncio.run(main())
