"""Pipelined sends leave no holes and wait out an overload, against scripted nodes."""

from __future__ import annotations

import asyncio
import gc
from typing import Any

import pytest
from cluster import until
from stage import Stage, at, error, failure

from runnel import Code, Position, Refused, Unknown
from runnel.wire import runnel_pb2 as pb

BEHIND = (Refused, Code.EARLIER_SEND_REFUSED)
TOO_LARGE = bytes((1 << 20) + 1)


async def test_a_sender_awaits_room_in_its_channel(stage: Stage) -> None:
    client = await stage.opened()
    await client.room("chat")
    sends = [client.send("chat", "a") for _ in range(4096)]
    with pytest.raises(Refused) as refused:
        await client.room("chat", timeout=0.05)
    assert (refused.value.code, refused.value.retry_after) == (Code.OVERLOADED, 0.1)
    await client.room("other")
    room = client.room("chat")
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    await room
    stage.a.answer(await stage.a.call("send"), refused=error(Code.LIMIT_REACHED))
    await asyncio.gather(*sends, return_exceptions=True)
    assert await failure(client.room("")) == (Refused, Code.BAD_NAME)


async def test_a_refusal_ends_the_later_sends_of_its_channel_and_no_others(stage: Stage) -> None:
    client = await stage.opened()
    first, other = client.send("chat", "a"), client.send("other", "x")
    later: list[asyncio.Future[Any]] = [client.append("chat", "b"), client.send("chat", "c")]
    a, x, b, c = [await stage.a.call(kind) for kind in ("send", "send", "append", "send")]
    assert [call.previous for call in (a, x, b, c)] == [0, 0, a.number, b.number]
    stage.a.answer(a, refused=error(Code.LIMIT_REACHED))
    stage.a.answer(x, sent=at(1))
    await other
    # The application has not looked at the refusal yet.
    later.append(client.send("chat", "d"))
    await stage.a.settle(client)
    assert await failure(first) == (Refused, Code.LIMIT_REACHED)
    again = client.send("chat", "a")
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    assert await again == Position(1, 1)
    assert [await failure(send) for send in later] == [BEHIND] * 3


async def test_a_refusal_by_the_library_blocks_the_channel_until_it_is_seen(stage: Stage) -> None:
    client = await stage.opened(max_queued_calls=1)
    large, behind = client.send("chat", TOO_LARGE), client.send("chat", "b")
    assert await failure(behind) == BEHIND

    first, full = client.send("chat", "a"), client.send("chat", "b")
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    await first
    third = client.send("chat", "c")
    assert [await failure(send) for send in (full, third)] == [(Refused, Code.OVERLOADED), BEHIND]
    assert await failure(large) == (Refused, Code.MESSAGE_TOO_LARGE)


async def test_a_refusal_that_nobody_can_see_blocks_nothing(stage: Stage) -> None:
    client = await stage.opened()
    client.send("chat", "a").cancel()
    stage.a.answer(await stage.a.call("send"), refused=error(Code.LIMIT_REACHED))
    client.send("dropped", TOO_LARGE).add_done_callback(lambda send: asyncio.Future.exception(send))
    await stage.a.settle(client)
    gc.collect()
    for channel in ("chat", "dropped"):
        send = client.send(channel, "b")
        stage.a.answer(await stage.a.call("send"), sent=at(1))
        await send


async def test_an_unseen_later_refusal_blocks_the_channel_after_the_first_is_gone(stage: Stage) -> None:
    client = await stage.opened()
    client.send("chat", "a").cancel()
    client.send("dropped", TOO_LARGE).add_done_callback(lambda send: asyncio.Future.exception(send))
    unseen = [client.send(channel, "b") for channel in ("chat", "dropped")]
    a, _ = [await stage.a.call("send") for _ in range(2)]
    stage.a.answer(a, refused=error(Code.LIMIT_REACHED))
    await stage.a.settle(client)
    gc.collect()
    for channel in ("chat", "dropped"):
        send = client.send(channel, "c")
        assert send.done()
        assert await failure(send) == BEHIND
    assert [await failure(send) for send in unseen] == [BEHIND] * 2


async def test_a_send_whose_deadline_passes_unwritten_takes_the_later_ones_with_it(stage: Stage) -> None:
    client = stage.client()
    hasty, patient = client.send("chat", "a", timeout=0.05), client.send("chat", "b")
    assert await failure(patient) == BEHIND
    assert await failure(hasty) == (Refused, Code.UNAVAILABLE)


async def test_sends_wait_out_an_overload_in_order_and_return_gradually(stage: Stage) -> None:
    client = await stage.opened()
    sends = [client.send("chat", body) for body in "abc"]
    a, b, _ = [await stage.a.call("send") for _ in sends]
    stage.a.answer(b, refused=error(Code.EARLIER_SEND_REFUSED))
    stage.a.answer(a, refused=error(Code.OVERLOADED))
    stage.a.answer(await stage.a.call("send"), refused=error(Code.OVERLOADED))
    a = await stage.a.call("send")
    sends.append(client.send("chat", "d"))
    await stage.a.settle(client)
    stage.a.answer(a, sent=at(1))
    b, c = await stage.a.call("send"), await stage.a.call("send")
    await stage.a.settle(client)
    stage.a.answer(b, sent=at(2))
    d = await stage.a.call("send")
    assert [call.send.body for call in (a, b, c, d)] == [b"a", b"b", b"c", b"d"]
    assert [call.previous for call in (a, b, c, d)] == [0, 0, b.number, c.number]
    stage.a.answer(c, sent=at(3))
    stage.a.answer(d, sent=at(4))
    assert await asyncio.gather(*sends) == [Position(1, seq) for seq in (1, 2, 3, 4)]


