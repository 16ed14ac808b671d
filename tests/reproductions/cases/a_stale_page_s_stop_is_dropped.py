"""A page posts to a server whose token may only send, and watches through another, which is down for the moment.

Its conversation is deleted. It sends a message, and stops it. The stop must act, or else fail.
With CONTROL=1 the first server's token may read too. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import glob
import os
import pathlib
import socket
import subprocess
import sys

from cluster import BIN, Cluster, sh
from turn_servers import comes_to, statuses, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

PACKAGE = pathlib.Path(runnel.__file__).resolve().parent
ADAPTERS = glob.glob(
    os.environ.get("ADAPTERS_PATH", f"{PACKAGE.parents[1]}/adapter-tests/.venv/lib/*/site-packages")
)
NAMES = [f"ada/{number}" for number in range(5)]
SERVER = """
import sys, uvicorn
from fastapi import FastAPI
from runnel.turns.fastapi import router
app = FastAPI()
app.include_router(router(None, authorize="everybody"), prefix="/chat")
uvicorn.run(app, host="127.0.0.1", port=int(sys.argv[1]), log_level="critical")
"""
PAGE = """
const [, module, ...names] = process.argv;
const { Conversation } = await import(`data:text/javascript,${encodeURIComponent((await import("node:fs")).readFileSync(module, "utf8"))}`);
const routed = (url, init) => fetch(`http://127.0.0.1:${init.method === "POST" ? 22501 : 22502}${url}`, init);
const pages = names.map((name) => new Conversation(`/chat/${name}`, () => {}, { fetch: routed, onError() {} }));
await Promise.all(pages.map((page) => page.send("short")));
await new Promise((resolve) => process.stdin.once("data", resolve));
const ends = await Promise.all(pages.map((page) => page.send("long").then(() => page.stop()).then(() => "ok", String)));
console.log([...new Set(ends)].join(", "));
process.exit();
"""


async def answer(turn):
    yield "Hello"
    await asyncio.sleep(60 * (turn.content == "long"))


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


async def main():
    cluster = Cluster(3, shards=3, secure=True)
    os.environ.update(
        cluster.access, RUNNEL_SERVERS=cluster.servers, PYTHONPATH=":".join([str(PACKAGE.parent), *ADAPTERS])
    )
    turns = await Turns.open(await runnel.Client())
    asyncio.create_task(turns.serve(answer))
    rights = "--send --read" if os.environ.get("CONTROL") else "--send"
    token = sh(f"cd {cluster.root} && '{BIN}' token create web {rights} --topic '*' --expires 1h").strip()
    subprocess.Popen([sys.executable, "-c", SERVER, "22501"], env=os.environ | {"RUNNEL_TOKEN": token})
    reader = subprocess.Popen([sys.executable, "-c", SERVER, "22502"])
    require(
        await until(lambda: listens(22501) and listens(22502), 60),
        "The servers did not start. Set ADAPTERS_PATH.",
    )
    command = ["node", "--input-type=module", "-e", PAGE, PACKAGE / "turns/browser.js", *NAMES]
    page = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for name in NAMES:
        require(await comes_to(turns, name, ["completed"], 30), "A turn did not end.")
    await asyncio.sleep(1)
    reader.kill()
    await asyncio.gather(*map(turns.delete, NAMES))
    page.stdin.write("\n")
    page.stdin.flush()
    ends = (await asyncio.to_thread(page.stdout.readline)).strip()
    await asyncio.sleep(4)
    found = [it for name in NAMES for it in await statuses(turns, name)]
    judge(
        found == ["stopped"] * len(NAMES), f"The messages and stops gave {ends}, and the turns are {found}."
    )


asyncio.run(main())
