"""A handler leaves its first agent's run once it has the answer, stores that, and waits. A second agent then gets the first one's approval.

CHANGELOG.md: "A second run of an agent in one turn gets neither the responses nor the approvals of the first."
"""

# CONTROL=1 reads the first run to its end. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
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
sys.path += [str(TESTS), *glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))]
try:
    from ag_ui import core

    from runnel.adapters import ag_ui
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

done = []


def agent_that_asks(deed):
    async def agent(input):
        ids = {"thread_id": input.thread_id, "run_id": input.run_id}
        if not input.resume:
            question = core.Interrupt(id="approval", reason="confirmation", message=deed)
            yield core.RunFinishedEvent(
                **ids, outcome=core.RunFinishedInterruptOutcome(interrupts=[question])
            )
            return
        if input.resume[0].payload is True:
            done.append(deed)
        yield core.TextMessageChunkEvent(message_id="m", delta="Done. ")
        yield core.RunFinishedEvent(**ids)

    return agent


async def answer(turn):
    parts = []
    if "state" in turn.steps:
        for part in turn.steps["state"]:
            yield part
    else:
        async for part in ag_ui.run(agent_that_asks("look up the order"), turn, name="look"):
            parts.append(part)
            yield part
            if part["type"] == "text" and not os.environ.get("CONTROL"):
                break
        await turn.step("state", lambda: parts)
    await turn.wait("next", {"message": "go on"})
    async for part in ag_ui.run(agent_that_asks("cancel the order"), turn, name="cancel"):
        yield part


async def main():
    cluster, asked = Cluster(1, shards=1), []
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _server = asyncio.create_task(turns.serve(answer))
        await turns.send("c", "About order 7", id="a")

        async def at_rest():
            return [turn for turn in await turns.read("c") if turn["ended_at"] or turn["wait"]]

        while (found := await until(at_rest, 30)) and (wait := found[0]["wait"]):
            asked.append(wait["prompt"]["message"])
            await turns.reply("c", "a", asked[-1] != "cancel the order", name=wait["name"])
        require(found and found[0]["status"] == "completed", "The turn did not complete.")
        judge(
            "cancel the order" not in done,
            f"The user was asked {asked}, and the agents did {sorted(set(done))}.",
        )


asyncio.run(main())
