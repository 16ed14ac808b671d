"""Turns against a real cluster. The tests at the end kill and freeze application servers and a broker."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import io
import itertools
import json
import re
import signal
import sys
import time
import tracemalloc
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, cast

import aiohttp
import pytest
from cluster import PATIENCE, PROGRAM, Cluster, child, until
from fastapi import Depends, FastAPI, Request
from turns_kit import (
    SUSPENSION,
    Device,
    Gate,
    Spawn,
    background,
    echo,
    events_from,
    group_of,
    server,
    serving,
    statuses,
    writers_of,
)

import runnel
from runnel.testing import LocalCluster
from runnel.turns import Busy, Event, Postpone, Turn, Turns
from runnel.turns.fastapi import event_response, router
from runnel.wire import runnel_pb2 as pb


async def test_queued_turns_run_one_at_a_time_with_their_history(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    running: list[str] = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        assert not running
        running.append(turn.id)
        await asyncio.sleep(0.01)
        yield f"{turn.content['n']} after {[each['id'] for each in turn.history]} for {turn.headers['user']}"
        running.clear()

    for _ in range(2):
        spawn(turns.serve(answer))
    for id in "abbca":
        await turns.send("c", {"n": id}, id=id, headers={"user": "ada"})
    await device.sees("c", status="completed")
    texts = ["a after [] for ada", "b after ['a'] for ada", "c after ['a', 'b'] for ada"]
    assert [turn["text"] for turn in device.turns.values()] == texts
    assert await turns.read("c") == list(device.turns.values())


async def test_a_message_that_is_posted_to_a_node_brings_its_trace_context(clean_loop: None) -> None:
    parent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield turn.headers["traceparent"]

    with LocalCluster(1, program=PROGRAM) as node:
        async with (
            runnel.Client(node.servers, timeout=PATIENCE) as client,
            aiohttp.ClientSession() as http,
            background() as spawn,
        ):
            turns, device = await Turns.open(client), Device()
            spawn(turns.serve(answer))
            spawn(device.watch(turns.watch("c")))
            url, record = f"{node.urls[0]}/v1/topics/turns/c", {"type": "message", "id": "a", "content": "?"}
            async with http.post(url, json=record, headers={"traceparent": parent}) as response:
                assert response.status == 204
            await device.sees("a", status="completed", text=parent)


async def test_a_finished_answer_loads_in_one_piece_and_leaves_nothing_unread(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    pieces = ["line\n", '"é', "\ud83d", "\u2028", *map(str, range(20))]

    async def answer(turn: Turn) -> AsyncIterator[str]:
        for count, piece in enumerate(pieces, 1):
            yield piece
            await device.sees(turn.id, text="".join(pieces[:count]))

    spawn(turns.serve(answer))
    await client.send("c", "This is not a record, and is ignored.", topic=topic)
    done = await device.sees(await turns.send("c", "?"), status="completed", text="".join(pieces))
    async with contextlib.aclosing(turns.watch("c")) as reload:
        assert await anext(reload) == {"type": "snapshot", "turns": [done]}

    async def is_committed() -> bool:
        return (await client.inspect("c", topic=topic)).groups["default"].unread == 0

    await until(is_committed)
    assert (await client.read("c", topic=topic)).end.seq == 4


async def close_conversation(client: runnel.Client, topic: str) -> None:
    """Only an earlier release allows that while the topic is marked."""
    await client.admin.set_topic(topic, holds_turns=False)
    await client.append("c", close=True, topic=topic)
    await client.admin.set_topic(topic, holds_turns=True)


async def test_a_watcher_of_a_closed_conversation_waits_and_sees_its_deletion(
    client: runnel.Client, topic: str, turns: Turns, device: Device
) -> None:
    await device.sees(await turns.send("c", "hello"), status="queued")
    began, before = time.monotonic(), len(device.events)
    await close_conversation(client, topic)
    await asyncio.sleep(0.5)
    assert len(device.events) - before <= 5 + 2 * (time.monotonic() - began)
    await client.delete("c", force=True, topic=topic)
    await until(lambda: not device.turns)


async def test_a_slow_watcher_of_a_closed_conversation_sees_its_parking(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.send("c", "hello")
    await close_conversation(client, topic)
    async with contextlib.aclosing(turns.watch("c")) as slow:
        await anext(slow)
        lease = await client.lease("c", span=60, topic=topic)
        while not (await lease.fail()).parked:
            pass
        deadline = time.monotonic() + PATIENCE
        while (event := await anext(slow))["type"] != "turn":
            assert time.monotonic() < deadline, "the watcher shows no parking"
            await asyncio.sleep(0.3)
    assert event["turn"]["status"] == "parked"


async def test_a_slow_watcher_gets_the_text_before_the_end(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    spawn(turns.serve(echo))
    async with contextlib.aclosing(turns.watch("c")) as slow:
        await anext(slow)
        await device.sees(await turns.send("c", "hello"), status="completed")
        steps: list[str] = []
        while "completed" not in steps:
            if (event := await anext(slow))["type"] != "heartbeat":
                steps.append(event.get("text") or event["turn"]["status"])
    assert steps == ["queued", "running", "hello", "completed"]


async def test_a_stop_cancels_a_silent_handler_and_keeps_its_text(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    steps = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        steps.append(turn.id)
        try:
            async for piece in echo(turn):
                yield piece
        except asyncio.CancelledError:
            steps.append("cancelled")
            yield "This comes too late."

    # With this deadline no keep-alive is sent during the test, so the stop cannot be found by polling.
    spawn(turns.serve(answer, deadline=10 * PATIENCE))
    for id, content in {"running": "hang", "queued": "never", "next": "hello"}.items():
        await turns.send("c", content, id=id)
    await device.sees("running", text="hang")
    await turns.stop("c", "queued")
    await device.sees("queued", status="stopped")
    assert device.turns["running"]["status"] == "running"
    await turns.stop("c")
    await device.sees("running", status="stopped", text="hang")
    await device.sees("next", status="completed")
    assert steps == ["running", "cancelled", "next"]


async def test_a_message_can_interrupt_or_be_rejected(turns: Turns, spawn: Spawn, device: Device) -> None:
    spawn(turns.serve(echo))
    sends = [turns.send("c", "hang", id=str(number), when_busy="reject") for number in range(8)]
    outcomes = await asyncio.gather(*sends, return_exceptions=True)
    [first] = [outcome for outcome in outcomes if not isinstance(outcome, Busy)]
    assert isinstance(first, str)
    assert await turns.send("c", "hang", id=first, when_busy="reject") == first
    await device.sees(first, text="hang")

    await turns.send("c", "never", id="queued")
    await turns.send("c", "hang", id="urgent", when_busy="interrupt")
    await device.sees("urgent", text="hang")
    # A repeat of the message must not interrupt the turn that it began.
    await turns.send("c", "hang", id="urgent", when_busy="interrupt")
    await turns.stop("c", "urgent")
    await device.sees("urgent", status="stopped")
    await device.sees(await turns.send("c", "hello", when_busy="reject"), status="completed")
    assert [(turn["status"], turn["text"]) for turn in device.turns.values()] == [
        ("interrupted", "hang"),
        ("interrupted", ""),
        ("stopped", "hang"),
        ("completed", "hello"),
    ]


async def test_a_postponed_turn_waits_without_delaying_other_conversations(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    starts = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        starts.append(time.time())
        turn.resume()
        yield f"{turn.attempt} "
        if turn.attempt == 1:
            raise Postpone(turn.content)

    spawn(turns.serve(answer, concurrency=1))
    await turns.send("other", 3600, id="late")

    async def is_postponed() -> bool:
        return (await client.inspect("other", topic=topic)).groups["default"].paused.suspended_until_ms > 0

    await until(is_postponed)
    await device.sees(await turns.send("c", 0.5), status="completed", text="1 2 ", resumed="continued")
    [due] = {event["turn"]["until"] for event in device.events if event["type"] == "turn"} - {None}
    assert len(starts) == 3 and starts[1] + 0.499 <= due / 1000 <= starts[2]

    await turns.stop("other")
    assert [(turn["status"], turn["text"]) for turn in await turns.read("other")] == [("stopped", "1 ")]


@pytest.mark.parametrize("piece", [None, 7, "x" * (32 << 20)], ids=["raises", "not text", "too long"])
async def test_a_failed_turn_keeps_its_text_and_blocks_nothing(
    piece: Any, turns: Turns, spawn: Spawn, device: Device, caplog: pytest.LogCaptureFixture
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "begun"
        if turn.id == "bad":
            yield piece or str(1 / 0)

    spawn(turns.serve(answer))
    for id in ("bad", "good"):
        await turns.send("c", "?", id=id)
    await device.sees("good", status="completed")
    await device.sees("bad", status="failed", text="begun", attempt=1)
    assert "of the conversation 'c' failed" in caplog.text


async def test_a_silent_handler_keeps_its_turn_and_its_output(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    spawn: Spawn,
    device: Device,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(turns._link, "ask", functools.partial(turns._link.ask, renewal=1_100))

    async def is_past_the_deadline() -> bool:
        # Four renewals of the output outlast a deadline here.
        outputs = [each.last async for each in client.channels(topic=f"{topic}.output")]
        return any(last and last.seq >= 5 for last in outputs)

    async def answer(turn: Turn) -> AsyncIterator[str]:
        await until(is_past_the_deadline)
        yield "done"

    spawn(turns.serve(answer))
    assert (await device.sees(await turns.send("c", "?"), status="completed"))["attempt"] == 1
    assert {"type": "heartbeat"} in device.events


@pytest.mark.parametrize(("resumed", "text"), [("continued", "hang on"), ("restarted", " on")])
async def test_a_server_that_stops_hands_its_turn_over(
    resumed: str, text: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        assert turn.text_so_far == "hang"
        if resumed == "continued":
            turn.resume()
        yield " on"

    first = spawn(turns.serve(echo, deadline=10 * PATIENCE))
    id = await turns.send("c", "hang")
    await device.sees(id, text="hang")
    spawn(turns.serve(answer))
    first.cancel()
    await device.sees(id, status="completed", text=text, resumed=resumed, attempt=2)


@pytest.mark.parametrize("status", ["stopped", "failed"])
async def test_a_turn_that_is_stopped_or_skipped_while_it_has_no_server_is_not_run_again(
    status: str, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    first = spawn(turns.serve(echo))
    id = await turns.send("c", "hang")
    await device.sees(id, text="hang")
    first.cancel()
    await asyncio.wait([first])
    if status == "stopped":
        await turns.stop("c")
    else:
        async with client.attach("c", topic=topic) as operator:
            await operator.commit(await operator.next())
    spawn(turns.serve(echo))
    await device.sees(id, status=status, text="hang", attempt=1)


@pytest.mark.parametrize(
    "frozen_before", [b'"type":"start"', b'"text":"old "', b'"type":"step"', b'"type":"end"']
)
async def test_a_worker_that_wakes_up_late_changes_nothing(
    frozen_before: bytes,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    gate: Gate,
    spawn: Spawn,
    device: Device,
) -> None:
    is_frozen, has_woken, may_finish = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def freeze() -> None:
        is_frozen.set()
        await has_woken.wait()

    async def old(turn: Turn) -> AsyncIterator[str]:
        await turn.step("who", lambda: "old")
        yield "old "

    async def new(turn: Turn) -> AsyncIterator[str]:
        turn.resume()
        yield "new "
        await may_finish.wait()
        yield "end"

    async def stored() -> list[bytes]:
        channels = [(topic, "c"), *((f"{topic}.output", name) for name in outputs)]
        bodies = []
        for its_topic, name in channels:
            # The old output may have expired.
            with contextlib.suppress(runnel.Refused):
                bodies += [each.body for each in (await client.read(name, topic=its_topic)).messages]
        return bodies

    id = await turns.send("c", "?")
    gate.before(frozen_before, freeze)
    spawn(gate.turns.serve(old, deadline=10 * PATIENCE, concurrency=1, stop=is_frozen, drain=PATIENCE))
    await asyncio.wait_for(is_frozen.wait(), PATIENCE)
    outputs = await outputs_in(client, topic)
    # This ends the loan while the worker's call is on its way.
    await (await client.attach("c", topic=topic)).detach()
    spawn(turns.serve(new))
    kept = "old " if b"end" in frozen_before else ""
    attempt = (await device.sees(id, text=f"{kept}new "))["attempt"]
    before = await stored()
    has_woken.set()
    await gate.client.close()
    assert set(await stored()) <= set(before)
    may_finish.set()
    await device.sees(id, status="completed", text=f"{kept}new end", attempt=attempt)
    assert await turns.read("c") == list(device.turns.values())


async def test_a_worker_that_finds_a_later_one_s_start_leaves_its_output_open(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    """This is what a worker reads that was frozen until its loan had ended, and has not heard of that."""
    epoch, outputs, stop = 1 << 62, f"{topic}.output", asyncio.Event()

    async def stop_after_this_loan() -> None:
        stop.set()

    await turns.send("c", "?", id="a")
    await client.send(f"c/{epoch}", '{"text": "new"}', topic=outputs)
    start, later_worker = {"type": "start", "id": "a", "epoch": epoch}, runnel.Producer("loan", 1 << 52, 0)
    last = (await client.append("c", json.dumps(start), producer=later_worker, topic=topic)).end
    inspect = pb.Call(topic=topic.encode(), channel=b"c", inspect={})
    gate.before(re.escape(inspect.SerializeToString()), stop_after_this_loan)
    await asyncio.wait_for(gate.turns.serve(echo, deadline=PATIENCE, stop=stop, drain=PATIENCE), PATIENCE)
    assert (await client.inspect("c", topic=topic)).last == last
    await client.send(f"c/{epoch}", '{"text": " word"}', topic=outputs)


async def test_a_turn_that_is_stopped_just_before_its_start_is_recorded_never_runs(
    turns: Turns, gate: Gate, spawn: Spawn, device: Device
) -> None:
    answered = []

    def answer(turn: Turn) -> AsyncIterator[str]:
        answered.append(turn.id)
        return echo(turn)

    for id in ("first", "second"):
        await turns.send("c", "hello", id=id)
    gate.before(b'"type":"start"', lambda: turns.stop("c", "first"))
    spawn(gate.turns.serve(answer))
    await device.sees("second", status="completed")
    assert answered == ["second"] and device.turns["first"]["status"] == "stopped"


async def test_a_watcher_outlasts_a_deletion(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    spawn(turns.serve(echo))
    await device.sees(await turns.send("c", "hang"), text="hang")
    await client.delete("c", topic=topic, force=True)
    await until(lambda: not device.turns)
    await device.sees(await turns.send("c", "again"), status="completed", text="again")
    assert len(device.turns) == 1


async def test_a_topic_that_would_trim_transcripts_is_refused(client: runnel.Client) -> None:
    with pytest.raises(runnel.Refused, match="set its history to never"):
        await Turns.open(client, "default")


async def test_an_output_expires_only_once_it_is_not_the_only_copy_of_its_text(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def outputs_are(*conversations: str) -> bool:
        names = [each.name async for each in client.channels(topic=f"{topic}.output")]
        return sorted(name.partition("/")[0] for name in names) == list(conversations)

    async def is_written() -> bool:
        return (await turns.read("deleted"))[0]["text"] == "hang"

    server = spawn(turns.serve(echo))
    await turns.send("deleted", "hang")
    await device.sees(await turns.send("c", "hang"), text="hang")
    await until(is_written)
    server.cancel()
    await asyncio.wait([server])
    await client.delete("deleted", topic=topic, force=True)
    await client.admin.set_topic(f"{topic}.output", idle=1)
    await turns._link.ask("sweep", quiet=0)
    await asyncio.sleep(1.5)
    await until(lambda: outputs_are("c"))
    assert (await turns.read("c"))[0]["text"] == "hang"

    await client.admin.set_topic(f"{topic}.output", idle=3600)
    await turns.stop("c")
    spawn(turns.serve(echo))
    await device.sees(await turns.send("c", "hello"), status="completed")
    await client.admin.set_topic(f"{topic}.output", idle=1)
    await until(outputs_are)
    assert [turn["text"] for turn in await turns.read("c")] == ["hang", "hello"]


async def test_an_output_topic_without_a_group_is_given_one(client: runnel.Client, topic: str) -> None:
    await client.admin.create_topic(f"{topic}.output", groups=[], history=float("inf"))
    await Turns.open(client, topic)
    await Turns.open(client, topic)
    [output] = [each for each in await client.admin.topics() if each.name == f"{topic}.output"]
    assert [group.name for group in output.groups] == ["default"]


async def test_a_topic_of_turns_refuses_a_short_history_whoever_created_it(
    client: runnel.Client, topic: str
) -> None:
    await client.admin.create_topic(topic, history=float("inf"))
    await Turns.open(client, topic)
    for name in (topic, f"{topic}.output"):
        with pytest.raises(runnel.Refused, match="holds turns"):
            await client.admin.set_topic(name, history=60)


async def test_watchers_are_told_of_an_operator_s_suspension(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    spawn(turns.serve(echo))
    await device.sees(await turns.send("c", "hang", id="a"), text="hang")
    await client.suspend("c", float("inf"), topic=topic)
    assert await turns.read("c") == [await device.sees("a", suspended=True)]
    await client.resume("c", topic=topic)
    assert "suspended" not in await device.sees("a", attempt=2)


async def outputs_in(client: runnel.Client, topic: str) -> list[str]:
    return [each.name async for each in client.channels(topic=f"{topic}.output") if each.exists]


@pytest.mark.parametrize("content", ["hello", "hang"], ids=["finished", "running"])
async def test_no_answer_outlasts_its_conversation_s_channel(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device, content: str
) -> None:
    async def has_no_outputs() -> bool:
        return not await outputs_in(client, topic)

    spawn(turns.serve(echo))
    status = "running" if content == "hang" else "completed"
    await device.sees(await turns.send("c", content), text=content, status=status)
    await client.delete("c", topic=topic, force=True)
    await until(has_no_outputs)


async def test_deleting_a_conversation_takes_the_outputs_of_dead_servers_and_no_other_s(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.send("c", "?")
    for output in ("c/7", "c/12", "c/7/9", "cd/7"):
        await client.send(output, '{"text": "secret"}', topic=f"{topic}.output")
    for _ in ("once", "again"):
        await turns.delete("c")
    assert await turns.read("c") == []
    assert sorted(await outputs_in(client, topic)) == ["c/7/9", "cd/7"]


async def test_a_reader_that_finds_an_output_expired_reads_on(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    await turns.send("c", "?", id="a")
    await client.send("c", '{"type": "start", "id": "a", "epoch": 7, "text": ""}', topic=topic)
    end = '{"type": "end", "id": "a", "status": "completed", "text": "all"}'
    gate.before(b"c/7", lambda: client.send("c", end, topic=topic))
    assert [turn["text"] for turn in await gate.turns.read("c")] == ["all"]


@pytest.mark.parametrize("count", [1, 2])
async def test_no_request_gets_another_router_s_turns(
    cluster: Cluster, client: runnel.Client, topic: str, count: int
) -> None:
    async def greet(request: Request) -> None:
        await request.state.turns.send("c", "greeting")

    app, topics = FastAPI(), [f"{topic}-{number}" for number in range(count)]
    routers = [router(None, authorize="everybody", topic=name, connect=cluster.client) for name in topics]
    for name, routes in zip(topics, routers, strict=True):
        app.include_router(routes, prefix=f"/{name}", dependencies=[Depends(greet)])

    @app.get("/own")
    async def own(request: Request) -> str:
        try:
            return str(len(await request.state.turns.read("c")))
        except RuntimeError as error:
            return str(error)

    async with serving(app) as http:
        for name, routes in zip(topics, routers, strict=True):
            await (
                await http.post(f"/{name}/c/messages", json={"content": name}, raise_for_status=True)
            ).read()
            stored = await (await Turns.open(client, name)).read("c")
            assert [turn["content"] for turn in stored] == ["greeting", name]
            assert await routes.turns.read("c") == stored
        async with http.get("/own") as response:
            answer = await response.json()
        assert answer == "2" if count == 1 else "ambiguous" in answer


async def test_a_repeated_stop_with_a_key_ends_no_second_turn(
    cluster: Cluster, topic: str, turns: Turns
) -> None:
    app = FastAPI()
    app.include_router(router(None, authorize="everybody", topic=topic, connect=cluster.client))
    async with serving(app) as http:
        for _ in range(2):
            await turns.send("c", "?")
            await (await http.post("/c/stop", json={"key": "once"}, raise_for_status=True)).read()
    assert [turn["status"] for turn in await turns.read("c")] == ["stopped", "queued"]


async def test_a_full_conversation_refuses_new_messages_even_if_they_race(turns: Turns, gate: Gate) -> None:
    # Each message has 300 kB, and takes about 7 MB once it is parsed.
    content: list[Any] = [{}] * 100_000
    servers = [turns, gate.turns]
    sends = [server.send("c", content) for server in servers * 3]
    outcomes = await asyncio.gather(*sends, return_exceptions=True)
    accepted = [each for each in outcomes if isinstance(each, str)]
    refusals = [each.code for each in outcomes if isinstance(each, runnel.Refused)]
    assert len(accepted) == 2 and refusals == [runnel.Code.MESSAGE_TOO_LARGE] * 4
    await turns.send("c", content, id=accepted[0])
    assert {turn["id"] for turn in await turns.read("c")} == set(accepted)


@pytest.mark.parametrize("is_early", [True, False])
async def test_watchers_share_one_copy_of_a_conversation(turns: Turns, is_early: bool) -> None:
    async def watch_until(events: AsyncIterator[Event], count: int) -> None:
        seen: set[str] = set()
        while len(seen) < count:
            event = await anext(events)
            states = [event["turn"]] if event["type"] == "turn" else event.get("turns", [])
            seen |= {state["id"] for state in states if state["status"] == "completed"}

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "x" * 50_000

    # The conversation takes about 4 MB, of which the answers are a quarter.
    content: list[Any] = [{}] * 2_000
    watchers = [turns.watch("c") for _ in range(21 if is_early else 1)]
    tracemalloc.start()
    try:
        if is_early:
            await asyncio.gather(*map(anext, watchers))
        async with background() as spawn:
            spawn(turns.serve(answer, deadline=PATIENCE))
            for _ in range(20):
                await turns.send("c", content)
            await watch_until(watchers[0], 20)
        watchers += [turns.watch("c") for _ in range(21 - len(watchers))]
        await asyncio.gather(*(watch_until(each, 20) for each in watchers[1:]))
        # A watcher keeps its latest page until the next one.
        await turns.send("c", "last")
        for each in watchers:
            while (await anext(each)).get("turn", {}).get("content") != "last":
                pass
        assert tracemalloc.get_traced_memory()[0] < 15_000_000
    finally:
        tracemalloc.stop()
        for each in watchers:
            await each.aclose()


async def test_watchers_share_finished_turns_unless_one_has_been_changed(turns: Turns) -> None:
    await turns.stop("c", await turns.send("c", 0))
    watchers = [turns.watch("c") for _ in range(3)]
    first, second = [(await anext(each))["turns"][0] for each in watchers[:2]]
    assert first is second
    first["html"] = ""
    assert (await anext(watchers[2]))["turns"] == await turns.read("c")
    for each in watchers:
        await each.aclose()


async def test_a_connection_is_given_a_large_snapshot_in_pieces(turns: Turns) -> None:
    for _ in range(5):
        await turns.send("c", "x" * 100_000)
    body = cast(Any, (await event_response(turns, "c")).body_iterator)
    pieces = [await anext(body)]
    while not pieces[-1].endswith(b"\n\n"):
        pieces.append(await anext(body))
    await body.aclose()
    assert max(map(len, pieces)) < 200_000
    event = json.loads(b"".join(pieces).removeprefix(b"data: "))
    assert event["type"] == "snapshot"
    assert [{**turn, "parts": []} for turn in event["turns"]] == await turns.read("c")


async def test_no_message_makes_its_conversation_unreadable(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    def nested(depth: int) -> str:
        return "[" * depth + "]" * depth

    await turns.send("c", json.loads(nested(128)), id="deepest")
    with pytest.raises(runnel.Refused, match="nested 128 deep"):
        await turns.send("c", json.loads(nested(129)))
    for number, content in enumerate([nested(129), nested(100_000), "NaN", "1e999"]):
        await client.send("c", f'{{"type": "message", "id": "{number}", "content": {content}}}', topic=topic)
    states = await turns.read("c")
    assert [turn["id"] for turn in states] == ["deepest", "3"]
    json.dumps(states, allow_nan=False)


@pytest.mark.parametrize("way", ["stopped", "interrupted"])
@pytest.mark.parametrize("pause", ["postponed", "parked"])
async def test_ending_a_paused_turn_lets_the_next_one_run(
    pause: str, way: str, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "begun"
        if turn.id == "first":
            if pause == "parked":
                await asyncio.Event().wait()
            raise Postpone(3600)

    async def is_paused() -> bool:
        paused = (await client.inspect("c", topic=topic)).groups["default"].paused
        return paused.parked or paused.suspended_until_ms > 0

    server = spawn(turns.serve(answer))
    await device.sees(await turns.send("c", "?", id="first"), text="begun")
    if pause == "parked":
        server.cancel()
        await asyncio.wait([server])
        async with client.attach("c", topic=topic) as hold:
            while not (await hold.fail()).parked:
                pass
        spawn(turns.serve(answer))
    await until(is_paused)
    await turns.stop("c", await turns.send("c", "?"))
    assert await is_paused()

    await turns.send("c", "?", id="next", when_busy="interrupt" if way == "interrupted" else "queue")
    if way == "stopped":
        await turns.stop("c")
    await device.sees("next", status="completed")
    await device.sees("first", status=way, text="begun", attempt=1)


async def test_a_stop_that_comes_just_before_the_parking_lets_the_next_turn_run(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    server = spawn(turns.serve(echo))
    await device.sees(await turns.send("c", "hang", id="first"), text="hang")
    server.cancel()
    await asyncio.wait([server])
    # This holder stands for a worker whose last `fail` the broker has yet to count.
    async with client.attach("c", topic=topic) as hold:
        await client.admin.set_topic(topic, max_attempts=2, backoff=0.01)
        await hold.next()
        await hold.fail()
        await hold.next()
        await turns.send("c", "hello", id="next", when_busy="interrupt")
        with contextlib.suppress(runnel.Refused):
            await hold.fail()
    assert not (await client.inspect("c", topic=topic)).groups["default"].paused.parked
    spawn(turns.serve(echo))
    await device.sees("next", status="completed")
    await device.sees("first", status="interrupted", text="hang", attempt=1)


@pytest.mark.parametrize("pause", ["attempts", "postponement"])
async def test_a_late_stop_leaves_the_next_turn_s_pause_alone(
    pause: str,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    spawn: Spawn,
    device: Device,
    gate: Gate,
) -> None:
    before = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "begun"
        if pause == "postponement":
            raise Postpone(3600)
        await asyncio.Event().wait()

    async def paused() -> runnel.Paused:
        return (await client.inspect("c", topic=topic)).groups["default"].paused

    async def is_suspended() -> bool:
        return (await paused()).suspended_until_ms > 0

    async def fail() -> None:
        async with client.attach("c", topic=topic) as hold:
            await hold.next()
            await hold.fail()
            await hold.next()

    async def get_in_first() -> None:
        await turns.stop("c", "first")
        server = spawn(turns.serve(answer))
        await (device.sees("next", text="begun") if pause == "attempts" else until(is_suspended))
        server.cancel()
        await asyncio.wait([server])
        if pause == "attempts":
            await fail()
        before.append(await paused())

    await client.admin.set_topic(topic, backoff=0.01)
    for id in ("first", "next"):
        await turns.send("c", "?", id=id)
    await fail()
    gate.before(b'"type":"stop"', get_in_first)
    await gate.turns.stop("c", "first")
    assert [await paused()] == before


@pytest.mark.parametrize("pause", ["attempts", "suspension"])
async def test_a_late_stop_leaves_the_next_turn_s_worker_alone(
    pause: str,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    spawn: Spawn,
    device: Device,
    gate: Gate,
) -> None:
    has_stopped = asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "begun"
        await has_stopped.wait()

    async def get_in_first() -> None:
        await turns.stop("c", "first")
        spawn(turns.serve(answer, deadline=600))
        await device.sees("next", text="begun")

    await client.admin.set_topic(topic, backoff=0.01)
    await turns.send("c", "?", id="first")
    await turns.send("c", "?", id="next")
    async with client.attach("c", topic=topic) as hold:
        await hold.next()
        if pause == "attempts":
            await hold.fail()
            await hold.next()
        else:
            await hold.suspend(3600)
    gate.before(b'"type":"stop"', get_in_first)
    await gate.turns.stop("c", "first")
    assert (await client.inspect("c", topic=topic)).groups["default"].holder
    has_stopped.set()
    await device.sees("next", status="completed")
    assert (await turns.read("c"))[-1]["attempt"] == 1


async def test_an_interruption_ends_the_parking_although_its_sender_dies_at_once(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def go_silent() -> None:
        gate.before(b"^(?!.*interrupt)", is_over.wait)
        # It need not write anything more.
        gate.unmet.clear()

    async def is_stored() -> bool:
        return len(await turns.read("c")) == 2

    is_over = asyncio.Event()
    await turns.send("c", "poison")
    await client.admin.set_topic(topic, max_attempts=1)
    async with client.attach("c", topic=topic) as hold:
        await hold.next()
        assert (await hold.fail()).parked
    gate.before(b"interrupt", go_silent)
    sending = asyncio.create_task(gate.turns.send("c", "hello", when_busy="interrupt"))
    try:
        await until(is_stored)
        assert await statuses(turns) == ["interrupted", "queued"]
    finally:
        is_over.set()
        await sending


async def test_the_output_of_a_turn_that_never_started_is_released(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate, spawn: Spawn
) -> None:
    async def is_all_read() -> bool:
        return (await group_of(client, topic)).unread == 0

    await turns.send("c", "hello")
    gate.before(b'"type":"start"', lambda: turns.stop("c"))
    spawn(gate.turns.serve(echo))
    await until(is_all_read)
    assert [each.unread_bytes async for each in client.channels(topic=f"{topic}.output")] == [0]


async def test_a_skipped_turn_that_never_started_has_failed_and_keeps_nothing_busy(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    await turns.send("c", "poison", id="first")
    await client.skip("c", (await client.read("c", topic=topic)).end, topic=topic)
    assert [turn["status"] for turn in await turns.read("c")] == ["failed"]
    await device.sees("first", status="failed")
    await turns.send("c", "hello", id="next", when_busy="reject")
    assert [turn["status"] for turn in await turns.read("c")] == ["failed", "queued"]
    with pytest.raises(Busy):
        await turns.send("c", "hello", when_busy="reject")
    spawn(turns.serve(echo))
    await device.sees("next", status="completed")


async def test_a_handler_may_be_silent_for_longer_than_the_output_topic_s_idle(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        await asyncio.sleep(3 if turn.attempt == 1 else 0)
        yield "at last"

    await client.admin.set_topic(f"{topic}.output", idle=1)
    spawn(turns.serve(answer))
    assert (await device.sees(await turns.send("c", "?"), status="completed"))["attempt"] == 1


async def test_a_stop_that_comes_just_before_the_suspension_ends_it_but_not_an_operator_s(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    spawn: Spawn,
    device: Device,
    gate: Gate,
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "begun"
        if turn.id == "first":
            raise Postpone(3600)

    gate.before(SUSPENSION, lambda: turns.stop("c", "first"))
    for id in ("first", "next"):
        await turns.send("c", "?", id=id)
    spawn(gate.turns.serve(answer))
    await device.sees("next", status="completed")

    await client.suspend("c", 3600, topic=topic)
    await turns.send("c", "?", when_busy="interrupt")
    assert (await client.inspect("c", topic=topic)).groups["default"].paused.suspended_until_ms > 0


@pytest.mark.parametrize("way", ["stopped", "interrupted"])
async def test_a_stop_that_comes_just_before_the_suspension_needs_no_living_worker(
    way: str, turns: Turns, spawn: Spawn, device: Device, gate: Gate
) -> None:
    async def stop_and_die() -> None:
        await turns.send("c", "hello", id="next", when_busy="queue" if way == "stopped" else "interrupt")
        if way == "stopped":
            await turns.stop("c", "first")
        dying.cancel()

    async def postpone(turn: Turn) -> AsyncIterator[str]:
        yield turn.content
        if turn.id == "first":
            raise Postpone(3600)

    gate.before(SUSPENSION, stop_and_die)
    await turns.send("c", "?", id="first")
    dying = spawn(gate.turns.serve(postpone))
    await asyncio.wait([dying])
    spawn(turns.serve(echo))
    await device.sees("next", status="completed")
    await device.sees("first", status=way)


@pytest.mark.parametrize("way", ["stopped", "interrupted"])
async def test_skipped_turns_stay_failed(
    way: str, client: runnel.Client, topic: str, turns: Turns, device: Device
) -> None:
    for id in "ab":
        await turns.send("c", "poison", id=id)
    for message in (await client.read("c", topic=topic)).messages:
        await client.skip("c", message.position, topic=topic)
    await device.sees("a", status="failed")
    await turns.send("c", "?", id="c")
    if way == "stopped":
        await turns.stop("c")
    else:
        await turns.send("c", "?", when_busy="interrupt")
    assert [turn["status"] for turn in await turns.read("c")][:3] == ["failed", "failed", way]
    await device.sees("c", status=way)
    assert await turns.read("c") == list(device.turns.values())


async def test_several_skipped_turns_keep_nothing_busy(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    for id in "ab":
        await turns.send("c", "poison", id=id)
    for message in (await client.read("c", topic=topic)).messages:
        await client.skip("c", message.position, topic=topic)
    assert [turn["status"] for turn in await turns.read("c")] == ["failed", "failed"]
    await turns.send("c", "?", when_busy="reject")


async def skip_first(client: runnel.Client, topic: str) -> None:
    await client.skip("c", (await client.read("c", topic=topic)).messages[0].position, topic=topic)


@pytest.mark.parametrize("way", ["stopped", "interrupted"])
async def test_a_turn_that_is_skipped_during_its_stop_has_one_final_status(
    way: str, client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def skip() -> None:
        await skip_first(client, topic)
        assert await statuses(turns) == ["failed"]

    await turns.send("c", "poison")
    gate.before(b'"type"', skip)
    await (gate.turns.stop("c") if way == "stopped" else gate.turns.send("c", "?", when_busy="interrupt"))
    assert (await statuses(turns))[0] == "failed"


@pytest.mark.parametrize("way", ["stopped", "interrupted"])
async def test_a_turn_that_was_skipped_without_a_record_stays_failed(
    way: str, client: runnel.Client, topic: str, turns: Turns
) -> None:
    for id in "ab":
        await turns.send("c", "?", id=id)
    async with client.attach("c", topic=topic) as hold:
        await hold.commit(await hold.next())
    assert await statuses(turns) == ["failed", "queued"]
    await (turns.stop("c") if way == "stopped" else turns.send("c", "?", when_busy="interrupt"))
    assert (await statuses(turns))[:2] == ["failed", way]


async def test_a_turn_that_is_skipped_just_before_its_start_stays_failed(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate, spawn: Spawn, device: Device
) -> None:
    await turns.send("c", "poison", id="skipped")
    gate.before(b'"type":"start"', lambda: skip_first(client, topic))
    spawn(gate.turns.serve(echo))
    await until(lambda: gate.passed)
    await device.sees(await turns.send("c", "hello"), status="completed")
    assert (device.turns["skipped"]["status"], device.turns["skipped"]["attempt"]) == ("failed", 0)


@pytest.mark.parametrize("id", [None, "first"])
@pytest.mark.parametrize("is_skipped", [False, True])
async def test_a_stop_gets_in_although_records_keep_coming(
    id: str | None, is_skipped: bool, client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    await turns.send("c", "?", id="first")
    await turns.send("c", "?")
    flood(gate, client, topic)
    if is_skipped:
        gate.before(b'"type":"stop"', lambda: skip_first(client, topic))
    await gate.turns.stop("c", id, key="once")
    assert gate.passed <= 10, "the stop is starved"
    await turns.stop("c", id, key="once")
    # After the skip, the second turn is the oldest unfinished one.
    second = "stopped" if is_skipped and id is None else "queued"
    assert await statuses(turns) == ["failed" if is_skipped else "stopped", second]


def flood(gate: Gate, client: runnel.Client, topic: str) -> None:
    """Puts a record ahead of each of the gated client's."""
    gate.before(b'"type"', lambda: client.append("c", "{}", topic=topic), times=sys.maxsize)


