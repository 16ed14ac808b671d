"""A handler runs two named AG-UI agents, each with a tool that needs approval. Nothing crashes, so each approved tool must run once.

CONTROL=1 has the second agent ask for no approval.
It needs `ag-ui-protocol` and `fastapi`: run `clients/python/test-adapters` first, or name a Python that has them in ADAPTERS_PYTHON.
"""

import asyncio
import os
import sys
from collections.abc import AsyncIterator
from functools import partial
from importlib.util import find_spec
from pathlib import Path

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Part, Turn, Turns

if not find_spec("ag_ui"):
    python = os.environ.get(
        "ADAPTERS_PYTHON", f"{Path(runnel.__file__).parents[2]}/adapter-tests/.venv/bin/python"
    )
    require(os.path.exists(python) and python != sys.executable, "Set ADAPTERS_PYTHON.")
    os.execv(python, [python, __file__])

from ag_ui import core

from runnel.adapters import ag_ui

effects: list[str] = []


async def agent(tool: str, input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
    ids = {"thread_id": input.thread_id, "run_id": input.run_id}
    if input.resume or (tool == "email" and os.environ.get("CONTROL")):
        effects.append(tool)
        yield core.TextMessageChunkEvent(message_id="m", delta=f"{tool} done. ")
        yield core.RunFinishedEvent(**ids)
    else:
        interrupts = [core.Interrupt(id=tool, reason="tool_call")]
        yield core.RunFinishedEvent(**ids, outcome=core.RunFinishedInterruptOutcome(interrupts=interrupts))


async def answer(turn: Turn) -> AsyncIterator[Part]:
    for tool in ("refund", "email"):
        async for part in ag_ui.run(partial(agent, tool), turn, name=tool):
            yield part


async def main() -> None:
    turns = await Turns.open(await runnel.Client(Cluster(3, shards=3).servers))
    serving = asyncio.create_task(turns.serve(answer))
    await turns.send("42", "Refund my order, and confirm that by mail.", id="a")

    async def approve() -> bool:
        [turn] = await turns.read("42")
        if turn["wait"]:
            await turns.reply("42", "a", {"approved": True}, name=turn["wait"]["name"])
        return turn["status"] == "completed"

    require(await until(approve, 20), "The turn did not complete.")
    [turn] = await turns.read("42")
    serving.cancel()
    judge(effects == ["refund", "email"], f"The tools that ran: {effects}. The answer: {turn['text']!r}.")


asyncio.run(main())
