"""Appends, follows and leases."""

from __future__ import annotations

import asyncio
import math
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import pytest
from cluster import PATIENCE, Cluster
from stage import Stage, at, failure

import runnel
from runnel import Code, Form, Producer, Refused, Verdict
from runnel.history import History
from runnel.wire import runnel_pb2 as pb


async def test_an_append_has_a_form_an_order_and_a_producer(client: runnel.Client) -> None:
    async def verdict(*bodies: str, **options: Any) -> Verdict:
        try:
            return (await client.append("formed", bodies, **options)).verdict
        except runnel.ConditionFailed as error:
            return error.appended.verdict

    assert await failure(verdict("x", mode="existing")) == (Refused, Code.NO_SUCH_CHANNEL)
    assert await verdict(mode="new", content_type="text/plain", expires=600) == Verdict.CREATED
    assert (await client.inspect("formed")).form == Form("text/plain", ttl_ms=600_000)
    assert await verdict("x", content_type="image/png") == Verdict.OTHER_FORM
    assert [await verdict("a", order="5") for _ in range(2)] == [Verdict.ADDED, Verdict.OUT_OF_ORDER]
    verdicts = [await verdict("b", producer=Producer("me", 1, seq)) for seq in (0, 0, 2)]
    assert verdicts == [Verdict.ADDED, Verdict.REPEATED, Verdict.GAP]
    last = await client.append("formed", [b"c", ("d", {"role": "user"})], close=True)
    assert (last.end.seq, last.closed, await verdict("x")) == (4, True, Verdict.IS_CLOSED)
    messages = [(message.text, message.headers) async for message in client.tail("formed")]
    assert messages == [("a", ()), ("b", ()), ("c", ()), ("d", (("role", b"user"),))]

    await client.append("dated", expires=datetime.fromtimestamp(5e9, timezone.utc))
    assert (await client.inspect("dated")).form == Form(expires_at_ms=5_000_000_000_000)


async def test_an_append_beyond_the_limits_never_leaves(stage: Stage) -> None:
    client = await stage.opened()
    for messages in ([b""] * 10_001, [bytes(1 << 19)] * 2):
        assert await failure(client.append("chat", messages)) == (Refused, Code.MESSAGE_TOO_LARGE)
    misfits: list[dict[str, Any]] = [{"order": "x" * 256}, {"content_type": "é"}, {"mode": "other"}]
    for misfit in [*misfits, {"producer": Producer("", 0, 0)}, {"producer": Producer("me", -1, 0)}]:
        assert await failure(client.append("chat", **misfit)) == (Refused, Code.BAD_REQUEST)
    await stage.a.settle(client)


async def test_a_follow_waits_beyond_its_timeout_for_what_comes_next(client: runnel.Client) -> None:
    first = await client.send("followed", "old")
    empty = await client.follow("followed", "end", wait=3.1, timeout=3)
    assert (empty.messages, empty.next_after, empty.is_finished) == ([], first, False)
    following = client.follow("followed", first, wait=math.inf, goes_on=True)
    second = await client.send("followed", "new")
    assert (await following).next_after == second


async def test_a_waiting_follow_holds_back_nothing_and_is_repeated_with_what_is_left(stage: Stage) -> None:
    client = await stage.opened(max_queued_calls=1)
    following, sending = client.follow("chat", wait=30, goes_on=True), client.send("chat", "x")
    assert await failure(client.follow("chat")) == (Refused, Code.OVERLOADED)
    first, send = await stage.a.call("follow"), await stage.a.call("send")
    assert (first.awaited, send.awaited) == (0, 0)

    await asyncio.sleep(0.1)
    await stage.fail_over()
    again = await stage.b.call("follow")
    assert again.number == first.number and again.follow.wait <= 29_900
    stage.b.answer(await stage.b.call("send"), sent=at(1))
    await sending
    await asyncio.wait_for(client.close(), PATIENCE / 4)
    assert await failure(following) == (Refused, Code.CLOSED)


async def test_a_cancelled_read_holds_back_nothing(stage: Stage) -> None:
    client = await stage.opened()
    reading, sending = client.read("chat"), client.send("chat", "x")
    await stage.a.call("read")
    reading.cancel()
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    await sending


async def test_a_follow_survives_a_forgotten_session(stage: Stage) -> None:
    client = await stage.opened()
    following = client.follow("chat", wait=30, goes_on=True)
    await stage.a.call("follow")
    await stage.fail_over(session=8)
    stage.b.answer(await stage.b.call("follow"), followed=pb.Followed(after=at(3)))
    assert (await following).next_after.seq == 3


async def test_any_client_carries_on_with_a_lease(
    cluster: Cluster, client: runnel.Client, tmp_path: Path
) -> None:
    await client.append("leased", ["a", "b", "c"])
    with History(tmp_path / "history") as history:
        async with runnel.Client(cluster.servers, timeout=PATIENCE, history=history) as other:
            begun = await other.lease("leased")
            first = await begun.follow(max_bytes=1)
            await begun.commit(first.next_after)
    assert "commit" not in (tmp_path / "history").read_text()

    lease = client.leased("leased", begun.token)
    second = await lease.follow(max_bytes=1)
    assert second.held is not None
    third = await lease.follow(second.next_after, round=second.held.round)
    assert [message.text for answer in (first, second, third) for message in answer.messages] == [*"abc"]
    await lease.suspend(math.inf, commit=second.messages[0])
    assert (await lease.follow()).messages == []
    await lease.resume()
    assert (await lease.follow(third.next_after, round=second.held.round)).after == second.next_after
    assert (await lease.fail()).attempts == 1
    await lease.detach()
    assert await failure(lease.follow()) == (Refused, Code.HOLD_LOST)

    waiting = (await client.lease("leased-elsewhere")).follow(wait=30)
    async with client.attach("leased-elsewhere"):
        assert await failure(waiting) == (Refused, Code.DISPLACED)
    with pytest.raises(Refused):
        client.leased("leased", 0)


async def test_a_reader_waits_for_a_channel_without_creating_it(client: runnel.Client) -> None:
    async def read_all() -> list[bytes]:
        return [message.body async for message in client.tail("unborn", await_creation=True)]

    reading = asyncio.create_task(read_all())
    nothing = await client.follow("unborn", "end", wait=0.1, await_creation=True)
    assert (nothing.next_after, nothing.end, nothing.is_finished) == (runnel.Position(), None, False)
    assert await failure(client.follow("unborn")) == (Refused, Code.NO_SUCH_CHANNEL)
    await client.append("unborn")
    await client.append("unborn", ["one", "two"], close=True)
    assert await asyncio.wait_for(reading, PATIENCE) == [b"one", b"two"]


async def test_a_silent_writers_channel_closes_as_abandoned(client: runnel.Client) -> None:
    assert await failure(client.append("never", abandon_after=0)) == (Refused, Code.BAD_REQUEST)
    await client.append("silent", "Hel", abandon_after=0.3)
    tail = client.tail("silent")
    assert (await anext(tail)).body == b"Hel"
    with pytest.raises(Refused, match="abandoned"):
        await asyncio.wait_for(anext(tail), PATIENCE)
    assert (await client.inspect("silent")).form == Form(closed=True, abandon_after_ms=300, abandoned=True)
    with pytest.raises(Refused, match="CHANNEL_CLOSED"):
        await client.close_channel("silent")
