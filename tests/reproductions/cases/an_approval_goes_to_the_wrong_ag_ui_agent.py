"""A handler runs two AG-UI agents, one after the other. The first only talks. The second asks for an approval, and gets it.

docs/build/turns-frameworks.md: "At each interrupt the turn waits ... The agent is then run again, with the reply as the `payload` in `resume`."
So the reply must not go to the other agent. Refusing the second `run` before anybody is asked would do too.
"""

# CONTROL=1 leaves the first agent out. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
import asyncio
import glob
import os
import pathlib
import sys

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
from ag_ui import core

from runnel.adapters import ag_ui

resumed = []


def agent(name):
    async def run(input):
        ids, outcome = {"thread_id": input.thread_id, "run_id": input.run_id}, {}
        if input.resume:
            resumed.append(name)
        elif name == "refunds":
            interrupts = [core.Interrupt(id="refund", reason="confirmation")]
            outcome = {"outcome": core.RunFinishedInterruptOutcome(interrupts=interrupts)}
        yield core.TextMessageContentEvent(message_id=name, delta=f"[{name}]")
        yield core.RunFinishedEvent(**ids, **outcome)

    return run


async def answer(turn):
    for name in ["refunds"] if os.environ.get("CONTROL") else ["triage", "refunds"]:
        async for part in ag_ui.run(agent(name), turn, name=name):
            yield part


async def main():
    async with runnel.Client(Cluster(3, shards=1).servers) as client:
        turns = await Turns.open(client)
        server = asyncio.create_task(turns.serve(answer))
        await turns.send("c", "Refund order 7", id="a")

        async def having(*fields):
            return [turn for turn in await turns.read("c") if any(turn[field] for field in fields)]

        require(found := await until(lambda: having("wait", "ended_at"), 30), "The turn did not wait.")
        if not found[0]["wait"]:
            judge(found[0]["status"] == "failed", "Nobody was asked.")
        await turns.reply("c", "a", {"approved": True})
        require(found := await until(lambda: having("ended_at"), 30), "The turn did not end.")
        server.cancel()
        judge(
            resumed == ["refunds"],
            f"The approval for 'refunds' went to {resumed}, and the turn is {found[0]['status']}.",
        )


asyncio.run(main())
