"""Two AG-UI pages show the same interrupt. One approves it. The other cancels it later, while the approved tool runs, or at the next question.

docs/build/turns-frameworks.md: "A reply that no longer counts gets 409." docs/build/turns-agents.md: "The first reply counts."
So the late cancel must get 409, and must neither cut the approved tool short nor answer a question that its page has not seen.
"""

# CONTROL=1 has the second page decline with a payload instead. Run `clients/python/test-adapters` first, or name a
# site-packages folder with its requirements in ADAPTERS_PATH.
import asyncio
import glob
import json
import os
import pathlib
import sys
import urllib.error
import urllib.request

from cluster import Cluster
from turn_servers import statuses, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += [str(TESTS), *glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))]
try:
    from ag_ui.core import RunAgentInput
    from fastapi import FastAPI
    from model_server import serving

    from runnel.adapters import ag_ui
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

LATE = {"status": "resolved", "payload": False} if os.environ.get("CONTROL") else {"status": "cancelled"}
tools = {}


async def answer(turn):
    async def transfer():
        tools[turn.conversation] = "half done"
        await asyncio.sleep(2)
        tools[turn.conversation] = "done"

    if await turn.wait("transfer", "May I move the money?"):
        await turn.step("transfer", transfer)
        yield "It is moved."
        await turn.wait("receipt", "Shall I send a receipt?")


def run(url, thread, *resume):
    """Gives the status, and the run's last event."""
    messages = [{"id": "a", "role": "user", "content": "Move it"}]
    body = {
        "threadId": thread,
        "runId": "r",
        "messages": messages,
        "tools": [],
        "context": [],
        "resume": resume,
    }
    try:
        with urllib.request.urlopen(
            urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"}),
            timeout=30,
        ) as response:
            return response.status, [json.loads(line[5:]) for line in response if line.startswith(b"data:")][
                -1
            ]
    except urllib.error.HTTPError as error:
        return error.code, None


async def main():
    cluster, app, seen = Cluster(3, shards=1), FastAPI(), {}

    @app.post("/")
    async def route(input: RunAgentInput):
        return await ag_ui.respond(turns, input.thread_id, input)

    async with runnel.Client(cluster.servers) as client, serving(app) as url:
        turns = await Turns.open(client)
        _server = asyncio.create_task(turns.serve(answer))
        for thread in ("during the tool", "at the next question"):
            _, last = await asyncio.to_thread(run, url, thread)
            interrupt = {"interruptId": last["outcome"]["interrupts"][0]["id"]}
            approval = asyncio.create_task(
                asyncio.to_thread(run, url, thread, interrupt | {"status": "resolved", "payload": True})
            )
            require(await until(lambda: thread in tools, 20), "The approved tool did not start.")  # noqa: B023
            if thread == "at the next question":
                await approval
            status, _ = await asyncio.to_thread(run, url, thread, interrupt | LATE)
            await approval
            await asyncio.sleep(2.5)
            seen[thread] = (status, tools[thread], *await statuses(turns, thread))
        judge(
            set(seen.values()) == {(409, "done", "waiting")},
            f"The late cancel's status, the tool and the turn are {seen}.",
        )


asyncio.run(main())
