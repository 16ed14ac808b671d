from __future__ import annotations

import asyncio
import gc
import tempfile
import uuid
from collections.abc import AsyncIterator, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster, until
from stage import Stage
from turns_kit import Device, Gate, Spawn, background

import runnel
from runnel.turns import Turns


@pytest.hookimpl(wrapper=True)
def pytest_report_to_serializable() -> Generator[None, Any, Any]:
    """Some tests log lone surrogates, which pytest-xdist cannot send from a worker."""

    def escaped(value: Any) -> Any:
        if isinstance(value, str):
            return value.encode(errors="backslashreplace").decode()
        if isinstance(value, dict):
            return {key: escaped(it) for key, it in value.items()}
        if isinstance(value, list | tuple):
            return type(value)(map(escaped, value))
        return value

    return escaped((yield))


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """One cluster for all the tests that do it no harm."""
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:
        yield cluster


@pytest.fixture
async def clean_loop() -> AsyncIterator[None]:
    """Fails on what asyncio only logs: an exception in a callback, or a future that failed unseen."""
    troubles: list[dict[str, Any]] = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: troubles.append(context))
    yield
    await asyncio.sleep(0)
    gc.collect()
    assert not troubles


@pytest.fixture
async def client(cluster: Cluster, clean_loop: None) -> AsyncIterator[runnel.Client]:
    async with cluster.client("first") as client:
        yield client


@pytest.fixture
async def stage(clean_loop: None) -> AsyncIterator[Stage]:
    async with Stage() as stage:
        yield stage


@pytest.fixture
def topic() -> str:
    return f"turns-{uuid.uuid4().hex}"


@pytest.fixture
async def turns(client: runnel.Client, topic: str) -> Turns:
    # A cluster has room for 256 topics, and the tests of turns make more.
    names = [each.name for each in (await client.admin.describe()).topics]
    for name in [name for name in names if name.startswith("turns-")][: max(len(names) - 128, 0)]:
        await client.admin.delete_topic(name)
    return await Turns.open(client, topic)


@pytest.fixture
async def spawn(client: runnel.Client) -> AsyncIterator[Spawn]:
    async with background() as spawn:
        yield spawn


@pytest.fixture
async def device(turns: Turns, spawn: Spawn) -> Device:
    """Watches the conversation "c" from before its first message."""
    device = Device()
    spawn(device.watch(turns.watch("c")))
    await until(lambda: device.events)
    assert device.events[0] == {"type": "snapshot", "turns": []}
    return device


@pytest.fixture
async def gate(cluster: Cluster, topic: str, turns: Turns) -> AsyncIterator[Gate]:
    async with background() as spawn, cluster.client("gated") as client:
        await client.admin.describe()
        yield (gate := Gate(client, topic, spawn))
    assert not gate.unmet