async def test_a_waiting_send_ends_at_its_deadline_at_a_delete_or_with_the_client(stage: Stage) -> None:
    client = await stage.opened()
    probe = client.send("probe", "p")
    waiting = client.send("deleted", "w")
    calls = [await stage.a.call("send") for _ in range(2)]
    for call in calls:
        stage.a.answer(call, refused=error(Code.OVERLOADED))
    # The probe is never answered, so the window stays full.
    assert (await stage.a.call("send")).channel == b"probe"
    hasty, behind = client.send("chat", "a", timeout=0.05), client.send("chat", "b")
    assert [await failure(send) for send in (hasty, behind)] == [(Refused, Code.OVERLOADED), BEHIND]

    deleted = client.delete("deleted")
    assert await failure(waiting) == (Refused, Code.OVERLOADED)
    stage.a.answer(await stage.a.call("delete"))
    await deleted
    last = client.send("chat", "a")
    client.abort()
    assert [await failure(send) for send in (probe, last)] == [(Unknown, Code.CLOSED), (Refused, Code.CLOSED)]


async def test_a_send_behind_an_unknown_one_is_stored_only_if_that_one_was(stage: Stage) -> None:
    client = await stage.opened()
    sends = [client.send("chat", "a"), client.send("chat", "b", timeout=0.05), client.send("chat", "c")]
    a, _, c = [await stage.a.call("send") for _ in sends]
    assert await failure(sends[1]) == (Unknown, Code.DEADLINE)
    stage.a.answer(a, sent=at(1))
    await until(sends[0].done)
    await stage.fail_over()
    retry = await stage.b.call("send")
    assert (retry.number, retry.previous) == (c.number, c.previous)
    stage.b.answer(retry, refused=error(Code.EARLIER_SEND_REFUSED))
    assert await failure(sends[2]) == BEHIND


async def test_an_append_whose_condition_fails_counts_as_refused(stage: Stage) -> None:
    client = await stage.opened()
    stale, behind = client.append("chat", "a"), client.send("chat", "b")
    a, b = await stage.a.call("append"), await stage.a.call("send")
    stage.a.answer(a, appended=pb.Appended(verdict=pb.Appended.STALE_EPOCH))
    stage.a.answer(b, refused=error(Code.EARLIER_SEND_REFUSED))
    await asyncio.gather(stale, return_exceptions=True)
    again = client.send("chat", "c")
    c = await stage.a.call("send")
    assert c.send.body == b"c"
    stage.a.answer(c, sent=at(1))
    await again
    assert await failure(behind) == BEHIND


async def test_seeing_a_refusal_frees_the_channel_of_later_sends_with_their_own_errors(stage: Stage) -> None:
    client = await stage.opened()
    sends = [client.send("chat", TOO_LARGE) for _ in range(3)]
    await failure(sends[1])
    assert await failure(client.send("chat", "behind the first")) == BEHIND
    again = client.send("chat", "a")
    assert not again.done()
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    await asyncio.gather(again, *sends, return_exceptions=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new task has no refusal of its own")
async def test_a_stream_whose_sends_come_from_short_tasks_has_no_hole(stage: Stage) -> None:
    async def step() -> None:
        sends.append(client.send("chat", "token"))

    client = await stage.opened()
    sends: list[asyncio.Future[Position]] = []
    note = client.send("chat", TOO_LARGE)
    # They are all kept, so that no task has an earlier one's `id`.
    steps = [asyncio.create_task(step())]
    await steps[0]
    await failure(note)
    for _ in range(3):
        steps.append(asyncio.create_task(step()))
        await steps[-1]
    let_in = (stats := client.stats()).queued_calls + stats.calls_in_flight
    client.abort()
    await asyncio.gather(*sends, return_exceptions=True)
    assert let_in == 0


async def test_a_refusal_that_nobody_looks_at_is_logged(
    stage: Stage, caplog: pytest.LogCaptureFixture
) -> None:
    client = await stage.opened()
    await failure(client.send("seen", TOO_LARGE))
    kept = await asyncio.to_thread(client.send, "kept", TOO_LARGE)
    await until(lambda: '"kept" failed' in caplog.text)
    assert '"seen"' not in caplog.text
    del kept
    await until(lambda: "nobody looked at its future" in caplog.text)

    client.send("cancelled", "a").cancel()
    stage.a.answer(await stage.a.call("send"), refused=error(Code.LIMIT_REACHED))
    await stage.a.settle(client)
    client.abort()
    assert '"cancelled" failed' in caplog.text
