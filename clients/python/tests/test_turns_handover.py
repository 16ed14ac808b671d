"""What an attempt leaves when it loses its turn, and what a wait and a router let through."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator

import pytest
import yarl
from cluster import Cluster, until
from fastapi import FastAPI
from test_turns_feed import reaches
from turns_kit import Device, Spawn, serving

import runnel
from runnel.turns import Postpone, Turn, Turns
from runnel.turns.fastapi import router


@pytest.mark.parametrize("cause", ["drain", "suspension", "skip"])
async def test_an_attempt_that_loses_its_turn_stores_its_usage(
    cause: str, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        try:
            turn.add_usage(output=1)
            yield "word"
            await asyncio.Event().wait()
        finally:
            turn.add_usage(input=100)

    async def has_all_usage() -> bool:
        return (await turns.read("c"))[0]["usage"] == {"output": 1, "input": 100}

    spawn(turns.serve(answer, stop=(stop := asyncio.Event()), drain=0))
    await turns.send("c", "?")
    await reaches(turns, "running")
    if cause == "drain":
        stop.set()
    elif cause == "suspension":
        await client.suspend("c", 3600, topic=topic)
    else:
        await client.skip("c", (await client.follow("c", topic=topic)).messages[0], topic=topic)
        await reaches(turns, "failed")
    await until(has_all_usage)


@pytest.mark.parametrize("is_new_server_lost", [False, True])
@pytest.mark.parametrize("first_end", ["takeover", "postponement"])
async def test_a_stop_keeps_the_longer_answer_that_a_takeover_has_cut_off(
    first_end: str, is_new_server_lost: bool, turns: Turns, spawn: Spawn, device: Device
) -> None:
    """A handler that has postponed its turn may have meant to withdraw its answer."""

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "Your refund is on its way" if turn.attempt == 1 else "Your"
        if turn.attempt == 1 and first_end == "postponement":
            raise Postpone(0)
        await asyncio.Event().wait()

    async def lose(server: asyncio.Task[None]) -> None:
        server.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await server

    server = spawn(turns.serve(answer))
    await turns.send("c", "?", id="a")
    if first_end == "takeover":
        await device.sees("a", text="Your refund is on its way")
        await lose(server)
        server = spawn(turns.serve(answer))
    await device.sees("a", text="Your")
    if is_new_server_lost:
        await lose(server)
    await turns.stop("c")
    spawn(turns.serve(answer))
    stopped = await device.sees("a", status="stopped")
    assert stopped["text"] == ("Your refund is on its way" if first_end == "takeover" else "Your")
    assert await turns.read("c") == [stopped]


async def test_a_wait_lets_the_steps_begin_that_are_some_tasks_away(turns: Turns, spawn: Spawn) -> None:
    ran: list[str] = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        async def steps() -> None:
            for name in ("draft", "notify"):
                await asyncio.gather(asyncio.wait_for(turn.step(name, lambda: ran.append(name)), 60))  # noqa: B023

        await asyncio.gather(turn.wait("approval"), steps())
        yield "never"

    spawn(turns.serve(answer))
    await turns.send("c", "?")
    await reaches(turns, "waiting")
    assert ran == ["draft", "notify"]


async def test_the_router_refuses_names_and_bodies_that_would_change(
    cluster: Cluster, topic: str, turns: Turns
) -> None:
    app = FastAPI()
    app.include_router(router(None, authorize="everybody", topic=topic, connect=cluster.client))
    async with serving(app) as http:
        for name, body, status in [
            ("M%FCller", b'{"content": 1}', 400),
            ("c", b'{"content": 9007199254740993}', 400),
            ("c", b'{"content": 1e400}', 400),
            ("c", '{"content": 1}'.encode("utf-16"), 400),
            ("M%C3%BCller%EF%BF%BD", '{"content": "9007199254740993"}'.encode("utf-8-sig"), 202),
        ]:
            url, headers = yarl.URL(f"/{name}/messages", encoded=True), {"Content-Type": "application/json"}
            async with http.post(url, data=body, headers=headers) as response:
                assert response.status == status, (name, body)
    assert await turns.read("c") == [] and await turns.read("Müller\ufffd")


async def test_a_short_suspension_loses_no_usage(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    is_cleaning_up, has_restarted = asyncio.Event(), asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        if turn.attempt > 1:
            has_restarted.set()
            return
        try:
            yield "word"
            await asyncio.Event().wait()
        finally:
            turn.add_usage(input=100)
            is_cleaning_up.set()
            # The usage is stored only once the handler has ended, and a next attempt could start meanwhile.
            with contextlib.suppress(asyncio.TimeoutError, asyncio.CancelledError):
                await asyncio.wait_for(has_restarted.wait(), 0.3)

    async def has_text() -> bool:
        return bool((await turns.read("c"))[0]["text"])

    spawn(turns.serve(answer))
    await turns.send("c", "?")
    await until(has_text)
    await client.suspend("c", 3600, topic=topic)
    await is_cleaning_up.wait()
    await client.resume("c", topic=topic)
    await reaches(turns, "completed")
    assert (await turns.read("c"))[0]["usage"] == {"input": 100}


@pytest.mark.parametrize("change", ["send", "delete"])
async def test_a_watch_begins_where_it_is_called(change: str, turns: Turns) -> None:
    await turns.send("c", "old")
    async with contextlib.aclosing(turns.watch("c")) as events:
        await (turns.send("c", "new") if change == "send" else turns.delete("c"))
        first = await anext(events)
        assert first["type"] == "snapshot" and [it["content"] for it in first["turns"]] == ["old"]
        async for event in events:
            if change == "send" and event["type"] == "turn" and event["turn"]["content"] == "new":
                break
            if change == "delete" and event == {"type": "snapshot", "turns": []}:
                break


@pytest.mark.parametrize("change", ["import", "trim", "plain delete"])
async def test_no_later_call_overtakes_a_watch_of_a_long_conversation(
    change: str, cluster: Cluster, topic: str, turns: Turns
) -> None:
    await turns.import_([{"conversation": "c", "id": str(it), "content": "x" * 20_000} for it in range(150)])
    async with cluster.client("watcher") as client:
        own = await Turns.open(client, topic)
        async with contextlib.aclosing(own.watch("c")) as events:
            if change == "import":
                await own.import_([{"conversation": "c", "id": "new", "content": "?"}])
            else:
                await (own.trim("c", 0) if change == "trim" else client.delete("c", topic=topic, force=True))
            first = await anext(events)
            assert first["type"] == "snapshot" and len(first["turns"]) == 150
            async for event in events:
                if change == "import" and event["type"] == "turn" and event["turn"]["id"] == "new":
                    break
                if change != "import" and event == {"type": "snapshot", "turns": []}:
                    break


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="of the queries of turns only a watch has a place"
)
async def test_a_read_of_turns_sees_no_later_deletion(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    async def delete() -> None:
        await client.delete("c", topic=topic, force=True)

    await turns.send("c", "old")
    read, _ = await asyncio.gather(turns.read("c"), delete())
    assert len(read) == 1


async def test_a_watch_that_is_closed_or_dropped_unread_ends(client: runnel.Client, turns: Turns) -> None:
    await turns.watch("c").aclose()
    turns.watch("c")
    await turns.send("c", "?")
    await until(lambda: not client._engine.watchers)
