"""An AG-UI agent edits a document of 20 kB, and sends its state after each of 60 edits. It then asks for an approval.

docs/build/turns-frameworks.md: "At each interrupt the turn waits." docs/build/turns-agents.md: "An answer may have 32 MiB". This one has 1.2 MB,
in parts of 20 kB, and the same run completes if it asks nothing.
"""

# CONTROL=1 makes 10 edits. Run `clients/python/test-adapters` first, or name a site-packages folder with its requirements in ADAPTERS_PATH.
import asyncio
import glob
import os
import pathlib
import sys

from cluster import Cluster
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
try:
    from ag_ui import core

    from runnel.adapters import ag_ui
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

EDITS = 10 if os.environ.get("CONTROL") else 60


async def agent(input):
    ids = {"thread_id": input.thread_id, "run_id": input.run_id}
    yield core.RunStartedEvent(**ids)
    for edit in range(EDITS):
        yield core.StateSnapshotEvent(snapshot={"document": 20_000 * "x", "edit": edit})
    asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="publish", reason="tool_call")])
    yield core.RunFinishedEvent(**ids, outcome=asking if input.messages[-1].content == "ask" else None)


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _serving = asyncio.create_task(turns.serve(lambda turn: ag_ui.run(agent, turn, name="a")))
        for name in ("silent", "ask"):
            await turns.send(name, name)
        require(
            await comes_to(turns, "silent", ["completed"], 20), "The run that asks nothing did not complete."
        )
        is_waiting = await comes_to(turns, "ask", ["waiting"], 10)
        [turn] = await turns.read("ask")
        judge(
            is_waiting,
            f"After {EDITS} edits and an interrupt, the turn is {turn['status']}, with the error {turn['error']}.",
        )


asyncio.run(main())
