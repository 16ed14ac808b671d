"""The calls that a turn makes. journal/4150-a-short-turn.md says why each is needed."""

from __future__ import annotations

import contextlib
import json
from collections.abc import AsyncIterator

import pytest
from cluster import PATIENCE, Cluster, until
from turns_kit import Device, background

import runnel
from runnel.turns import Turn, Turns
from runnel.wire import runnel_pb2 as pb

NAME = "ada/1"
LISTING = ["append index", "inspect conversation"]
START = ["append message", "attach conversation", "append output", "append start", "follow output"]
# The detach keeps a lease from outlasting a deletion (journal 4562).
RELEASE = ["lease output", "commit output", "detach output"]
END = ["append chunk", "append output", "append end", *RELEASE, "commit conversation"]
# By the number of clients. A lone sender reads the last answer, and no worker knows what it has listed.
CALLS = {1: [*START, *LISTING, *END], 3: ["follow conversation", *START, *LISTING, *LISTING, *END]}


def label(call: pb.Call) -> str:
    place = "index" if call.channel.endswith(b".conversations") else "conversation"
    place = "output" if call.topic.endswith(b".output") else place
    record = json.loads(call.append.messages[0].body) if call.append.messages else {}
    if place == "output" and record.get("text"):
        return "append chunk"
    return f"{call.WhichOneof('kind')} {record.get('type', place) if place == 'conversation' else place}"


def spy_on(client: runnel.Client, calls: list[str]) -> None:
    write = client._engine.on_write

    def note(connection: int, data: bytes) -> None:
        write(connection, data)
        data = data[8:] if data.startswith(b"RUNNEL") else data
        while data:
            size = 4 + int.from_bytes(data[:4], "big")
            requests = pb.ClientFrame.FromString(data[4:size]).requests
            calls.extend(label(it.call) for it in requests if it.call.channel)
            data = data[size:]

    client._engine.on_write = note  # type: ignore[method-assign]


async def store_turns(client: runnel.Client, topic: str, count: int) -> None:
    """A server must be running, which adds the checkpoints."""

    async def is_committed() -> bool:
        return not (await client.inspect(NAME, topic=topic)).groups["default"].unread

    for start in range(0, count, 500):
        records = [
            json.dumps({"type": kind, "id": str(id), "epoch": 0, "status": "completed", "text": "old"})
            for id in range(start, min(start + 500, count))
            for kind in ("message", "start", "end")
        ]
        await client.append(NAME, records, topic=topic)
        await until(is_committed)


@pytest.mark.parametrize("length", [0, 5000])
@pytest.mark.parametrize("processes", [1, 3])
async def test_the_calls_of_a_turn(
    processes: int, length: int, cluster: Cluster, client: runnel.Client, topic: str, turns: Turns
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield str(len(turn.history))
        await device.sees(turn.id, text=str(len(turn.history)))

    async def is_over() -> bool:
        topics = (topic, f"{topic}.output")
        return not [
            it for name in topics async for it in client.channels(topic=name, group="default", unread=True)
        ]

    calls: list[str] = []
    counted: list[list[str]] = []
    async with contextlib.AsyncExitStack() as stack:
        clients = [await stack.enter_async_context(cluster.client(str(it))) for it in range(processes)]
        spawn = await stack.enter_async_context(background())
        sender, worker, watcher = [await Turns.open(it, topic) for it in (clients * 3)[:3]]
        spawn(worker.serve(answer, deadline=PATIENCE))
        await store_turns(client, topic, length)
        spawn((device := Device()).watch(watcher.watch(NAME, last=5)))
        await until(lambda: device.events)
        for each in clients:
            spy_on(each, calls)
        for number in range(length, length + 12):
            calls.clear()
            id = await sender.send(NAME, "?", id=f"new {number}")
            await device.sees(id, status="completed", text=str(number))
            await until(is_over)
            counted.append(calls.copy())
    # Some turns have more, such as a client's first and one with a checkpoint.
    assert sorted(CALLS[processes]) in map(sorted, counted), counted
