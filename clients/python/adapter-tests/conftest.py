from __future__ import annotations

import asyncio
import contextlib
import os
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import pytest

import runnel
from runnel.testing import LocalCluster

# With its old tracing on, a2a-sdk warns when it is imported.
os.environ["OTEL_INSTRUMENTATION_A2A_SDK_ENABLED"] = "false"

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
