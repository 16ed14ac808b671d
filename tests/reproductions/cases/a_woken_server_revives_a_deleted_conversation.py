"""A server freezes with a page's message. The page repeats it at another, is answered, and its user deletes the conversation.

The promises (T2, T25): a repeated message is stored once, and a deletion removes the conversation. The page has closed its connection to
the frozen server, which wakes after 8 s. With CONTROL=1 it wakes before the deletion.
Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import glob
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
PORTS, NAMES = (22501, 22502), [f"ada/{number}" for number in range(5)]
SERVER = """
import sys, uvicorn
from fastapi import FastAPI
from runnel.turns.fastapi import router
app = FastAPI()
app.include_router(router(None, authorize="everybody"), prefix="/chat")
uvicorn.run(app, host="127.0.0.1", port=int(sys.argv[1]), log_level="critical")
"""
# Its balancer gives each message first to the frozen server.
PAGE = """
const [, module, frozen, sound, ...names] = process.argv;
const { Conversation } = await import(`data:text/javascript,${encodeURIComponent((await import("node:fs")).readFileSync(module, "utf8"))}`);
await Promise.all(names.map((name) => {
  let posts = 0;
  const balanced = (url, init) => fetch(`http://127.0.0.1:${init.method === "POST" && !posts++ ? frozen : sound}${url}`, init);
  return new Conversation(`/chat/${name}`, () => {}, { fetch: balanced }).send("A secret. Pay my bill.");
}));
process.exit();
"""
keys = []


async def answer(turn):
    await turn.step("pay", lambda: keys.append(turn.key("pay")))
    yield "Paid"


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


async def main():
    os.environ["RUNNEL_SERVERS"] = Cluster(3, shards=3).servers
    turns = await Turns.open(await runnel.Client())
    asyncio.create_task(turns.serve(answer))
    env = os.environ | {"PYTHONPATH": ":".join([str(PACKAGE.parent), *ADAPTERS])}
    frozen, _ = (subprocess.Popen([sys.executable, "-c", SERVER, str(port)], env=env) for port in PORTS)
    require(
        await until(lambda: all(map(listens, PORTS)), 60), "The servers did not start. Set ADAPTERS_PATH."
    )
    frozen.send_signal(signal.SIGSTOP)
    page = ["node", "--input-type=module", "-e", PAGE, PACKAGE / "turns/browser.js", *map(str, PORTS), *NAMES]
    require((await asyncio.to_thread(subprocess.run, page)).returncode == 0, "The page could not send.")
    for name in NAMES:
        require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
    if os.environ.get("CONTROL"):
        frozen.send_signal(signal.SIGCONT)
        await asyncio.sleep(3)
    await asyncio.gather(*map(turns.delete, NAMES))
    await asyncio.sleep(2)
    frozen.send_signal(signal.SIGCONT)
    await asyncio.sleep(4)
    left = [turn["content"] for name in NAMES for turn in await turns.read(name)]
    judge(
        not left and len(keys) == len(NAMES),
        f"{len(left)} of {len(NAMES)} deleted conversations are back: {left[:1]}. {len(NAMES)} messages have paid under {len(set(keys))} keys.",
    )


asyncio.run(main())
