"""What the tests of turns share."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import json
import re
import socket
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

import aiohttp
import uvicorn
from cluster import PATIENCE, Cluster, child, until
from fastapi import FastAPI

import runnel
from runnel.turns import Event, Turn, Turns

# A worker's append with `effects`: that field's tag, a length, and the tag of `suspend_for`.
SUSPENSION = rb"loan.*\x82\x6e.\x10"
Spawn = Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"]


class Device:
    """Draws a conversation from its events alone, as docs/build/turns.md says that a reader should."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.turns: dict[str, dict[str, Any]] = {}

    async def watch(self, events: AsyncIterator[Event]) -> None:
        async for event in events:
            self.events.append(json.loads(json.dumps(event)))
            if event["type"] == "snapshot":
                self.turns = {turn["id"]: turn for turn in event["turns"]}
            elif event["type"] == "text":
                self.turns[event["id"]]["text"] += event["text"]
            elif event["type"] == "turn":
                new = event["turn"]
                old = self.turns.get(new["id"], {"text": "", "resumed": None})
                restarts = new["resumed"] == "restarted" and old["resumed"] is None
                assert new["text"] == ("" if restarts else old["text"]), "text has changed with no event"
                self.turns[new["id"]] = new

    async def sees(self, id: str, **fields: object) -> dict[str, Any]:
        await until(lambda: id in self.turns and fields.items() <= self.turns[id].items())
        return self.turns[id]


@contextlib.asynccontextmanager
async def background() -> AsyncIterator[Spawn]:
    """Runs coroutines until the block ends, and raises what any of them raised."""
    tasks: list[asyncio.Task[None]] = []

    def spawn(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        tasks.append(asyncio.create_task(work))
        return tasks[-1]

    try:
        yield spawn
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task


async def echo(turn: Turn) -> AsyncIterator[str]:
    """Answers with the message. After the message "hang" it falls silent."""
    yield turn.content
    if turn.content == "hang":
        await asyncio.Event().wait()


async def events_from(http: aiohttp.ClientSession, url: str) -> AsyncIterator[Event]:
    async with http.get(f"{url}/events") as response:
        assert response.content_type == "text/event-stream"
        async for line in response.content:
            if line.startswith(b"data: "):
                yield json.loads(line[6:])


@contextlib.asynccontextmanager
async def serving(app: FastAPI) -> AsyncIterator[aiohttp.ClientSession]:
    listener = socket.create_server(("127.0.0.1", 0))
    server = uvicorn.Server(uvicorn.Config(app, log_config=None))
    task = asyncio.create_task(server.serve([listener]))
    try:
        async with aiohttp.ClientSession(f"http://127.0.0.1:{listener.getsockname()[1]}") as http:
            yield http
    finally:
        server.should_exit = True
        await task


class Server:
    """A process that runs `turns_server.py`."""

    def __init__(self, process: asyncio.subprocess.Process, port: str) -> None:
        self.process, self.url = process, f"http://127.0.0.1:{port}/chat"

    async def prints(self, line: str) -> None:
        assert self.process.stdout is not None
        assert await asyncio.wait_for(self.process.stdout.readline(), PATIENCE) == f"{line}\n".encode()


@contextlib.asynccontextmanager
async def server(cluster: Cluster, name: str, topic: str) -> AsyncIterator[Server]:
    script = Path(__file__).with_name("turns_server.py")
    environment, pipe = cluster.environment(), asyncio.subprocess.PIPE
    async with child(sys.executable, script, name, topic, env=environment, stdout=pipe) as process:
        assert process.stdout is not None
        yield Server(process, (await process.stdout.readline()).decode().strip())


def writers_of(text: str) -> list[str]:
    """Checks that no word is missing or doubled, and returns who wrote each run of words."""
    words = [word.split(":") for word in text.split()]
    assert [int(number) for _, number, _ in words] == list(range(len(words)))
    return [name for name, _ in itertools.groupby(name for name, _, _ in words)]


class Gate:
    """A client of its own, whose writes can be held up so that something else gets in first."""

    def __init__(self, client: runnel.Client, topic: str, spawn: Spawn) -> None:
        self.client, self.turns, self._spawn = client, Turns(client, topic), spawn
        self._write = client._engine.on_write
        self._held: list[tuple[int, bytes]] = []
        self._rules: list[tuple[bytes, Callable[[], Awaitable[object]], Iterator[int]]] = []
        # How often a write has been held up and then let through.
        self.passed = 0
        # The patterns that no write has matched. A test with such a one has not had its race.
        self.unmet: set[bytes] = set()
        client._engine.on_write = self._take  # type: ignore[method-assign]

    def before(self, pattern: bytes, action: Callable[[], Awaitable[object]], times: int = 1) -> None:
        """Runs the action ahead of each of the next writes that match. Later writes wait behind them."""
        self._rules.append((pattern, action, iter(range(times, 0, -1))))
        self.unmet.add(pattern)

    def _take(self, connection: int, data: bytes) -> None:
        self._held.append((connection, data))
        if len(self._held) == 1:
            self._spawn(self._pass_on())

    async def _pass_on(self) -> None:
        while self._held:
            connection, data = self._held[0]
            for pattern, action, left in self._rules:
                if re.search(pattern, data, re.DOTALL) and next(left, 0):
                    self.unmet.discard(pattern)
                    await action()
                    self.passed += 1
            if connection in self.client._engine.connections:
                self._write(connection, data)
            del self._held[0]


async def statuses(turns: Turns, conversation: str = "c") -> list[str]:
    return [turn["status"] for turn in await turns.read(conversation)]


async def group_of(client: runnel.Client, topic: str) -> runnel.GroupInfo:
    return (await client.inspect("c", topic=topic)).groups["default"]
