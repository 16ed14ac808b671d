"""What keeps late, doubled and incomplete lines from harming a standby or an import."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import itertools
import json
import time
from collections.abc import Awaitable, Callable
from typing import Any

import pytest
from cluster import until
from test_turns_export import LONG_AGO, agent, ends, line, lines_of, other, shown  # noqa: F401
from test_turns_feed import DELETE, is_consumed
from test_turns_feed_model import Node, node  # noqa: F401
from test_turns_removal import BOTH, opened
from turns_kit import Gate, Spawn, background

import runnel
from runnel.turns import Turns


class Recorder:
    """A follower whose lines the test imports when it likes."""

    def __init__(self, client: runnel.Client, topic: str) -> None:
        self._client, self._topic = client, topic
        self._lines: list[str] = []

    async def __call__(self, lines: list[str]) -> None:
        self._lines += lines

    async def take(self) -> list[str]:
        async def is_idle() -> bool:
            unread = [it async for it in self._client.channels(topic=self._topic, unread=True)]
            return (
                bool(self._lines) and not unread and await is_consumed(self._client, self._topic, "standby")
            )

        await until(is_idle)
        lines, self._lines = self._lines, []
        return lines


@pytest.fixture
async def recorder(client: runnel.Client, topic: str, turns: Turns, spawn: Spawn) -> Recorder:
    await turns.subscribe("standby")
    spawn(turns.serve(agent))
    spawn(turns.follow("standby", recorder := Recorder(client, topic), linger=0))
    return recorder


async def ids(turns: Turns, name: str = "c") -> list[str]:
    return [it["id"] for it in await turns.read(name)]


async def test_no_earlier_batch_undoes_a_later_one(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    other: Turns,  # noqa: F811
    recorder: Recorder,
) -> None:
    async def trim_all_but_the_next(id: str) -> None:
        await turns.trim("ada/secret", 0)
        await ends(turns, "ada/secret", "?", id=id)

    changes: list[Callable[[], Awaitable[object]]] = [
        functools.partial(ends, turns, "ada/secret", "?", id="1"),
        functools.partial(trim_all_but_the_next, "2"),
        functools.partial(ends, turns, "ada/secret", "?", id="3"),
        functools.partial(turns.delete, "ada/secret"),
        functools.partial(ends, turns, "ada/secret", "again", id="1"),
        functools.partial(turns.trim, "ada/secret", 0),
        functools.partial(ends, turns, "ada/secret", "?", id="2"),
        functools.partial(turns.delete, "ada/secret"),
    ]
    batches: list[list[str]] = []
    for change in changes:
        await change()
        batches.append(await recorder.take())
        for batch in [batches[-1], *batches, *reversed(batches)]:
            await other.import_(batch)
            assert await shown(other, "ada/secret") == await shown(turns, "ada/secret")
    async for channel in client.channels(topic=f"{topic}-other"):
        records = (await client.read(channel.name, topic=f"{topic}-other")).messages
        assert "secret" not in channel.name + "".join(it.text for it in records)


@pytest.mark.parametrize("append", [rb'{"type":"copied"}|"imported"', rb'"imported"'], ids=["first", "turns"])
async def test_an_append_that_comes_after_the_deletion_leaves_nothing(
    append: bytes,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    other: Turns,  # noqa: F811
    recorder: Recorder,
    gate: Gate,
) -> None:
    await ends(turns, "c", "?")
    lines = await recorder.take()
    await turns.delete("c")
    deletion = await recorder.take()
    await gate.client.admin.describe()
    gate.before(append, lambda: other.import_(deletion))
    await Turns(gate.client, f"{topic}-other").import_(lines)
    assert not (await client.inspect("c", topic=f"{topic}-other")).exists


async def test_a_removal_spares_a_message_that_gets_in_after_its_check(turns: Turns, gate: Gate) -> None:
    await turns.import_([line(1)])
    gate.before(DELETE, lambda: turns.send("c", "?", id="own"))
    assert (await gate.turns.import_([{"type": "deleted", "conversation": "c"}]))["spared"] == 1
    assert await ids(turns) == ["1", "own"]


async def test_a_gap_is_filled(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    other: Turns,  # noqa: F811
    spawn: Spawn,
) -> None:
    await turns.subscribe("standby")
    spawn(turns.serve(agent))
    spawn(turns.follow("standby", other.import_, linger=0))
    await ends(turns, "c", "?", id="1")
    await until(lambda: ids(other))
    await until(lambda: is_consumed(client, topic, "standby"))
    await other.delete("c")
    await ends(turns, "c", "?", id="2")
    await until(lambda: ids(other))
    await until(lambda: is_consumed(client, topic, "standby"))
    assert await ids(other) == ["1", "2"]


async def test_a_follower_removes_only_what_the_source_has_lost(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    other: Turns,  # noqa: F811
    recorder: Recorder,
) -> None:
    await ends(turns, "c", "?", id="1")
    await other.import_(await recorder.take())
    last = (await client.inspect("c", topic=topic)).last
    assert last
    for kind in ("trimmed", "deleted"):
        event = {"type": kind, "key": kind, "conversation": "c", "life": last.life, "seq": last.seq}
        await client.send("0", json.dumps(event), topic=f"{topic}.feed")
    await other.import_(await recorder.take())
    assert await ids(other) == ["1"]


async def test_conversations_behind_a_refused_one_outlast_failures_and_are_committed(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    other: Turns,  # noqa: F811
    spawn: Spawn,
) -> None:
    tried: set[str] = set()

    async def sink(lines: list[str]) -> None:
        names = {json.loads(it)["conversation"] for it in lines}
        is_first_try = not names <= tried
        tried.update(names)
        if "bad" in names or is_first_try:
            raise OSError("the standby has taken none of these")
        await other.import_(lines)

    async def announce(name: str, channel: str) -> None:
        await client.send(channel, json.dumps({"key": name, "conversation": name}), topic=f"{topic}.feed")

    async def unread() -> bool:
        held_up = client.channels(topic=f"{topic}.feed", group="standby", unread=True)
        return [it.name async for it in held_up] == ["0"]

    await turns.import_([line(1, name) for name in ("bad", "beside", "elsewhere", "later")])
    await turns.subscribe("standby")
    for name, channel in (("bad", "0"), ("beside", "0"), ("elsewhere", "1")):
        await announce(name, channel)
    spawn(turns.follow("standby", sink, linger=0))
    await until(lambda: tried)
    await announce("later", "0")
    for name in ("beside", "elsewhere", "later"):
        await until(functools.partial(ids, other, name))
    await until(unread)


async def test_a_follower_that_may_not_read_results_commits_nothing(
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with opened("ops --admin --topic *") as (ops, turns), background() as spawn:
        await turns.subscribe("standby")
        spawn(turns.serve(agent))
        await ends(turns, "c", "tool")
        async with opened(f"follower --read {BOTH}", "consume:turns.feed") as (_, reader):
            with pytest.raises(runnel.Refused, match="needs `consume`"):
                await asyncio.wait_for(reader.follow("standby", lambda lines: None, linger=0), 20)
        assert not await is_consumed(ops, "turns", "standby")


STORED: dict[str, Any] = {"text": None, "parts": [{"type": "tool_result", "result_step": "a"}]}
STORED |= {"content": 10**40, "status": "stopped", "usage": {"tokens": 1}, "created_at": LONG_AGO}


@pytest.mark.parametrize(
    "more",
    [
        {"results": {"a": "receipt"}},
        {"status": "failed"},
        {"parent": None},
        {"usage": {"tokens": 2}},
        {"replies": {"a": True}},
        {"error": {"code": "a", "message": "b"}},
        {"created_at": LONG_AGO + 1},
        {"content": 10**40 + 1},
    ],
    ids=lambda more: next(iter(more)),
)
async def test_a_line_that_has_what_the_stored_turn_lacks_is_no_repeat(
    more: dict[str, Any], turns: Turns
) -> None:
    lines = [line(0), line(1) | STORED]
    with pytest.raises(runnel.Refused, match=f"line 3: .* differs in `{next(iter(more))}`"):
        await turns.import_([*lines, lines[1] | more])
    with pytest.raises(runnel.Refused, match="line 1: a stored turn"):
        await turns.import_([lines[1] | more])
    less = {name: value for name, value in lines[1].items() if name not in ("status", "usage", "created_at")}
    assert (await turns.import_([less, *await lines_of(turns)]))["repeated"] == 3


async def test_a_repeat_stores_a_half_imported_turn_whose_id_an_earlier_checkpoint_has(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    """The checkpoint is taken from a twin in which the turn has failed as an earlier release saw it."""

    async def store(is_importing: bool) -> list[str]:
        message = {"type": "message", "id": "half", "content": "?", "importing": is_importing}
        records = [message, {"type": "stop", "id": "half"}] + [{"type": "wake"}] * 100
        await client.append("c", [json.dumps(it) for it in records], topic=topic)
        await turns.import_([line("later")])
        return [it.text async for it in client.replay("c", topic=topic)]

    checkpoint = json.loads((await store(False))[-1])
    await turns.delete("c")
    await store(True)
    last = (await client.inspect("c", topic=topic)).last
    assert last and checkpoint["type"] == "checkpoint"
    checkpoint["state"] |= {"life": last.life}
    await client.append("c", [json.dumps({"type": "wake"})] * 100, topic=topic)
    checkpoint["state"] |= {"seq": last.seq + 100}
    await client.send("c", json.dumps(checkpoint, separators=(",", ":")), topic=topic)
    assert (await turns.import_([line("half", parent=None)]))["stored"] == 1
    assert await ids(turns) == ["later", "half"]
    assert [it["id"] for it in await turns.read("c", last=1)] == ["half"]


@pytest.mark.parametrize("character", ["\x85", "\u2028", "\ufffd"], ids=ascii)
async def test_the_largest_message_of_escaped_characters_comes_through(
    character: str,
    turns: Turns,
    other: Turns,  # noqa: F811
) -> None:
    await turns.stop("c", await turns.send("c", "\\u2028\\" + character * 340_000))
    [exported] = await lines_of(turns)
    await other.import_([exported])
    assert exported.isascii() and await shown(other, "c") == await shown(turns, "c")


async def test_no_event_has_a_character_that_splits_a_line(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await turns.subscribe("billing")
    await client.send("0", '{"key":\r\n"a\u2028b"}', topic=f"{topic}.feed")
    async for batch in turns._link.watch("consume", group="billing", linger=0):
        if json.loads(batch):
            assert len(batch.decode().splitlines()) == 1 and json.loads(batch) == [{"key": "a\u2028b"}]
            break


async def test_a_place_from_the_future_keeps_out_no_line_of_a_restored_source(turns: Turns) -> None:
    def place(source: int, seq: int, days: int) -> str:
        return f"{source:x}-1-{seq:x}-{int(1000 * (time.time() + days * 86_400)):x}"

    def deleted(name: str, place: str) -> dict[str, object]:
        return {"type": "deleted", "conversation": name, "place": place}

    gone, late = 2**64 - 1, line("late", "deleted", place=place(2, 1, -1))
    fast = [line("fast", name, place=place(1, 1, 1)) for name in ("kept", "deleted")]
    await turns.import_([*fast, deleted("back", place(1, gone, 1))])
    restored = [
        line("after", "kept", place=place(2, 2, 0), follows="fast"),
        line("after", "back", place=place(2, 2, 0)),
    ]
    await turns.import_([*restored, deleted("deleted", place(2, gone, 0))])
    await turns.import_([late])
    assert [await ids(turns, it) for it in ("kept", "back", "deleted")] == [["fast", "after"], ["after"], []]


async def test_a_standby_at_its_limit_of_channels_takes_a_deletion(
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with opened("ops --admin --topic *") as (client, turns):
        await turns.import_([line(1, place="1-1-1-1")])
        await client.admin.set_topic("turns", max_channels=1)

        async def is_full() -> bool:
            sent = client.send(f"other-{next(numbers)}", "{}", topic="turns")
            return "TOO_MANY_CHANNELS" in repr(await asyncio.gather(sent, return_exceptions=True))

        numbers = itertools.count()
        await until(is_full)
        with contextlib.suppress(runnel.Refused):
            await turns.import_([{"type": "deleted", "conversation": "c", "place": f"1-1-{2**64 - 1:x}-2"}])
        assert await ids(turns) == []


@pytest.mark.xfail(strict=True, reason="a tombstone counts as a channel")
async def test_a_deletion_frees_a_channel_of_the_standby(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await client.admin.set_topic(topic, max_channels=3)
    for number in range(1_000):
        await turns.import_([line(1, f"c{number}", place="1-1-1-1")])
        place = f"1-1-{2**64 - 1:x}-2"
        await turns.import_([{"type": "deleted", "conversation": f"c{number}", "place": place}])


async def test_a_tombstone_outlasts_an_earlier_release_s_erasure(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.import_([{"type": "deleted", "conversation": "c", "place": f"1-1-{2**64 - 1:x}-2"}])
    # `cluster erase` of 38686322 does this with each channel that is named as an index is.
    [name] = [it.name async for it in client.channels(topic=topic)]
    await turns._link.ask("compact_index", folder=name.removesuffix("/.conversations"))
    await turns.import_([line(1, place="1-1-1-1")])
    assert await ids(turns) == []
