from __future__ import annotations

import asyncio
import contextlib
import os
import sys
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import pytest
from model_server import StandIn, serving

import runnel
from runnel.testing import LocalCluster
from runnel.turns import Handler, Turns, TurnState

pytest.register_assert_rewrite("parity")

# With its old tracing on, a2a-sdk warns when it is imported.
os.environ["OTEL_INSTRUMENTATION_A2A_SDK_ENABLED"] = "false"
# The OpenAI Agents SDK would send its traces to OpenAI.
os.environ["OPENAI_AGENTS_DISABLE_TRACING"] = "1"

# How long a test waits for something that should happen at once.
PATIENCE = 60.0

Spawn = Callable[..., Awaitable[asyncio.subprocess.Process]]


async def until(condition: Callable[[], object]) -> None:
    deadline = asyncio.get_running_loop().time() + PATIENCE
    while not condition():
        assert asyncio.get_running_loop().time() < deadline, "the condition never held"
        await asyncio.sleep(0.005)


async def kill_leader(cluster: LocalCluster, prefix: str) -> None:
    """Kills the node that leads the one channel whose name starts so."""
    async with runnel.Client(cluster.servers, timeout=PATIENCE) as client:
        (channel,) = [each async for each in client.channels(prefix, topic="streams")]
        leader = (await client.inspect(channel.name, topic="streams")).location.leader
    assert leader is not None
    await asyncio.to_thread(cluster.kill, leader)


@pytest.fixture
async def client(runnel_cluster: LocalCluster) -> AsyncIterator[runnel.Client]:
    async with runnel.Client(runnel_cluster.servers, timeout=PATIENCE) as client:
        yield client


@pytest.fixture
async def spawn(fresh_runnel_cluster: LocalCluster) -> AsyncIterator[Spawn]:
    """Starts a program of this folder as an application's server, on the test's own cluster."""
    processes: list[asyncio.subprocess.Process] = []
    environment = {**os.environ, "RUNNEL_SERVERS": fresh_runnel_cluster.servers}

    async def start(program: str, *arguments: str) -> asyncio.subprocess.Process:
        command = [sys.executable, str(Path(__file__).with_name(program)), *arguments]
        process = await asyncio.create_subprocess_exec(
            *command, env=environment, stdout=asyncio.subprocess.PIPE
        )
        processes.append(process)
        return process

    yield start
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()


@pytest.fixture
async def model(monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[StandIn]:
    """Every client of OpenAI's API that the test makes, in any process, calls this."""
    model = StandIn()
    async with serving(model.app) as url:
        monkeypatch.setenv("OPENAI_BASE_URL", url)
        monkeypatch.setenv("OPENAI_API_KEY", "none")
        yield model


@pytest.fixture
async def turns(client: runnel.Client) -> Turns:
    return await Turns.open(client, f"turns-{uuid.uuid4().hex}")


@pytest.fixture
def new_turns(client: runnel.Client) -> Callable[[], Awaitable[Turns]]:
    return lambda: Turns.open(client, f"turns-{uuid.uuid4().hex}")


@contextlib.asynccontextmanager
async def answering(turns: Turns, handler: Handler) -> AsyncIterator[None]:
    """A server, whose running turns are cut short at the block's end."""
    task = asyncio.create_task(turns.serve(handler, deadline=PATIENCE))
    try:
        yield
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def latest(turns: Turns, conversation: str = "c", **fields: object) -> TurnState:
    """Waits until the conversation's latest turn has these fields."""
    deadline = asyncio.get_running_loop().time() + PATIENCE
    while not (found := await turns.read(conversation, last=1)) or not fields.items() <= found[0].items():
        assert asyncio.get_running_loop().time() < deadline and not (found and found[0]["ended_at"]), found
        await asyncio.sleep(0.02)
    return found[0]
