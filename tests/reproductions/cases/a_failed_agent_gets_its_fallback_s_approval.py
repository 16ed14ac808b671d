"""An agent's model is down, so the handler falls back on another agent, which asks for an approval. The first agent then gets that approval.

docs/build/turns-frameworks.md: "Each run finds its stored steps by its order in the handler". CHANGELOG.md: a run gets no approval of another.
"""

# CONTROL=1 leaves the outage out. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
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

done, errors = [], []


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


outages = [] if os.environ.get("CONTROL") else [OSError("the model is down")]


async def main_agent(input):
    if outages:
        raise outages.pop()
    async for event in agent_that_asks("cancel the order")(input):
        yield event


async def answer(turn):
    try:
        async for part in ag_ui.run(main_agent, turn, name="main"):
            yield part
    except OSError:
        yield "I can't change orders just now. "
    try:
        async for part in ag_ui.run(agent_that_asks("open a ticket"), turn, name="fallback"):
            yield part
    except Exception as error:
        errors.append(error)
        raise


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
        require(found, "The turn did not end.")
        # Without names, the second run may be refused.
        is_refused = [(type(it), "give each a `name`" in str(it)) for it in errors] == [(ValueError, True)]
        require(found[0]["status"] == "completed" or is_refused, f"The turn has failed of {errors}.")
        judge(
            "cancel the order" not in done,
            f"The user was asked {asked}, and the agents did {sorted(set(done))}.",
        )


asyncio.run(main())
