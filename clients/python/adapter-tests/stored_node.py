"""Records what a release's libraries store, as the folder of a single node. `test_stored.py` opens it.

Run it with that release's program in $RUNNEL, and its library in $PYTHONPATH: `stored_node.py COMMIT`.
The test expects a reboot in between, so record in a mount namespace with another
/proc/sys/kernel/random/boot_id.
"""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator
from datetime import timedelta
from pathlib import Path
from typing import Any

from a2a.server.cluster import TaskVersion
from a2a.server.context import ServerCallContext
from a2a.types import Artifact, ListTasksRequest, Task, TaskArtifactUpdateEvent, TaskState, TaskStatus
from a2a.types import Part as TaskPart
from ag_ui import core
from agents import Agent, OpenAIChatCompletionsModel, function_tool
from claude_writer import KEY
from conftest import PATIENCE, answering, latest
from google.protobuf.json_format import MessageToDict
from model_server import StandIn, call, serving
from openai import AsyncOpenAI

import runnel
from runnel.adapters import ag_ui, openai_agents
from runnel.adapters.a2a import RunnelTaskStore
from runnel.adapters.claude import RunnelSessionStore
from runnel.turns import Handler, Part, Turn, Turns

# A folder opens only at the address that it was made for. No other test uses this one, and runs take turns.
ADDRESS = "127.64.52.6:7390"
CENTURY = timedelta(days=36_500)
NAMES = [f"ada/{leaf}" for leaf in ("steps", "edits", "trimmed", "renamed", "long", "openai", "ag-ui")]
SUBAGENT = KEY | {"subpath": "subagents/one"}


@contextlib.asynccontextmanager
async def node(folder: Path) -> AsyncIterator[runnel.Client]:
    with open(Path(tempfile.gettempdir(), f"runnel-stored-node-{os.getuid()}"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        command = [os.environ["RUNNEL"], "serve", "--listen", ADDRESS, "--data", str(folder), "--shards", "1"]
        is_new = not folder.exists()
        with subprocess.Popen(command) as process:
            try:
                if is_new:
                    subprocess.run([command[0], "cluster", "init", "--servers", ADDRESS], check=True)
                async with runnel.Client(ADDRESS, timeout=PATIENCE) as client:
                    yield client
            finally:
                process.terminate()


def handler_for(model_url: str, calls: list[str]) -> Handler:
    """Notes each tool that it runs in `calls`."""

    @function_tool(needs_approval=True)
    def refund(order: int) -> str:
        calls.append("refund")
        return f"Order {order} is refunded."

    def look_up() -> str:
        calls.append("look up")
        return "order 7"

    async def speak_ag_ui(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        calls.append("resumed run" if input.resume else "first run")
        yield core.TextMessageChunkEvent(message_id="m", delta="Published." if input.resume else "Drafted. ")
        asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason="tool_call")])
        yield core.RunFinishedEvent(thread_id="t", run_id="r", outcome=None if input.resume else asking)

    async def answer(turn: Turn) -> AsyncIterator[str]:
        if turn.content == "ask":
            turn.add_usage(tokens=3)
            yield await turn.step("look up", look_up)
            yield f" {await turn.wait('sure', 'Sure?', timeout=CENTURY)} {turn.headers['user']}"
        else:
            yield f"é {turn.content}"

    def handle(turn: Turn) -> AsyncIterator[str | Part]:
        if turn.content == "openai":
            return openai_agents.run(agent, turn, name="default", approval_timeout=CENTURY)
        if turn.content == "ag-ui":
            return ag_ui.run(speak_ag_ui, turn, name="default", approval_timeout=CENTURY)
        return answer(turn)

    model = OpenAIChatCompletionsModel("stand-in", AsyncOpenAI(base_url=model_url, api_key="none"))
    agent: Agent[Any] = Agent(name="shop", model=model, tools=[refund])
    return handle


async def read_all(client: runnel.Client) -> dict[str, Any]:
    turns, sessions = await Turns.open(client), RunnelSessionStore(client)
    return {
        "turns": {name: await turns.read(name) for name in NAMES},
        "list": await turns.list("ada/"),
        "sessions": [await sessions.load(key) for key in (KEY, SUBAGENT)],
        "tasks": MessageToDict(await RunnelTaskStore(client).list(ListTasksRequest(), ServerCallContext())),
        "task": MessageToDict((await RunnelTaskStore(client).get("task", ServerCallContext())).task),
    }


async def write_turns(turns: Turns, handler: Handler) -> None:
    async def say(leaf: str, content: str, status: str = "completed", **options: Any) -> None:
        await turns.send(f"ada/{leaf}", content, id=content, **options)
        await latest(turns, f"ada/{leaf}", status=status)

    async with answering(turns, handler):
        await say("steps", "ask", "waiting", headers={"user": "ada"})
        await say("openai", "openai", "waiting")
        await say("ag-ui", "ag-ui", "waiting")
        for leaf in ("edits", "trimmed", "renamed", "deleted"):
            await say(leaf, "first")
            await say(leaf, "second")
        await say("edits", "edited", parent="first")
        await turns.rename("ada/renamed", "A title")
        await turns.delete("ada/deleted")
        for leaf in ("trimmed", "renamed"):
            await asyncio.sleep(0.1)
            assert await turns.trim(f"ada/{leaf}", 0) == 2
            await say(leaf, "third")
        for number in range(540):
            await say("long", str(number))


async def write_stores(client: runnel.Client) -> None:
    for key in (KEY, SUBAGENT):
        for uuid, parent in (("1", None), ("2", "1")):
            await RunnelSessionStore(client).append(
                key, [{"type": "user", "uuid": uuid, "parentUuid": parent}]
            )
    store, context = RunnelTaskStore(client), ServerCallContext()
    task = Task(id="task", context_id="chat", status=TaskStatus(state=TaskState.TASK_STATE_WORKING))
    version = await store.save(task, event=task, prev_version=TaskVersion.MISSING, context=context)
    for word in ("one", "two"):
        task.artifacts.append(artifact := Artifact(artifact_id=word, parts=[TaskPart(text=word)]))
        event = TaskArtifactUpdateEvent(task_id="task", context_id="chat", artifact=artifact)
        version = await store.save(task, event=event, prev_version=version, context=context)


async def record(commit: str, folder: Path) -> None:
    model = StandIn()
    model.script = [["Let me see. ", call("1", "refund", order=7)]]
    async with node(folder / "data") as client, serving(model.app) as url:
        await write_turns(await Turns.open(client, idle=math.inf), handler_for(url, []))
        await write_stores(client)
        (folder / "read.json").write_text(json.dumps(await read_all(client)))
    shutil.make_archive(str(Path(__file__).parent / "stored" / commit), "xztar", folder)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(record(sys.argv[1], Path(scratch)))
