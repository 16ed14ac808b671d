"""A TypeScript handler waits for an approval, and beside that runs the steps that tell the approver. The last of those does not run.

The promise (`Turn.wait`): the attempt is aborted "once its other steps have ended", and "steps may run side by side". Python runs them.
The trigger: `Promise.all([wait, step])`, or a second step that follows the first without a pause. With CONTROL=1 the steps are
awaited before the wait. With MODE=python the same two handlers run in Python, which passes.
With MODE=nested the Python steps are inside `asyncio.wait_for`, and are dropped too.
"""

import asyncio
import os
import pathlib
import subprocess

from cluster import Cluster
from turn_servers import comes_to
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
const { writeFile } = await import("node:fs/promises");
await (await Turns.open(await connect())).serve(async function* (turn) {
  const ask = () => turn.wait("approval");
  const notify = () => turn.step("notify", () => writeFile(turn.conversation, "Please approve"));
  const draftAndNotify = async () => (await turn.step("draft", () => "A mail"), notify());
  if (process.env.CONTROL) await draftAndNotify().then(ask);
  else if (turn.content === "wait first") await Promise.all([ask(), notify()]);
  else await Promise.all([draftAndNotify(), ask()]);
  yield "Approved";
});
"""


async def answer(turn):
    async def notify():
        await turn.step("notify", lambda: pathlib.Path(turn.conversation).write_text("Please approve"))

    async def draft_and_notify():
        await turn.step("draft", lambda: "A mail")
        await notify()

    if os.environ.get("MODE") == "nested":
        await asyncio.gather(turn.wait("approval"), asyncio.wait_for(notify(), 10))
    elif turn.content == "wait first":
        await asyncio.gather(turn.wait("approval"), notify())
    else:
        await asyncio.gather(draft_and_notify(), turn.wait("approval"))
    yield "Approved"


async def main():
    os.environ["RUNNEL_SERVERS"] = Cluster(3, shards=1).servers
    turns = await Turns.open(await runnel.Client())
    if os.environ.get("MODE"):
        asyncio.create_task(turns.serve(answer))
    else:
        subprocess.Popen(["node", "--input-type=module", "-e", WORKER, DIST])
    kinds = {f"{kind} {number}": kind for kind in ("wait first", "two steps") for number in range(5)}
    for name, kind in kinds.items():
        await turns.send(name, kind)
    for name in kinds:
        require(await comes_to(turns, name, ["waiting"], 30), f"The turn of {name!r} does not wait.")
    await asyncio.sleep(3)
    untold = [name for name in kinds if not os.path.exists(name)]
    judge(
        not untold,
        f"Of {len(kinds)} waiting turns, {len(untold)} have not run the step that tells the approver: {untold}.",
    )


asyncio.run(main())
