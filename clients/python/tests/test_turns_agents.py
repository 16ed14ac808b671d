"""What agents need of turns: deploys, steps, waiting for a person, and typed answers."""

from __future__ import annotations

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator
from typing import Any

import pytest
from cluster import PATIENCE, Cluster, free_ports, until
from fastapi import FastAPI
from turns_kit import SUSPENSION, Device, Gate, Spawn, group_of, server, serving, statuses, writers_of

import runnel
from runnel.turns import Fail, NotWaiting, Part, Postpone, Turn, Turns
from runnel.turns.fastapi import router


async def test_a_server_that_is_told_to_stop_finishes_its_turns_and_takes_no_more(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    stop, may_finish = asyncio.Event(), asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "begun"
        await may_finish.wait()

    serving = spawn(turns.serve(answer, stop=stop, drain=10 * PATIENCE, deadline=PATIENCE))
    await device.sees(await turns.send("c", "?"), text="begun")
    stop.set()
    for name in ("c", "other"):
        await turns.send(name, "?")
    may_finish.set()
    await asyncio.wait_for(serving, PATIENCE)
    assert (await statuses(turns), await statuses(turns, "other")) == (["completed", "queued"], ["queued"])


async def test_a_turn_that_outlasts_the_drain_is_handed_over_with_its_steps(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    stop, refunds, keys = asyncio.Event(), [], set()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        async def refund() -> tuple[str, int]:
            refunds.append(turn.id)
            return "receipt", len(refunds)

        keys.add(turn.key("refund"))
        turn.add_usage(tokens=2, dollars=0.25)
        yield f"{await turn.step('refund', refund)} {turn.failures}"
        if not stop.is_set():
            await asyncio.Event().wait()

    spawn(turns.serve(answer, stop=stop, drain=0.05, deadline=PATIENCE))
    await device.sees(await turns.send("c", "?", id="a"), text="['receipt', 1] 0")
    stop.set()
    spawn(turns.serve(answer, deadline=PATIENCE))
    await device.sees(
        "a", status="completed", text="['receipt', 1] 0", attempt=2, usage={"tokens": 4, "dollars": 0.5}
    )
    await device.sees(await turns.send("c", "?", id="b"), status="completed")
    assert (refunds, len(keys)) == (["a", "b"], 2)


async def test_sigterm_restarts_no_answer(cluster: Cluster, topic: str, turns: Turns, device: Device) -> None:
    async with server(cluster, "old", topic) as old:
        await turns.send("c", {"words": 100}, id="running")
        await old.prints("started")
        old.process.send_signal(signal.SIGTERM)
        await turns.send("c", {"words": 1}, id="next")
        async with server(cluster, "new", topic):
            await device.sees("next", status="completed")
        await asyncio.wait_for(old.process.wait(), PATIENCE)
    assert [(writers_of(turn["text"]), turn["attempt"]) for turn in device.turns.values()] == [
        (["old"], 1),
        (["new"], 1),
    ]


async def test_a_step_that_raises_may_be_tried_again_but_no_name_serves_twice(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        for function in (lambda: 1 / 0, object, lambda: "x" * (1 << 20), lambda: "ok", lambda: "again"):
            try:
                yield f"{await turn.step('tool', function)} "
            except Exception as error:
                yield f"{type(error).__name__} "

    spawn(turns.serve(answer, deadline=PATIENCE))
    await device.sees(
        await turns.send("c", "?"),
        status="completed",
        text="ZeroDivisionError Refused Refused ok ValueError ",
    )


async def test_one_reply_answers_no_second_wait(turns: Turns, spawn: Spawn, device: Device) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        async def refund(amount: int) -> int:
            return 100 // amount if await turn.wait("approval") else 0

        with contextlib.suppress(ZeroDivisionError):
            await turn.step("first", lambda: refund(0))
        yield f"{await turn.step('first', lambda: refund(20))} "
        try:
            yield str(await refund(1))
        except ValueError:
            yield "refused"

    spawn(turns.serve(answer, deadline=PATIENCE))
    await device.sees(id := await turns.send("c", "?"), status="waiting")
    await turns.reply("c", id, True)
    assert (await device.sees(id, status="completed"))["text"] == "5 refused"


async def test_a_step_gives_what_was_stored_although_its_result_changes_meanwhile(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    def collect() -> list[int]:
        shared = [1]
        asyncio.get_running_loop().call_soon(shared.append, 2)
        return shared

    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield str(await turn.step("collect", collect))

    spawn(turns.serve(answer, deadline=PATIENCE))
    assert (await device.sees(await turns.send("c", "?"), status="completed"))["text"] == "[1]"


async def test_a_streaming_handler_repeats_no_word_after_a_wait_and_a_further_attempt(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        if "state" in turn.steps:
            yield turn.steps["state"]
        else:
            yield (streamed := f"before {turn.attempt}, ")
            await turn.step("state", lambda: streamed)
        await turn.wait("approval")
        yield f"after {turn.attempt}"
        if turn.attempt == 2:
            raise Postpone(0)

    spawn(turns.serve(answer, deadline=PATIENCE))
    await device.sees(id := await turns.send("c", "?"), status="waiting")
    await turns.reply("c", id, True)
    assert (await device.sees(id, status="completed"))["text"] == "before 1, after 3"


async def asks(turn: Turn) -> AsyncIterator[str]:
    yield "asking "
    yield str(await turn.wait("approval", {"amount": 5}, timeout=turn.content))


async def test_a_waiting_turn_has_no_worker_and_takes_one_reply(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def is_at_rest() -> bool:
        group = await group_of(client, topic)
        return group.holder is None and group.paused.suspended_until_ms > 0

    first = spawn(turns.serve(asks))
    await turns.send("c", 3 * 86_400, id="a")
    waiting = await device.sees("a", status="waiting", wait={"name": "approval", "prompt": {"amount": 5}})
    await until(is_at_rest)
    assert await turns.read("c") == [waiting]
    first.cancel()
    # A reply gets into a conversation that is full.
    await client.admin.set_topic(topic, max_unread_messages=1)
    app = FastAPI()
    app.include_router(router(asks, authorize="everybody", topic=topic, connect=cluster.client))
    async with serving(app) as http:
        replies: list[tuple[dict[str, Any], int]] = [
            ({"value": None}, 400),
            ({"name": "other"}, 409),
            ({"id": "b"}, 409),
            ({}, 204),
            ({}, 204),
            ({"value": "no"}, 409),
        ]
        for change, status in replies:
            async with http.post(
                "/c/reply", json={"id": "a", "name": "approval", "value": "yes", **change}
            ) as response:
                assert response.status == status, change
        await device.sees("a", status="completed", text="asking yes", wait=None, replies={"approval": "yes"})


async def test_a_wait_times_out_or_is_stopped_or_skipped(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    spawn(turns.serve(asks))
    for id, timeout in {"skipped": 3600, "stopped": 3600, "late": 0.2}.items():
        await turns.send("c", timeout, id=id)
    await device.sees("skipped", status="waiting")
    await client.skip("c", (await client.read("c", topic=topic)).messages[0], topic=topic)
    await device.sees("stopped", status="waiting")
    await turns.stop("c", "stopped")
    await device.sees("late", status="completed", text="asking None", replies={"approval": None})
    assert await statuses(turns) == ["failed", "stopped", "completed"]
    for id in device.turns:
        with pytest.raises(NotWaiting):
            await turns.reply("c", id, "yes", name="approval")


async def test_a_reply_that_comes_just_before_the_suspension_wakes_the_turn(
    turns: Turns, gate: Gate, spawn: Spawn, device: Device
) -> None:
    gate.before(SUSPENSION, lambda: turns.reply("c", "a", "yes"))
    spawn(gate.turns.serve(asks))
    await device.sees(await turns.send("c", 3600, id="a"), status="completed", text="asking yes")


async def test_of_two_replies_that_race_only_the_one_that_counts_is_ok(
    turns: Turns, gate: Gate, spawn: Spawn, device: Device
) -> None:
    spawn(turns.serve(asks))
    await device.sees(await turns.send("c", 3600, id="a"), status="waiting")
    gate.before(b'"type":"reply"', lambda: turns.reply("c", "a", "no"))
    with pytest.raises(NotWaiting):
        await gate.turns.reply("c", "a", "yes")
    await device.sees("a", status="completed", text="asking no")


async def test_a_wait_inside_one_step_lets_the_others_finish(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    charges = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        async def charge() -> None:
            charges.append(turn.attempt)
            await asyncio.sleep(0.1)

        yield str(
            await asyncio.gather(turn.step("charge", charge), turn.step("ask", lambda: turn.wait("ok")))
        )

    spawn(turns.serve(answer, deadline=PATIENCE))
    await device.sees(await turns.send("c", "?", id="a"), status="waiting")
    await turns.reply("c", "a", False)
    await device.sees("a", status="completed", text="[None, False]")
    assert charges == [1]


async def test_typed_parts_are_merged_and_outlast_a_takeover(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    call = {"type": "tool_call", "id": "1", "arguments": {"order": 2**70}}

    async def answer(turn: Turn) -> AsyncIterator[str | Part]:
        if turn.resume():
            yield f" {len(turn.parts_so_far)} parts"
            raise Fail("The shop is closed.", code="closed")
        for chunk in ({"type": "reasoning", "text": "Let me "}, {"text": "see.", "type": "reasoning"}, call):
            yield chunk
        yield "I have"
        await asyncio.Event().wait()

    first = spawn(turns.serve(answer, deadline=PATIENCE))
    await device.sees(await turns.send("c", "?", id="a"), text="I have")
    assert {"type": "part", "id": "a", "index": 1, "part": call} in device.events
    first.cancel()
    spawn(turns.serve(answer))
    turn = await device.sees("a", status="failed", error={"code": "closed", "message": "The shop is closed."})
    assert turn["parts"] == [
        {"type": "reasoning", "text": "Let me see."},
        call,
        {"type": "text", "text": "I have 3 parts"},
    ]
    assert 0 < turn["created_at"] <= turn["started_at"] <= turn["ended_at"]
    assert await turns.read("c") == [turn]


async def test_readers_are_not_shown_an_exception(turns: Turns, spawn: Spawn, device: Device) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield ""
        raise ValueError("secret")

    spawn(turns.serve(answer))
    await device.sees(
        await turns.send("c", "?"), error={"code": "handler_error", "message": "the handler has failed"}
    )


async def test_an_answer_has_100_000_chunks_that_cannot_be_merged(turns: Turns, spawn: Spawn) -> None:
    chunks = [
        {"type": "TEXT_MESSAGE_CONTENT", "messageId": "m" * 70, "delta": str(n)} for n in range(100_000)
    ]

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        for chunk in chunks:
            yield chunk
        stop.set()

    stop = asyncio.Event()
    await turns.send("c", "?")
    await turns.serve(answer, stop=stop, drain=PATIENCE, deadline=PATIENCE)
    [turn] = await turns.read("c")
    assert turn["status"] == "completed" and turn["parts"] == chunks


async def test_postponements_do_not_repeat_the_answer(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "" if turn.resume() else "x" * 10_000
        if turn.attempt < 10:
            raise Postpone(0)

    spawn(turns.serve(answer))
    await device.sees(await turns.send("c", "?"), status="completed", text="x" * 10_000)
    assert sum([len(each.body) async for each in client.replay("c", topic=topic)]) < 15_000


async def test_the_first_chunk_goes_at_once_and_the_next_ones_together(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield ""
        await asyncio.sleep(0.01)
        yield "first"
        await device.sees(turn.id, text="first")
        for _ in range(20):
            yield "."
            await asyncio.sleep(0.005)

    spawn(turns.serve(answer, flush_interval=10 * PATIENCE, deadline=10 * PATIENCE))
    await device.sees(await turns.send("c", "?"), status="completed")
    assert [event["text"] for event in device.events if event["type"] == "text"] == ["first", "." * 20]


async def test_a_stored_step_has_its_usage(turns: Turns, spawn: Spawn, device: Device) -> None:
    is_stored = asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        if turn.attempt == 1:
            turn.add_usage(tokens=1)
            yield "word"
            await device.sees("a", text="word")
        await turn.step("model", lambda: turn.add_usage(tokens=20))
        is_stored.set()
        await asyncio.sleep(3600 if turn.attempt == 1 else 0)

    dying = spawn(turns.serve(answer, flush_interval=3600, deadline=60))
    await turns.send("c", "?", id="a")
    await is_stored.wait()
    dying.cancel()
    spawn(turns.serve(answer))
    assert (await device.sees("a", status="completed"))["usage"] == {"tokens": 21}


async def test_writes_that_wait_for_each_other_keep_their_own_deadlines(clean_loop: None) -> None:
    client = runnel.Client(f"127.0.0.1:{free_ports(1)[0]}", timeout=1)
    turns = Turns(client, "turns")
    # One after the other, these would take five minutes.
    calls = asyncio.gather(
        *(turns.send("c", "?") for _ in range(300)), turns.stop("c"), return_exceptions=True
    )
    try:
        assert all(isinstance(each, runnel.Refused) for each in await asyncio.wait_for(calls, 60))
    finally:
        await client.close()


async def test_a_step_that_is_cancelled_while_it_is_stored_keeps_that_result(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    amounts = [900, 90]

    async def answer(turn: Turn) -> AsyncIterator[str]:
        def plan() -> int:
            first.cancel()
            return amounts.pop(0)

        first: asyncio.Task[int] = asyncio.create_task(turn.step("plan", plan))
        await asyncio.wait([first])
        yield str(await turn.step("plan", plan))

    spawn(turns.serve(answer))
    turn = await device.sees(await turns.send("c", "?"), status="completed")
    assert (turn["text"], amounts) == ("900", [90])


# `C` has not failed, like a poison message that has only just come.
@pytest.mark.parametrize(("names", "blamed"), [("a", 3), ("ab", 2), ("aC", 2)])
async def test_a_third_failure_counts_for_a_handler_only_if_no_other_turn_ran_beside_it(
    names: str, blamed: int, client: runnel.Client, topic: str, spawn: Spawn
) -> None:
    turns, seen = await Turns.open(client, topic, max_attempts=0), dict[str, int]()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        seen[turn.conversation] = turn.failures
        yield "?"
        await asyncio.Event().wait()

    async def fail(name: str, times: int) -> None:
        async with client.attach(name, topic=topic) as hold:
            for _ in range(times):
                await hold.next()
                await hold.fail()

    for times, expected in ((2, 2), (1, blamed)):
        for name in names:
            await turns.send(name, "?", id="a")
        await asyncio.gather(*(fail(name, times) for name in names if name != "C"))
        seen.clear()
        serving = spawn(turns.serve(answer, deadline=PATIENCE))
        await until(lambda: len(seen) == len(names))
        assert seen == {name: 0 if name == "C" else expected for name in names}
        serving.cancel()
        await asyncio.wait([serving])


async def test_a_repeated_reply_without_a_name_answers_no_later_question(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield await turn.wait("look up")
        yield await turn.wait("refund")

    spawn(turns.serve(answer))
    await device.sees(id := await turns.send("c", "?"), status="waiting")
    await turns.reply("c", id, "yes")
    await device.sees(id, status="waiting", text="yes")
    with pytest.raises(runnel.Refused, match="must have the `name`"):
        await turns.reply("c", id, "yes")


async def test_stops_that_end_no_turn_keep_to_the_limit_on_what_is_unread(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await client.admin.set_topic(topic, max_unread_messages=1)
    await turns.send("c", "hello")
    await turns.stop("c", key="first")
    with pytest.raises(runnel.Refused, match="LIMIT_REACHED"):
        await turns.stop("c", key="second")
    await turns.stop("c", key="first")
    await turns.stop("c")
    assert (await client.inspect("c", topic=topic)).groups["default"].unread == 2


async def test_a_stopped_handler_adds_its_usage_while_it_cleans_up(
    turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        turn.add_usage(tokens=1)
        try:
            yield "word"
            await asyncio.Event().wait()
        finally:
            turn.add_usage(tokens=20)

    spawn(turns.serve(answer))
    await turns.send("c", "?", id="a")
    await device.sees("a", text="word")
    await turns.stop("c", "a")
    await device.sees("a", status="stopped")
    assert (await turns.read("c"))[0]["usage"] == {"tokens": 21}
