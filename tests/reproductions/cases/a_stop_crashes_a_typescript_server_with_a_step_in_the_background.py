"""A TypeScript handler begins a step, streams its answer beside it, and awaits the step at the end. A user stops the turn.

The promises: "Steps may run side by side", a stop ends one turn (T4), and a call that nobody awaits is "no unhandled rejection" (L2).
The step's function never throws. With CONTROL=1 nobody stops the turn.
"""

import asyncio
import os
import pathlib
import subprocess

from cluster import Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

# The word typescript has `run` build that client.
DIST = (
    pathlib.Path(
        os.environ.get("TS_CLIENT") or pathlib.Path(runnel.__file__).resolve().parents[3] / "typescript"
    )
    / "dist"
)
WORKER = """
const [{ connect }, { Turns }] = await Promise.all(["index.js", "turns/index.js"].map((it) => import(`${process.argv[1]}/${it}`)));
const { setTimeout: sleep } = await import("node:timers/promises");
await (await Turns.open(await connect())).serve(async function* (turn) {
  const title = turn.step("title", () => sleep(2000, "A title"));
  for (let word = 0; word < 40; word++) yield await sleep(100, "word ", { signal: turn.signal });
  yield { type: "title", title: await title };
});
"""


async def main():
    os.environ["RUNNEL_SERVERS"] = Cluster(3, shards=1).servers
    turns = await Turns.open(await runnel.Client())
    server = subprocess.Popen(["node", "--input-type=module", "-e", WORKER, DIST], stderr=open("said", "w"))
    for name in ("ada/1", "bob/1"):
        await turns.send(name, "Hello")

    async def is_streaming():
        return (await turns.read("ada/1"))[0]["text"]

    require(await until(is_streaming, 30), "The answer did not begin.")
    if not os.environ.get("CONTROL"):
        await turns.stop("ada/1")
    is_answered = await comes_to(turns, "bob/1", ["completed"], 15)
    said = [line.strip() for line in open("said") if "Refused" in line and "new Refused" not in line][:1]
    judge(
        server.poll() is None and is_answered,
        f"The server's exit status is {server.poll()} {said}. Another user's turn has completed: {is_answered}.",
    )


asyncio.run(main())