@pytest.mark.parametrize("skipped_before_try", [None, 0, 1, 4])
async def test_an_interruption_gets_in_although_records_keep_coming(
    skipped_before_try: int | None,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    device: Device,
    gate: Gate,
) -> None:
    async def skip() -> None:
        if next(tries) == skipped_before_try:
            await skip_first(client, topic)

    for id in "ab":
        await turns.send("c", "?", id=id)
    tries = itertools.count()
    await skip()
    flood(gate, client, topic)
    gate.before(b'"type"', skip, times=4)
    await asyncio.wait_for(gate.turns.send("c", "?", id="c", when_busy="interrupt"), PATIENCE)
    status = "interrupted" if skipped_before_try is None else "failed"
    assert await statuses(turns) == [status, "interrupted", "queued"]
    await device.sees("b", status="interrupted")
    shown = [event["turn"] for event in device.events if event["type"] == "turn"]
    assert {turn["status"] for turn in shown if turn["id"] == "a"} == {"queued", status}


async def test_a_stop_passes_over_a_skipped_turn_although_records_keep_coming(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    for id in "abc":
        await turns.send("c", "?", id=id)
    await client.skip("c", (await client.read("c", topic=topic)).messages[0].position, topic=topic)
    flood(gate, client, topic)
    await asyncio.wait_for(gate.turns.stop("c"), PATIENCE)
    assert [turn["status"] for turn in await turns.read("c")] == ["failed", "stopped", "queued"]


async def start_without_a_worker(client: runnel.Client, topic: str, id: str) -> None:
    """Leaves a turn running, as a server that has died does."""
    await client.append("c", json.dumps({"type": "start", "id": id, "epoch": 0, "text": ""}), topic=topic)


@pytest.mark.parametrize("traffic", ["quiet", "flood", "rival"])
async def test_a_stop_passes_over_a_running_turn_that_has_been_stopped(
    traffic: str, client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def stop_first() -> None:
        if traffic == "rival":
            await client.append("c", json.dumps({"type": "stop", "id": "b"}), topic=topic)

    for id in "abcd":
        await turns.send("c", "?", id=id)
    await start_without_a_worker(client, topic, "a")
    await turns.stop("c")
    if traffic != "quiet":
        flood(gate, client, topic)
        gate.before(b'"type":"stop"', stop_first)
    for _ in range(2):
        await gate.turns.stop("c", key="once")
    third = "stopped" if traffic == "rival" else "queued"
    assert [turn["status"] for turn in await turns.read("c")] == ["running", "stopped", third, "queued"]


async def test_a_worker_settles_the_stops_of_a_server_that_cannot_read(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield " ".join(each["status"] for each in turn.history)

    for id in "abcde":
        await turns.send("c", "?", id=id)
    await client.skip("c", (await client.read("c", topic=topic)).messages[0].position, topic=topic)
    for named in ("d", "a", None):
        await client.append("c", json.dumps({"type": "stop", "id": named, "tentative": True}), topic=topic)
    spawn(turns.serve(answer))
    await device.sees("e", status="completed", text="failed stopped completed stopped")


async def test_racing_sends_get_in_and_keep_the_limit_although_records_keep_coming(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns
) -> None:
    async def send() -> None:
        async with background() as spawn, cluster.client() as own:
            flood(Gate(own, topic, spawn), client, topic)
            await (await Turns.open(own, topic, max_bytes=300_000)).send("c", "x" * 100_000)

    await turns.send("c", "?")
    outcomes = await asyncio.wait_for(
        asyncio.gather(*(send() for _ in range(5)), return_exceptions=True), PATIENCE
    )
    refusals = [each.code for each in outcomes if isinstance(each, runnel.Refused)]
    assert refusals == [runnel.Code.MESSAGE_TOO_LARGE] * 3 and len(await turns.read("c")) == 3


async def test_a_send_that_cannot_get_in_is_refused(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    flood(gate, client, topic)
    gate.before(b'"type"', lambda: asyncio.sleep(0.2), times=sys.maxsize)
    with pytest.raises(runnel.Refused, match="other records keep getting"):
        await asyncio.wait_for(gate.turns.send("c", "?", when_busy="reject"), PATIENCE)
    assert await turns.read("c") == []


@pytest.mark.parametrize("rival", [None, "stop", "stop of a running turn", "postponement"])
async def test_a_turn_starts_although_records_keep_coming(
    rival: str | None,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    spawn: Spawn,
    device: Device,
    gate: Gate,
) -> None:
    answered, tries, earlier_worker = [], itertools.count(1), runnel.Producer("loan", 0, 1)

    async def get_in_first() -> None:
        # The fourth try is the first that does not require the last position.
        if next(tries) < 4 or not rival:
            return
        if rival != "postponement":
            await client.append("c", '{"type":"stop","id":"a"}', topic=topic)
            return
        with pytest.raises(runnel.ConditionFailed, match="later epoch"):
            end = '{"type":"end","id":"a","status":"postponed","text":"","until":1}'
            await client.append("c", end, producer=earlier_worker, topic=topic)

    def answer(turn: Turn) -> AsyncIterator[str]:
        answered.append(turn.id)
        return echo(turn)

    for id in "ab":
        await turns.send("c", "hello", id=id)
    if rival in ("stop of a running turn", "postponement"):
        await client.append("c/0", '{"text":""}', topic=f"{topic}.output")
        start = '{"type":"start","id":"a","epoch":0,"text":""}'
        await client.append("c", start, producer=runnel.Producer("loan", 0, 0), topic=topic)
    flood(gate, client, topic)
    gate.before(b'"type":"start","id":"a"', get_in_first, times=4)
    spawn(gate.turns.serve(answer))
    await device.sees("b", status="completed", attempt=1)
    is_stopped = rival in ("stop", "stop of a running turn")
    assert answered == (["b"] if is_stopped else ["a", "b"])
    assert device.turns["a"]["status"] == ("stopped" if is_stopped else "completed")


async def test_a_stop_ends_a_parking_during_an_operator_s_suspension_which_goes_on(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.send("c", "poison", id="first")
    lease = await client.lease("c", 60, topic=topic)
    while not (await lease.fail("poison")).parked:
        pass
    await lease.detach()
    suspended = await client.suspend("c", 3600, topic=topic)
    await turns.stop("c", "first")
    paused = (await group_of(client, topic)).paused
    assert (paused.parked, paused.suspended_until_ms) == (False, suspended.suspended_until_ms)


async def test_a_repeated_stop_ends_the_second_parking_of_a_running_turn(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await client.admin.set_topic(topic, max_attempts=1)
    await turns.send("c", "poison", id="a")
    await start_without_a_worker(client, topic, "a")
    for _ in range(2):
        async with client.attach("c", topic=topic) as hold:
            await hold.next()
            assert (await hold.fail()).parked
        await turns.stop("c", "a")
        assert await statuses(turns) == ["running"]


@pytest.mark.parametrize("is_postponed", [False, True])
async def test_a_started_turn_fails_after_all_its_records_were_skipped(
    is_postponed: bool, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await turns.send("c", "poison", id="first")
    await client.append("c", '{"type":"start","id":"first","epoch":0,"text":"so far"}', topic=topic)
    await client.append("c/0", '{"text":""}', topic=f"{topic}.output")
    if is_postponed:
        end = '{"type":"end","id":"first","status":"postponed","text":"so far","until":1}'
        await client.append("c", end, topic=topic)
    for message in (await client.read("c", topic=topic)).messages:
        await client.skip("c", message.position, topic=topic)
    spawn(turns.serve(echo))
    deadline = time.monotonic() + PATIENCE
    while (turn := (await turns.read("c"))[0])["status"] != "failed":
        assert time.monotonic() < deadline
        await asyncio.sleep(0.02)
    assert turn["text"] == "so far"


async def test_a_sweep_brings_a_worker_to_a_running_turn_whose_records_were_all_committed(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.send("c", "poison", id="first")
    await client.append("c", '{"type":"start","id":"first","epoch":0,"text":""}', topic=topic)
    await client.append("c/0", '{"text":"so far"}', topic=f"{topic}.output")
    async with client.attach("c", topic=topic) as hold:
        await hold.commit((await client.read("c", topic=topic)).end)
    for _ in range(2):
        await turns._link.ask("sweep", quiet=0)
        assert (await client.inspect("c", topic=topic)).groups["default"].unread == 1


@pytest.mark.parametrize("is_committed", [False, True])
async def test_stops_that_race_each_end_a_turn(
    is_committed: bool, client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def stop_five() -> None:
        for stopped in (await client.read("c", topic=topic)).messages[:5]:
            await turns.stop("c")
            # The skips stand for a worker's commits.
            if is_committed:
                await client.skip("c", stopped.position, topic=topic)

    for _ in range(7):
        await turns.send("c", "?")
    gate.before(b'"type":"stop"', stop_five)
    await gate.turns.stop("c")
    assert await statuses(turns) == ["stopped"] * 6 + ["queued"]


async def test_a_read_that_a_deletion_overtakes_gives_the_new_conversation(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def replace_before_the_second_call() -> None:
        if gate.passed:
            await client.delete("c", topic=topic, force=True)
            await turns.send("c", "?", id="new")

    await turns.send("c", "?", id="old")
    gate.before(topic.encode(), replace_before_the_second_call, times=2)
    assert [(turn["id"], turn["status"]) for turn in await gate.turns.read("c")] == [("new", "queued")]


async def test_watchers_see_that_a_turn_is_stopping(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    await turns.send("c", "?", id="a")
    await start_without_a_worker(client, topic, "a")
    await turns.stop("c", "a")
    shown = await device.sees("a", status="running", stopping=True)
    assert await turns.read("c") == [shown]
    spawn(turns.serve(echo))
    await device.sees("a", status="stopped", stopping=False)


async def test_a_stop_that_reaches_the_limit_on_unread_messages_ends_the_parking(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await client.admin.set_topic(topic, max_attempts=1, max_unread_messages=3)
    await turns.send("c", "?", id="a")
    async with client.attach("c", topic=topic) as hold:
        await hold.next()
        while not (await hold.fail()).parked:
            pass
    # A token that may only send leaves its stop unsettled, and cannot end the parking.
    await client.append("c", json.dumps({"type": "stop", "id": "a", "tentative": True}), topic=topic)
    await turns.stop("c", "a")
    assert not (await client.inspect("c", topic=topic)).groups["default"].paused.parked
    assert [turn["status"] for turn in await turns.read("c")] == ["stopped"]


async def park_with_a_stop(
    client: runnel.Client, topic: str, turns: Turns, room: int, *, tentative: bool, ids: str = "a"
) -> None:
    """Parks the first turn, and leaves an unheeded stop of the last and room for so many records."""
    await client.admin.set_topic(topic, max_attempts=1, max_unread_messages=len(ids) + 1 + room)
    for id in ids:
        await turns.send("c", "?", id=id)
    async with client.attach("c", topic=topic) as hold:
        await hold.next()
        while not (await hold.fail()).parked:
            pass
    await client.append("c", json.dumps({"type": "stop", "id": ids[-1], "tentative": tentative}), topic=topic)


async def test_the_settling_of_a_later_turn_does_not_take_the_room_of_a_stop(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await park_with_a_stop(client, topic, turns, room=1, ids="ab", tentative=True)
    await turns.stop("c", "a")
    assert not (await client.inspect("c", topic=topic)).groups["default"].paused.parked


async def test_an_interrupt_that_reaches_the_limit_on_unread_messages_ends_the_parking(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await park_with_a_stop(client, topic, turns, room=1, tentative=True)
    await turns.send("c", "?", id="b", when_busy="interrupt")
    assert not (await client.inspect("c", topic=topic)).groups["default"].paused.parked
    assert [turn["status"] for turn in await turns.read("c")] == ["stopped", "queued"]


@pytest.mark.parametrize("is_tentative", [False, True])
async def test_the_repeat_of_a_stop_that_has_taken_the_last_room_ends_the_parking(
    is_tentative: bool, client: runnel.Client, topic: str, turns: Turns
) -> None:
    await park_with_a_stop(client, topic, turns, room=0, tentative=is_tentative)
    await turns.stop("c", "a")
    assert not (await client.inspect("c", topic=topic)).groups["default"].paused.parked
    assert [turn["status"] for turn in await turns.read("c")] == ["stopped"]


async def test_a_conversation_that_has_lost_its_start_does_not_pass_for_whole(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def is_trimmed() -> bool:
        return not (await client.read("c", topic=topic)).messages

    async def is_parked() -> bool:
        return (await client.inspect("c", topic=topic)).groups["default"].paused.parked

    spawn(turns.serve(echo))
    await turns.send("c", "hello", id="first")
    await client.admin.set_topic(topic, history=0.2, backoff=0.01, holds_turns=False)
    await until(is_trimmed)
    await client.admin.set_topic(topic, history=float("inf"))
    for call in (turns.read("c"), anext(turns.watch("c")), turns.send("c", "hello", id="first")):
        with pytest.raises(runnel.Refused, match="has lost its start"):
            await call
    await client.send("c", '{"type": "message", "id": "posted", "content": "?"}', topic=topic)
    await until(is_parked)
    assert "has lost its start" in (await client.inspect("c", topic=topic)).groups["default"].failure_reason
    await client.delete("c", topic=topic, force=True)
    await turns.send("c", "hello")


async def test_a_client_that_remembers_a_conversation_notices_that_it_has_lost_its_start(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def is_trimmed() -> bool:
        return not (await client.read("c", topic=topic)).messages

    spawn(turns.serve(echo))
    await device.sees(await turns.send("c", "hello"), status="completed")
    await client.admin.set_topic(topic, history=0.2, holds_turns=False)
    await until(is_trimmed)
    await client.admin.describe()
    with pytest.raises(runnel.Refused, match="has lost its start"):
        await turns.send("c", "again")


async def test_an_answer_that_outgrows_the_topic_s_messages_is_stored_in_pieces(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        for _ in range(turn.content):
            yield "x" * 100

    await client.admin.set_topic(topic, max_message_bytes=1000)
    await client.admin.describe()
    spawn(turns.serve(answer))
    await device.sees(await turns.send("c", 20), status="completed", text="x" * 2000, attempt=1)
    await device.sees(await turns.send("c", 1), status="completed")


@pytest.mark.parametrize("limit", ["max_unread_messages", "max_unread_bytes", "max_topic_unread_bytes"])
async def test_accepted_messages_are_answered_at_a_limit_on_what_is_unread(
    limit: str, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    settings: dict[str, Any] = {limit: 1}
    for id in "ab":
        await turns.send("c", "hello", id=id)
    await client.admin.set_topic(topic, **settings)
    spawn(turns.serve(echo))
    await device.sees("b", status="completed", attempt=1)

    await client.admin.set_topic(f"{topic}.output", **settings)
    await client.admin.describe()
    with pytest.raises(runnel.Refused, match="would stall answers"):
        await Turns.open(client, topic)


async def test_a_turn_goes_on_although_its_workers_have_used_up_their_headroom(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, caplog: pytest.LogCaptureFixture
) -> None:
    async def is_completed() -> bool:
        return (await turns.read("c"))[0]["status"] == "completed"

    async def is_settled() -> bool:
        return "putting off the conversation" in caplog.text or await is_completed()

    await turns.send("c", "hello")
    await client.admin.set_topic(topic, max_unread_messages=1)
    async with client.join(topic=topic, deadline=PATIENCE) as pool:
        loan = await anext(pool)
        # These stand for the records of two thousand postponements.
        await client.append("c", ["{}"] * 4097, producer=runnel.Producer("loan", loan.token, 0), topic=topic)
        await loan.detach()
    spawn(turns.serve(echo))
    await until(is_settled)
    assert await is_completed()


async def test_the_routes_for_fastapi(cluster: Cluster, topic: str) -> None:
    def is_owner(request: Request, conversation: str) -> bool:
        return conversation.startswith("ada/")

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield json.dumps(turn.headers)
        await asyncio.Event().wait()

    app, device = FastAPI(), Device()
    routes = router(answer, authorize=is_owner, topic=topic, when_busy="reject", connect=cluster.client)
    app.include_router(routes, prefix="/chat")
    async with serving(app) as http, background() as spawn:

        async def post(path: str, **options: Any) -> int:
            async with http.post(f"/chat/{path}", **options) as response:
                return response.status

        spawn(device.watch(events_from(http, "/chat/ada%2F1")))
        headers = {"traceparent": "00-1", "cookie": "secret"}
        assert await post("ada/1/messages", json={"id": "a", "content": "?"}, headers=headers) == 202
        await device.sees("a", text='{"traceparent": "00-1"}')
        assert await post("ada/1/messages", json={"content": "?"}) == 409
        assert await post("bo/1/messages", json={"content": "?"}) == 403
        assert await post("ada/2/messages", data='{"content": "?"}') == 415
        huge = io.BytesIO(json.dumps({"content": "x" * (1 << 20)}).encode())
        assert await post("ada/2/messages", data=huge, headers={"Content-Type": "application/json"}) == 413
        for body in ([1], {"id": "a"}, {"id": 7, "content": "?"}):
            assert await post("ada/2/messages", json=body) == 400
        assert await post(f"ada/{'x' * 230}/messages", json={"content": "?"}) == 400
        assert await post("ada/1/stop", json={}) == 204
        await device.sees("a", status="stopped")
        async with http.get("/chat/browser.js") as response:
            assert "export class Conversation" in await response.text()


@pytest.mark.parametrize("options", [{}, {"authorize": None}, {"authorize": True}, {"authorize": "nobody"}])
def test_the_routes_require_a_check_or_the_choice_to_have_none(options: dict[str, Any]) -> None:
    with pytest.raises(TypeError, match="authorize"):
        router(None, **options)


@pytest.mark.parametrize("is_async", [False, True])
async def test_each_route_lets_in_only_what_its_check_answers_with_true(
    cluster: Cluster, topic: str, turns: Turns, is_async: bool
) -> None:
    verdicts: dict[str, Any] = {"yes": True, "no": False, "forgotten": None, "text": "denied"}

    def log_in(request: Request) -> None:
        request.state.verdicts = verdicts

    def check(request: Request, conversation: str) -> Any:
        return request.state.verdicts[conversation]

    async def check_async(request: Request, conversation: str) -> Any:
        return check(request, conversation)

    app = FastAPI()
    routes = router(
        None,
        authorize=check_async if is_async else check,
        authorize_reply="everybody",
        topic=topic,
        connect=cluster.client,
    )
    app.include_router(routes, dependencies=[Depends(log_in)])
    async with serving(app) as http:
        for name in verdicts:
            statuses = []
            for method, route in (
                ("POST", "messages"),
                ("POST", "stop"),
                ("GET", "events"),
                ("GET", "turns"),
                ("POST", "reply"),
            ):
                async with http.request(method, f"/{name}/{route}", json={"content": "?"}) as response:
                    statuses.append(response.status)
            assert statuses == ([202, 204, 200, 200, 400] if name == "yes" else [403] * 5)
            assert len(await turns.read(name)) == (name == "yes")


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
async def test_another_server_takes_over_many_turns(
    harm: signal.Signals, cluster: Cluster, topic: str, turns: Turns
) -> None:
    devices = {f"c{number}": Device() for number in range(20)}

    def all_have(text: str) -> Callable[[], bool]:
        return lambda: all(text in each.turns.get("t", {}).get("text", "") for each in devices.values())

    def has_outgrown_the_old_answer(device: Device) -> bool:
        return len(device.turns["t"]["text"]) > max(
            len(it.get("turn", {}).get("text", "")) for it in device.events
        )

    async with server(cluster, "old", topic) as old:
        async with background() as spawn:
            for number, (conversation, device) in enumerate(devices.items()):
                spawn(device.watch(turns.watch(conversation)))
                await turns.send(conversation, {"resume": number % 2 == 0}, id="t")
                await old.prints("started")
            await until(all_have("old:5:"))
            async with server(cluster, "new", topic):
                old.process.send_signal(harm)
                await until(all_have("new:"))
                if harm == signal.SIGSTOP:
                    old.process.send_signal(signal.SIGCONT)
                    for _ in devices:
                        await old.prints("ended")
                for conversation, device in devices.items():
                    # A stop would keep the earlier answer while that is the longer.
                    await until(functools.partial(has_outgrown_the_old_answer, device))
                    await turns.stop(conversation)
                    await device.sees("t", status="stopped")

        for conversation, device in devices.items():
            [turn] = await turns.read(conversation)
            assert turn == device.turns["t"] and turn["attempt"] == 2
            expected = ("continued", ["old", "new"]) if turn["content"]["resume"] else ("restarted", ["new"])
            assert (turn["resumed"], writers_of(turn["text"])) == expected


async def test_a_message_that_kills_servers_backs_off_and_an_operator_skips_it(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    await client.admin.set_topic(topic, backoff=0.05)
    script = Path(__file__).with_name("turns_server.py")
    await turns.send("c", {"crash": True}, id="poison")
    await turns.send("c", "hello", id="next")
    group = (await client.inspect("c", topic=topic)).groups["default"]
    # A death comes as far into its loan as the last only if the machine is not too busy.
    while group.paused.retry_at_ms < 1_000 * (time.time() + 14):
        failures = group.paused.attempts
        async with child(sys.executable, script, "victim", topic, env=cluster.environment()) as victim:
            assert await asyncio.wait_for(victim.wait(), PATIENCE) == failures
        await asyncio.sleep(1)
        group = (await client.inspect("c", topic=topic)).groups["default"]
    await device.sees("poison", status="postponed", until=group.paused.retry_at_ms)
    assert [turn["status"] for turn in await turns.read("c")] == ["postponed", "queued"]
    assert "worker died" in group.failure_reason

    spawn(turns.serve(echo))
    await client.skip("c", runnel.Position(group.committed.life, group.committed.seq + 1), topic=topic)
    await device.sees("poison", status="failed")
    await device.sees("next", status="completed", text="hello")


async def test_a_cluster_in_trouble_counts_as_no_attempt(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    spawn: Spawn,
    device: Device,
    caplog: pytest.LogCaptureFixture,
) -> None:
    await client.admin.set_topic(topic, max_attempts=1)
    # The output's first record fills it, so the broker refuses the first word.
    await client.admin.set_topic(f"{topic}.output", max_unread_messages=1)
    spawn(turns.serve(echo))
    id = await turns.send("c", "hello")
    await until(lambda: "putting off the conversation" in caplog.text)
    await client.admin.set_topic(f"{topic}.output", max_unread_messages=0)
    await device.sees(id, status="completed", text="hello")


async def test_answers_go_on_while_each_broker_is_killed_in_turn(tmp_path: Path, topic: str) -> None:
    devices = {f"c{number}": Device() for number in range(20)}

    async def all_advance() -> None:
        lengths = [(await device.sees("t"))["text"].count(" ") + 10 for device in devices.values()]
        for device, length in zip(devices.values(), lengths, strict=True):
            await until(lambda: device.turns["t"]["text"].count(" ") >= length)  # noqa: B023

    with Cluster(tmp_path) as cluster:
        async with (
            server(cluster, "a", topic) as a,
            server(cluster, "b", topic) as b,
            aiohttp.ClientSession() as http,
            background() as spawn,
        ):
            for conversation, device in devices.items():
                spawn(device.watch(events_from(http, f"{a.url}/{conversation}")))
                message = {"id": "t", "content": {"resume": True}}
                await (
                    await http.post(f"{b.url}/{conversation}/messages", json=message, raise_for_status=True)
                ).read()
            await all_advance()
            for node in (1, 2, 3):
                if node > 1:
                    cluster.start(node - 1)
                    await asyncio.to_thread(cluster.wait)
                cluster.kill(node)
                await all_advance()
            for conversation, device in devices.items():
                await (
                    await http.post(f"{b.url}/{conversation}/stop", json={"id": "t"}, raise_for_status=True)
                ).read()
                assert writers_of((await device.sees("t", status="stopped"))["text"])


async def test_a_running_turn_is_stopped_at_the_limit_on_what_is_unread(
    client: runnel.Client, topic: str, turns: Turns, device: Device, spawn: Spawn
) -> None:
    async def answer(_: Turn) -> AsyncIterator[str]:
        yield "so far"
        await asyncio.Event().wait()

    await client.admin.set_topic(topic, max_unread_messages=1)
    spawn(turns.serve(answer, deadline=PATIENCE))
    await device.sees(id := await turns.send("c", "hello"), text="so far")
    await turns.stop("c")
    await device.sees(id, status="stopped")
