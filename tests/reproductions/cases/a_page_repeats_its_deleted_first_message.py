"""A page's first message is stored and answered, but the receipt of its POST is held up. The page shows the turn, and its user deletes the conversation.

The page has seen that conversation, so its repeat must not bring it back. With CONTROL=1 the message is the conversation's second.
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
const ends = await Promise.all(names.map(async (name) => {
  let isLost = false;
  // The connection of one POST goes dead once the request has passed.
  async function lossy(url, init) {
    const response = await fetch(url, init);
    if (init.method !== "POST" || !isLost) return response;
    isLost = false;
    await new Promise((_, reject) => init.signal.addEventListener("abort", () => reject(init.signal.reason)));
  }
  const page = new Conversation(`http://127.0.0.1:22501/chat/${name}`, () => {}, { fetch: lossy });
  if (process.env.CONTROL) await page.send("Hello");
  while (page.connection !== "connected" || (process.env.CONTROL && !page.turns.length)) await new Promise((it) => setTimeout(it, 20));
  isLost = true;
  return page.send("A secret").then(() => "ok", (error) => error.name);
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
    command = ["node", "--input-type=module", "-e", PAGE, PACKAGE / "turns/browser.js", *NAMES]
    page = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    for name in NAMES:
        require(
            await comes_to(turns, name, ["completed"] * (2 if os.environ.get("CONTROL") else 1), 30),
            "A turn did not end.",
        )
    await asyncio.sleep(1)
    await asyncio.gather(*map(turns.delete, NAMES))
    ends = (await asyncio.to_thread(page.stdout.readline)).strip()
    await asyncio.sleep(1)
    back = [(turn["content"], turn["status"]) for name in NAMES for turn in await turns.read(name)]
    judge(
        not back,
        f"{len(back)} of {len(NAMES)} deleted conversations are back: {back[:1]}. The pages got: {ends}.",
    )


asyncio.run(main())
