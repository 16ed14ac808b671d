"""Long conversations and many of them: pages, resuming, parents, lists, deletion and trimming."""

from __future__ import annotations

import asyncio
import contextlib
import json
import re
import subprocess
import time
from collections.abc import AsyncIterator
from typing import Any

import pytest
from cluster import PATIENCE, PROGRAM, Cluster, until
from fastapi import FastAPI
from turns_kit import Device, Gate, Spawn, echo, serving, statuses

import runnel
from runnel._connection import Connection
from runnel.turns import Busy, NotWaiting, Turn, Turns, TurnState
from runnel.turns.fastapi import router
from runnel.wire import runnel_pb2 as pb


async def names_history(turn: Turn) -> AsyncIterator[str]:
    yield " ".join(each["id"] for each in turn.history)


async def store_turns(client: runnel.Client, topic: str, ids: range, name: str = "c") -> None:
    """Stores finished turns as 4c8de10f did, with no checkpoint and no entry in a list."""
    records: list[dict[str, Any]] = []
    for id in map(str, ids):
        records.append({"type": "message", "id": id, "content": f"Question {id}"})
        records.append({"type": "start", "id": id, "epoch": 0, "text": ""})
        records.append({"type": "end", "id": id, "status": "completed", "text": "x" * 500})
    await client.append(name, map(json.dumps, records), topic=topic)


async def add_records(client: runnel.Client, topic: str, *records: dict[str, Any], name: str = "c") -> int:
    """Stores records as a POST to a node does, and gives the conversation's life."""
    bodies = [json.dumps(it, separators=(",", ":")) for it in records]
    return (await client.append(name, bodies, topic=topic)).end.life


async def settle(client: runnel.Client, topic: str, name: str = "c") -> None:
    async def is_all_read() -> bool:
        return not (await client.inspect(name, topic=topic)).groups["default"].unread

    await until(is_all_read)


async def ids(turns: Turns, name: str = "c", **page: Any) -> list[str]:
    return [turn["id"] for turn in await turns.read(name, **page)]


async def test_a_long_conversation_is_used_without_reading_all_of_it(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, monkeypatch: pytest.MonkeyPatch
) -> None:
    def count(connection: Connection, size: int) -> None:
        received.append(size)
        take(connection, size)

    spawn(turns.serve(names_history, history=2))
    # The worker writes a checkpoint after each batch.
    for batch in (range(700), range(700, 1400), range(1400, 1980), range(1980, 1990), range(1990, 2000)):
        await store_turns(client, topic, batch)
        await settle(client, topic)
    take, received, device = Connection.buffer_updated, list[int](), Device()
    monkeypatch.setattr(Connection, "buffer_updated", count)
    spawn(device.watch(turns.watch("c", last=2)))
    await until(lambda: device.events)
    for id in ("0", "1000", "new"):
        await turns.send("c", "?", id=id)
    await device.sees("new", status="completed", text="1998 1999")
    assert list(device.turns) == ["1998", "1999", "new"] and device.events[0]["more"]
    assert sum(received) < 400_000, "the conversation has 1.4 MB"
    assert await ids(turns) == [*map(str, range(2000)), "new"]


@pytest.mark.parametrize("size", [1, 7, 100])
async def test_pages_add_up_to_the_conversation_although_it_always_had_a_queue(
    size: int, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        if turn.content < 30:
            await turns.send("c", turn.content + 2, id=f"after {turn.content}")
            await turns.stop("c", await turns.send("c", 99, id=f"stopped {turn.content}"))
        yield str(len(turn.history))

    for number in (0, 1):
        await turns.send("c", number)
    spawn(turns.serve(answer))
    await settle(client, topic)
    whole, page = await turns.read("c"), await turns.page("c", last=size)
    assert all(turn["text"] in ("", str(index)) for index, turn in enumerate(whole)) and len(whole) == 62
    paged = page["turns"]
    while page["more"]:
        assert len(page["turns"]) == size
        page = await turns.page("c", last=size, before=paged[0]["cursor"])
        paged = page["turns"] + paged
    assert paged == whole


async def test_a_reader_resumes_from_a_cursor_unless_that_is_of_another_past(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns
) -> None:
    await store_turns(client, topic, range(5))
    cursor = (await turns.read("c"))[3]["cursor"]
    app = FastAPI()
    app.include_router(router(None, authorize="everybody", topic=topic, connect=cluster.client))
    async with serving(app) as http:

        async def get(path: str) -> Any:
            async with http.get(f"/c/{path}") as response:
                found = json.loads((await response.content.readline()).removeprefix(b"data: "))
                if response.ok and path.startswith("events"):
                    assert found.pop("time") > 0
                return (
                    {**found, "turns": "".join(it["id"] for it in found["turns"])}
                    if response.ok
                    else response.status
                )

        assert await get(f"events?from={cursor}") == {"type": "snapshot", "turns": "34", "resumes": True}
        assert await get(f"events?from=7{cursor}&last=1") == {"type": "snapshot", "turns": "4", "more": True}
        assert await get(f"turns?before={cursor}&last=2") == {"turns": "12", "more": True}
        assert [await get(it) for it in ("events?from=x", "events?last=0", "turns?before=1-2")] == [400] * 3
        await turns.delete("c")
        await store_turns(client, topic, range(5))
        assert await get(f"events?from={cursor}") == {"type": "snapshot", "turns": "01234"}
        assert await get(f"turns?before={cursor}") == {"turns": "", "more": False}


async def test_a_handler_s_history_is_its_turn_s_branch(turns: Turns, spawn: Spawn, device: Device) -> None:
    spawn(turns.serve(names_history))
    for id in "abc":
        await turns.send("c", "?", id=id)
    await turns.send("c", "?", id="b2", parent="a")
    await turns.send("c", "?", id="d")
    await turns.send("c", "?", id="a2", parent=None)
    await turns.send("c", "?", id="e", parent="c")
    with pytest.raises(runnel.Refused, match="is no turn"):
        await turns.send("c", "?", parent="unknown")
    await device.sees("e", status="completed")
    branches = [(turn["parent"], turn["text"]) for turn in device.turns.values()]
    assert branches[2:] == [("b", "a b"), ("a", "a"), ("b2", "a b2"), (None, ""), ("c", "a b c")]


async def titles(turns: Turns, folder: str = "ada/", **page: Any) -> list[tuple[str, str | None]]:
    return [(each["name"], each["title"]) for each in await turns.list(folder, **page)]


async def test_a_folder_is_listed_newest_first_and_deleted_by_one_call(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    messages = [
        ("ada/1", "é" * 99),
        ("ada/2", {}),
        ("ada/3", "?"),
        ("ada/gone", "?"),
        ("ada/1", "more"),
        ("ada/x/1", "?"),
    ]
    for name, content in [*messages, ("ada", "?"), ("adam/1", "his")]:
        await turns.send(name, content)
    await turns.rename("ada/3", "Refunds")
    await client.delete("ada/gone", topic=topic, force=True)
    assert await titles(turns) == [("ada/1", "é" * 80), ("ada/3", "Refunds"), ("ada/2", None)]
    [newest] = await turns.list("ada/", limit=1)
    assert await titles(turns, limit=1, before=newest["cursor"]) == [("ada/3", "Refunds")]

    await turns.delete("ada/3")
    assert not [it async for it in client.replay("ada/.conversations", topic=topic) if b'"3"' in it.body]
    await turns.send("ada/3", "anew")
    assert (await titles(turns))[0] == ("ada/3", "anew")
    for call in (turns.delete_all("ada"), turns.list(""), turns.send("ada/.conversations", "?")):
        with pytest.raises(runnel.Refused, match="BAD_NAME"):
            await call
    for output in ("ada/1/7", "ada/7"):
        await client.send(output, "{}", topic=f"{topic}.output")
    assert await turns.delete_all("ada/") == 4
    left = [each.name for name in (topic, f"{topic}.output") async for each in client.channels(topic=name)]
    assert sorted(left) == ["ada", "ada/7", "adam/.conversations", "adam/1"]


async def test_an_index_is_compacted_and_keeps_its_order(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    async def is_compacted() -> bool:
        return len((await client.read("ada/.conversations", topic=topic)).messages) < 20

    await asyncio.gather(*(turns.send(f"ada/{number}", "?") for number in range(250)))
    # A send waits only so long for its entry, and this one comes after them all.
    await turns.rename("ada/0", "First")
    before = await turns.list("ada/", limit=1000)
    for number in range(10):
        await turns.send("ada/last", number)
    await until(is_compacted)
    assert (await turns.list("ada/", limit=1000))[1:] == before and len(before) == 250


async def test_conversations_that_no_library_has_sent_to_are_listed(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def has_both() -> bool:
        return await titles(turns) == [("ada/posted", "hello"), ("ada/old", "Question 0")]

    await add_records(client, topic, {"entries": [], "complete": True}, name="ada/.conversations")
    await store_turns(client, topic, range(2), "ada/old")
    assert (await titles(turns), await turns.reindex()) == ([], 1)
    spawn(turns.serve(echo))
    await client.send("ada/posted", '{"type": "message", "id": "a", "content": "hello"}', topic=topic)
    await until(has_both)


async def test_old_turns_are_trimmed_and_free_their_room(
    client: runnel.Client, topic: str, spawn: Spawn
) -> None:
    turns, device = await Turns.open(client, topic, max_bytes=60_000), Device()
    spawn(turns.serve(names_history))
    await store_turns(client, topic, range(60), "ada/c")
    spawn(device.watch(turns.watch("ada/c")))
    await turns.reindex()
    with pytest.raises(runnel.Refused, match="would pass its limit"):
        await turns.send("ada/c", "?")
    assert await turns.trim("ada/c", 3600) == 0
    ended = (await device.sees("59", status="completed"))["ended_at"]
    await until(lambda: time.time() * 1000 > ended + 1)
    assert await turns.trim("ada/c", 0) == 60
    await until(lambda: not device.turns)
    for id in "abcdefghijkl":
        await device.sees(await turns.send("ada/c", "?", id=id), status="completed")
    assert device.turns["c"]["text"] == "a b" and await turns.read("ada/c") == list(device.turns.values())
    assert await ids(turns, "ada/c", last=9, before=device.turns["c"]["cursor"]) == ["a", "b"]
    assert not [it async for it in client.replay("ada/c", topic=topic) if b"xxxxxxxxxx" in it.body]
    assert await titles(turns) == [("ada/c", "?")]


async def test_a_server_trims_as_it_goes_and_spares_queued_turns(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        await asyncio.sleep(turn.content)
        yield turn.id

    async def is_trimmed() -> bool:
        left = {turn["id"]: turn["status"] for turn in await turns.read("c")}
        return "a" not in left and left["c"] == "running"

    async def has_answered() -> bool:
        return await statuses(turns) == ["completed"]

    await turns.send("c", 0, id="a")
    server = spawn(turns.serve(answer))
    await until(has_answered)
    server.cancel()
    for id, seconds in {"b": 0.6, "c": 3600, "d": 0, "e": 0}.items():
        await turns.send("c", seconds, id=id)
    await turns.stop("c", "d")
    spawn(turns.serve(answer, keep=0.1))
    await until(is_trimmed)
    async with contextlib.aclosing(turns.watch("c", last=1)) as events:
        shown = (await anext(events))["turns"]
    assert [(it["id"], it["status"] == "stopped") for it in shown] == [
        ("c", False),
        ("d", True),
        ("e", False),
    ]
    assert (await client.read("c", topic=topic)).messages[0].position.seq > 1


async def stored(client: runnel.Client, topic: str, name: str) -> bytes:
    return b"".join(it.body for it in (await client.follow(name, topic=topic)).messages)


async def trim_all(turns: Turns, name: str, left: int = 0) -> None:
    async def is_trimmed() -> bool:
        await turns.trim(name, 0)
        return len(await turns.read(name)) == left

    await until(is_trimmed)


@pytest.mark.parametrize("is_renamed", [False, True])
async def test_a_trim_leaves_no_copy_of_an_earlier_title(
    is_renamed: bool, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    spawn(turns.serve(names_history))
    await turns.send("ada/c", "secret question")
    await settle(client, topic, "ada/c")
    await store_turns(client, topic, range(9), "ada/c")
    await settle(client, topic, "ada/c")
    records = await stored(client, topic, "ada/c")
    assert b"checkpoint" in records and records.count(b"secret") == 1
    for title in ("secret title", "Refunds") * is_renamed:
        await turns.rename("ada/c", title)
    for content in ("second", "third"):
        await settle(client, topic, "ada/c")
        await trim_all(turns, "ada/c")
        await turns.send("ada/c", content)
        await settle(client, topic, "ada/c")
        assert await titles(turns) == [("ada/c", "Refunds" if is_renamed else content)]
    assert b"secret" not in await stored(client, topic, "ada/c")


async def test_a_trim_inside_a_queue_leaves_no_word_of_its_turns_and_all_of_the_others(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        await asyncio.sleep(0.2)
        yield await turn.step("look-up", lambda: f"answer <{turn.id}>")

    for id in "abcdef":
        await turns.send("ada/c", f"question <{id}>", id=id)
    spawn(turns.serve(answer))
    await settle(client, topic, "ada/c")
    left, gone = await turns.read("ada/c"), list[TurnState]()
    while left:
        # This aims at one turn. A slow machine takes more.
        count = await turns.trim("ada/c", max(time.time() - (left[0]["ended_at"] or 0) / 1000 - 0.01, 0))
        gone, left = [*gone, *left[:count]], left[count:]
        records = await stored(client, topic, "ada/c")
        assert not [turn["id"] for turn in gone if f"<{turn['id']}>".encode() in records]
        assert await turns.read("ada/c") == left and await turns.read("ada/c", last=2) == left[-2:]
        for index, turn in enumerate(left):
            assert await turns.page("ada/c", before=turn["cursor"]) == {"turns": left[:index], "more": False}
        assert await titles(turns) == [("ada/c", left[0]["content"] if left else None)]


async def test_the_ids_of_trimmed_turns_stay_known(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    spawn(turns.serve(echo))
    for batch in (range(600), range(600, 1200)):
        await store_turns(client, topic, batch)
        await settle(client, topic)
        await turns.send("c", "?")
        await trim_all(turns, "c")
    for id in ("0", "599", "600", "1199", "new"):
        await turns.send("c", "?", id=id)
    assert await ids(turns) == ["new"]


async def test_only_a_new_message_moves_a_conversation_up(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    for name in ("ada/older", "ada/newer"):
        await turns.send(name, "?", id="a")
    await turns.reindex()
    before = await turns.list("ada/")
    await turns.send("ada/older", "?", id="a")
    assert await turns.list("ada/") == before
    spawn(turns.serve(echo))
    await settle(client, topic, "ada/older")
    assert await turns.list("ada/") == before


async def test_a_new_server_lists_what_a_dead_one_has_answered_and_not_listed(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await client.append("ada/.conversations", '{"entries": [], "complete": true}', topic=topic)
    await store_turns(client, topic, range(1), "ada/c")
    await client.append("ada/c/0", ["{}"], close=True, topic=f"{topic}.output")
    async with client.attach("ada/c", topic=topic) as hold:
        await hold.commit((await client.read("ada/c", topic=topic)).end)
    spawn(turns.serve(echo))
    await until(lambda: titles(turns))


@pytest.mark.parametrize("way", ["together", "command", "unnoticed", "erasure"])
async def test_an_index_keeps_no_deleted_name(
    way: str, cluster: Cluster, client: runnel.Client, topic: str, turns: Turns
) -> None:
    async def is_clean() -> bool:
        return b"gone" not in await stored(client, topic, "ada/.conversations")

    names = [f"ada/gone-{number}" for number in range(20 if way == "together" else 2)]
    for name in ("ada/kept", *names):
        await store_turns(client, topic, range(1), name)
    await turns.reindex()
    if way == "together":
        await asyncio.gather(*map(turns.delete, names))
    elif way == "command":
        for name in names:
            command = [PROGRAM, "channel", "delete", name, "--topic", topic, "--force"]
            await asyncio.to_thread(subprocess.check_call, command, env=cluster.environment())
    else:
        await asyncio.gather(*(client.delete(name, topic=topic, force=True) for name in names))
    if way == "unnoticed":
        await turns.list("ada/")
        await until(is_clean)
    elif way == "erasure":
        command = [PROGRAM, "cluster", "erase"]
        await asyncio.to_thread(subprocess.check_call, command, env=cluster.environment())
    assert await is_clean() and await titles(turns) == [("ada/kept", "Question 0")]


@pytest.mark.parametrize("days", [-2, 2])
async def test_a_server_s_wrong_clock_trims_nothing_and_ends_no_wait(
    days: int, turns: Turns, spawn: Spawn, device: Device, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield str(await turn.wait("approval", timeout=3600))

    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + days * 86_400)
    spawn(turns.serve(answer))
    await device.sees(await turns.send("c", "?", id="a"), status="waiting")
    await turns.reply("c", "a", True)
    await device.sees("a", status="completed", text="True")
    assert await turns.trim("c", 86_400) == 0


@pytest.mark.parametrize("call", ["send", "rename"])
async def test_an_entry_that_a_deletion_has_overtaken_is_taken_out(
    call: str, client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def is_clean() -> bool:
        return b"gone" not in await stored(client, topic, "ada/.conversations")

    await store_turns(client, topic, range(1), "ada/gone")
    await turns.reindex()
    gate.before(rb"listed", lambda: turns.delete("ada/gone"))
    await getattr(gate.turns, call)("ada/gone", "more")
    await until(lambda: gate.passed)
    await until(is_clean)


async def test_many_deletions_at_once_come_to_an_end(client: runnel.Client, topic: str, turns: Turns) -> None:
    for folder in map(str, range(10)):
        names = [f"{folder}/{number}" for number in range(4)]
        await asyncio.gather(*(store_turns(client, topic, range(1), name) for name in names))
        await turns.reindex(f"{folder}/")
        await asyncio.wait_for(asyncio.gather(*map(turns.delete, names)), 60)
        # Each deletion writes at most once for each name.
        assert (await client.read(f"{folder}/.conversations", topic=topic)).end.seq <= 4 + 4 * 4


async def test_a_title_goes_with_its_trim_although_another_group_has_yet_to_read_it(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await client.admin.set_topic(topic, add_groups=["audit"])
    spawn(turns.serve(echo))
    await turns.send("ada/c", "secret")
    await trim_all(turns, "ada/c")
    await turns.send("ada/c", "hello")
    assert await titles(turns) == [("ada/c", "hello")]


async def test_a_trim_fits_in_a_topic_that_takes_only_small_messages(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await store_turns(client, topic, range(450))
    await client.admin.set_topic(topic, max_message_bytes=4096)
    await trim_all(turns, "c")
    for id in ("150", "449", "new"):
        await turns.send("c", "?", id=id)
    assert await ids(turns) == ["new"]


async def wait_behind_a_secret(turns: Turns, spawn: Spawn, device: Device, **options: Any) -> dict[str, Any]:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "secret" if turn.id == "a" else await turn.wait("approval")

    for id in "ab":
        await turns.send("c", "?", id=id)
    spawn(turns.serve(answer, **options))
    waiting = await device.sees("b", status="waiting")
    await asyncio.sleep(0.3)
    return waiting


async def test_a_trim_refuses_to_hide_an_answer_that_lies_behind_an_unfinished_message(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    waiting = await wait_behind_a_secret(turns, spawn, device)
    with pytest.raises(Busy):
        await turns.trim("c", 0)
    assert await ids(turns) == ["a", "b"]
    await turns.reply("c", "b", "yes")
    await settle(client, topic)
    # This spares the second turn, unless the machine is slow.
    await turns.trim("c", time.time() - (waiting["started_at"] or 0) / 1000 - 0.1)
    assert b"secret" not in await stored(client, topic, "c")


async def test_keep_tries_again_when_a_waiting_turn_is_stopped(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    async def is_gone() -> bool:
        return b"secret" not in await stored(client, topic, "c")

    await wait_behind_a_secret(turns, spawn, device, keep=0.001)
    assert await ids(turns) == ["a", "b"]
    await turns.stop("c", "b")
    await until(is_gone)


async def test_an_earlier_release_s_trim_keeps_a_queue_that_has_outgrown_its_record(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    b, c = ({"seq": seq, "parent": id, "status": "queued", "size": 0} for seq, id in [(2, "a"), (3, "b")])
    messages = ({"type": "message", "id": id, "content": id} for id in "abc")
    life = await add_records(client, topic, *messages, {"type": "stop"}, {"type": "queue", "turns": [c]})
    state = {"life": life, "seq": 4, "summary": {}, "turns": [b], "overflow": {"seqs": [5], "size": 0}}
    await add_records(client, topic, {"type": "trim", "state": state})
    spawn(turns.serve(echo))
    await settle(client, topic)
    # A trim reads from the earlier one's start.
    assert await ids(turns) == ["b", "c"] and await turns.trim("c", 0) == 2


async def test_a_trim_takes_the_answer_that_an_earlier_release_has_hidden(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    life = await add_records(
        client,
        topic,
        *({"type": "message", "id": id, "content": id} for id in "ab"),
        {"type": "start", "id": "a", "epoch": 0},
        {"type": "end", "id": "a", "status": "completed", "text": "secret"},
    )
    queued = [{"seq": 2, "parent": "a", "status": "queued", "ended_at": None, "error": None, "size": 0}]
    state = {"life": life, "seq": 4, "summary": {"count": 2, "title_seq": 1}, "turns": queued}
    await add_records(client, topic, {"type": "trim", "state": state})
    await asyncio.sleep(1)
    assert await ids(turns) == ["b"]
    with pytest.raises(Busy):
        await turns.trim("c", 0)
    spawn(turns.serve(echo))
    await settle(client, topic)
    # This spares the second turn, unless the machine is slow.
    await turns.trim("c", time.time() - ((await turns.read("c"))[0]["ended_at"] or 0) / 1000 + 0.5)
    assert b"secret" not in await stored(client, topic, "c")


async def test_an_earlier_library_s_checkpoint_hides_no_carried_turn(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    async def add(*records: dict[str, Any]) -> runnel.Position:
        return (
            await client.append(
                "ada/c", [json.dumps(it, separators=(",", ":")) for it in records], topic=topic
            )
        ).end

    life = (await add({"type": "message", "id": "a"}, {"type": "message", "id": "b", "content": "kept"})).life
    await add({"type": "stop", "id": "a"}, {"type": "start", "id": "b", "epoch": 1, "content": "kept"})
    state = {"life": life, "seq": 3, "summary": {"title_seq": 1}, "turns": []}
    carried = [{"seq": 2, "id": "b", "parent": "a", "size": 0, "created_at": 1}]
    await add(
        {"type": "end", "id": "b", "status": "completed"},
        {"type": "trim", "state": {**state, "carried": carried}},
    )
    end = await add(*50 * [{"type": "wake"}])
    summary = {"title_seq": 1, "trim": {"seq": 6, "first": 4, "size": 0}}
    await add({"type": "checkpoint", "state": {**state, "seq": end.seq, "summary": summary}})
    await turns.send("ada/c", "later")
    # With this group, a list goes by the records, although the channel has lost none.
    await client.admin.set_topic(topic, add_groups=["audit"])
    await client.admin.describe()
    assert await titles(turns) == [("ada/c", "kept")]


async def test_a_trim_keeps_a_queue_that_outgrows_its_record(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await client.admin.set_topic(topic, max_message_bytes=4096)
    queued = [await turns.send("c", str(number), id=f"{number:0200}") for number in range(30)]
    await turns.stop("c", queued[0])
    stopped_at = ((await turns.read("c"))[0]["ended_at"] or 0) / 1000
    await asyncio.sleep(1)
    with pytest.raises(Busy):
        await turns.trim("c", 0)
    assert len(await turns.read("c")) == 30
    spawn(turns.serve(echo))
    await settle(client, topic)
    before = await turns.read("c")
    # This spares the second turn, unless the machine is slow.
    count = await turns.trim("c", time.time() - stopped_at - 0.5)
    assert count > 0 and await turns.read("c") == before[count:]
    assert {turn["status"] for turn in await turns.read("c")} == {"completed"}


@pytest.mark.parametrize("call", ["read", "trim", "list"])
async def test_all_steps_of_a_call_share_its_deadline(
    call: str, cluster: Cluster, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await turns.send("ada/c", "?")
    async with runnel.Client(cluster.servers, timeout=4) as client:
        gate = Gate(client, topic, spawn)
        gate.before(b"ada/", lambda: asyncio.sleep(3), times=2)
        arguments: dict[str, list[object]] = {"read": ["ada/c"], "trim": ["ada/c", 60], "list": ["ada/"]}
        with pytest.raises(runnel.Error):
            await getattr(gate.turns, call)(*arguments[call])


async def test_a_trim_writes_nothing_into_the_name_s_next_conversation(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def replace() -> None:
        await turns.delete("c")
        await turns.send("c", "another")

    await store_turns(client, topic, range(1))
    await turns.rename("c", "secret")
    await asyncio.sleep(0.5)
    gate.before(b'"type":"trim"', replace)
    await gate.turns.trim("c", 0)
    assert b"secret" not in await stored(client, topic, "c")


@pytest.mark.parametrize("kind", ["reply", "stop"])
async def test_a_late_reply_or_stop_leaves_the_name_s_next_conversation_alone(
    kind: str, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, gate: Gate
) -> None:
    async def ask(turn: Turn) -> AsyncIterator[str]:
        yield await turn.wait("approval")

    async def is_waiting() -> bool:
        return await statuses(turns) == ["waiting"]

    async def begin_anew() -> None:
        await turns.delete("c")
        await turns.send("c", "?", id="a")
        await until(is_waiting)

    spawn(turns.serve(ask))
    await begin_anew()
    record = f'"type":"{kind}"'.encode()
    gate.before(record, begin_anew)
    if kind == "stop":
        await gate.turns.stop("c", id="a")
    else:
        with pytest.raises(NotWaiting):
            await gate.turns.reply("c", "a", "yes")
    assert not gate.unmet and record not in await stored(client, topic, "c")
    assert await is_waiting()


@pytest.mark.parametrize("sender", ["server", "other"])
async def test_keep_makes_room_in_a_full_conversation(
    sender: str, cluster: Cluster, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await store_turns(client, topic, range(5))
    await turns.send("begun", "?")
    # The hold keeps the server from answering, and so from trimming.
    hold = await client.attach("c", topic=topic)
    await hold.commit((await client.follow("c", topic=topic)).messages[-1])
    spawn(turns.serve(echo, keep=0.001))
    await settle(client, topic, "begun")
    if sender == "other":
        # Nothing is unread, so that alone brings no worker.
        await hold.detach()
    async with cluster.client("other") as other:
        small = await Turns.open(client if sender == "server" else other, topic, max_bytes=4_000)
        # A client's estimate of the cluster's time may lag.
        for _ in range(10):
            await asyncio.sleep(0.5)
            with contextlib.suppress(runnel.Refused):
                await small.send("c", "new", id="new")
                break
    assert await ids(turns) == ["new"]


async def test_a_conversation_that_begins_during_its_folder_s_deletion_is_listed(
    turns: Turns, gate: Gate
) -> None:
    async def begin() -> None:
        await turns.send("ada/new", "new")
        await turns.reindex("ada/")

    await turns.send("ada/old", "old")
    await turns.reindex("ada/")
    gate.before(rb"\.conversations", begin)
    assert await gate.turns.delete_all("ada/") == 1
    assert await titles(turns) == [("ada/new", "new")]


async def is_marked_by_a_list(client: runnel.Client, topic: str) -> bool:
    await Turns(client, topic).list("ada/")
    with contextlib.suppress(runnel.Refused):
        return b'"complete":true' in await stored(client, topic, "ada/.conversations")
    return False


@pytest.mark.parametrize("has_new_index", [False, True])
async def test_a_conversation_that_outlives_its_folder_s_index_is_listed(
    has_new_index: bool, client: runnel.Client, topic: str
) -> None:
    async def has_expired() -> bool:
        return not (await client.inspect("ada/.conversations", topic=topic)).exists

    turns = await Turns.open(client, topic, idle=1)
    for name in ("ada/waits", "ada/below/waits"):
        await turns.send(name, "first")
    before = await turns.list("ada/")
    await until(has_expired)
    await client.admin.set_topic(topic, idle=3600)
    if has_new_index:
        await turns.send("ada/new", "second")
    listed = await turns.list("ada/")
    assert [it["title"] for it in listed] == ["second"] * has_new_index + ["first"]
    assert listed[-1]["updated_at"] <= before[0]["updated_at"]
    await until(lambda: is_marked_by_a_list(client, topic))
    assert await turns.list("ada/") == listed


async def test_a_list_marks_no_other_index_than_it_has_checked(
    client: runnel.Client, topic: str, turns: Turns, gate: Gate
) -> None:
    async def replace_index() -> None:
        await client.delete("ada/.conversations", topic=topic)
        await turns.send("ada/new", "new")

    await turns.send("ada/old", "old")
    gate.before(rb'"complete":true', replace_index)
    await gate.turns.list("ada/")
    await until(lambda: gate.passed)
    # The same connection has carried the mark ahead of this.
    assert await titles(gate.turns) == [("ada/new", "new"), ("ada/old", "old")]


async def erase(cluster: Cluster) -> int:
    command = [PROGRAM, "cluster", "erase", "--json"]
    answer = await asyncio.to_thread(subprocess.check_output, command, env=cluster.environment())
    return int(json.loads(answer)["erased_before"])


async def test_an_erasure_takes_names_that_a_compaction_leaves(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns
) -> None:
    await client.admin.set_topic(topic, add_groups=["billing"])
    for name in ("ada/kept", "ada/gone", "gone/1"):
        await turns.send(name, "?")
    await turns.rename("ada/kept", "Kept")
    for name in ("ada/gone", "gone/1"):
        await turns.delete(name)
    await erase(cluster)
    assert await titles(turns) == [("ada/kept", "Kept")]
    await until(lambda: is_marked_by_a_list(client, topic))
    assert b"gone" not in await stored(client, topic, "ada/.conversations")
    assert not (await client.inspect("gone/.conversations", topic=topic)).exists


async def test_an_erasure_claims_nothing_that_has_gone_since_its_compactions(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns
) -> None:
    for name in ("ada/kept", "ada/gone"):
        await store_turns(client, topic, range(1), name)
    await turns.reindex()
    await client.delete("ada/gone", topic=topic, force=True)
    erased_before = await erase(cluster)
    [compaction] = (await client.follow("ada/.conversations", topic=topic)).messages
    assert erased_before <= compaction.time_ms


async def test_a_private_record_gives_no_title(client: runnel.Client, topic: str, turns: Turns) -> None:
    # With a second group, a list looks for the title among the records.
    await client.admin.set_topic(topic, add_groups=["billing"])
    await client.send("ada/c", '{"type":"wake"}', topic=topic)
    private = '{"type":"message","id":"a","content":"secret"}'
    await client.send("ada/c", private, topic=topic, headers={"runnel-private": ""})
    await turns.send("ada/c", "hello")
    assert await titles(turns) == [("ada/c", "hello")]


async def test_a_quiet_folder_s_index_loses_an_expired_name(
    client: runnel.Client, topic: str, spawn: Spawn
) -> None:
    async def is_clean() -> bool:
        posted = {"type": "message", "id": str(time.time()), "content": "?"}
        await add_records(client, topic, posted, name="ada/kept")
        await asyncio.sleep(0.5)
        return b"gone" not in await stored(client, topic, "ada/.conversations")

    turns = await Turns.open(client, topic, idle=3)
    await store_turns(client, topic, range(1), "ada/gone")
    await turns.reindex()
    await client.delete("ada/gone", topic=topic, force=True)
    spawn(turns.serve(echo))
    await until(is_clean)
    assert len(await turns.read("ada/kept")) < 50


async def test_a_list_has_more_than_ten_thousand_conversations(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    count, message = 10_050, '{"type":"message","id":"a"}'
    for batch in range(0, count, 1005):
        sends = (client.send(f"ada/{it}", message, topic=topic) for it in range(batch, batch + 1005))
        entries = [[str(batch + it), at.life, 1, None] for it, at in enumerate(await asyncio.gather(*sends))]
        await add_records(client, topic, {"entries": entries, "complete": True}, name="ada/.conversations")
    # This compacts the index.
    await turns.delete("ada/7")
    names, before = list[str](), None
    while page := await turns.list("ada/", limit=1000, before=before):
        names, before = [*names, *(it["name"] for it in page)], page[-1]["cursor"]
    assert len(names) == len(set(names)) == count - 1


@pytest.mark.parametrize("status", ["completed", "running"])
async def test_a_conversation_that_was_copied_from_a_shard_with_higher_tokens_is_answered(
    status: str, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, device: Device
) -> None:
    await add_records(client, topic, {"type": "message", "id": "a", "content": "?"})
    await add_records(client, topic, {"type": "start", "id": "a", "epoch": 1 << 60})
    if status == "completed":
        await add_records(client, topic, {"type": "end", "id": "a", "status": status})
    spawn(turns.serve(echo))
    await device.sees(await turns.send("c", "hello"), status="completed", text="hello")


@pytest.mark.parametrize("is_followed", [False, True])
async def test_a_posted_message_with_an_archived_id_is_no_new_turn(
    is_followed: bool, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await store_turns(client, topic, range(600))
    spawn(turns.serve(names_history, history=2))
    await settle(client, topic)
    async with contextlib.aclosing(turns.watch("c", last=2)) as events:
        await anext(events)
        posted = [{"type": "message", "id": "3", "parent": "2"}, {"type": "message", "id": "new"}]
        await add_records(client, topic, *posted[: 1 + is_followed])
        await settle(client, topic)
        if not is_followed:
            await add_records(client, topic, posted[1])
            await settle(client, topic)
        assert await ids(turns) == [*map(str, range(600)), "new"]
        while (event := await anext(events))["type"] != "snapshot":
            pass
        assert "3" not in [turn["id"] for turn in event["turns"]]
    assert (await turns.read("c", last=1))[0]["text"] == "598 599"


async def test_a_posted_message_is_no_new_turn_although_a_trim_has_moved_its_archived_id(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await store_turns(client, topic, range(600))
    server = spawn(turns.serve(echo))
    await settle(client, topic)
    server.cancel()
    await asyncio.wait([server])
    await add_records(client, topic, *({"type": "message", "id": id, "content": "?"} for id in ("3", "new")))
    await trim_all(turns, "c", left=2)
    spawn(turns.serve(echo))
    await settle(client, topic)
    assert await ids(turns) == ["new"]


async def test_a_trim_that_moves_the_archived_ids_under_a_worker_fails_no_turn(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    spawn: Spawn,
    gate: Gate,
    caplog: pytest.LogCaptureFixture,
) -> None:
    await store_turns(client, topic, range(600))
    server = spawn(turns.serve(echo))
    await settle(client, topic)
    server.cancel()
    await asyncio.wait([server])
    await add_records(client, topic, {"type": "wake"}, {"type": "message", "id": "new", "content": "?"})
    # The worker commits the `wake` between loading the conversation and looking the id up.
    end = (await client.inspect("c", topic=topic)).last
    assert end is not None
    commit = pb.Call(commit={"life": end.life, "seq": end.seq - 1}).SerializeToString()
    gate.before(re.escape(commit), lambda: trim_all(turns, "c", left=1))
    spawn(gate.turns.serve(echo, deadline=PATIENCE))
    await settle(client, topic)
    assert await ids(turns) == ["new"] and gate.passed and "NOT_HELD" not in caplog.text


async def trim_and_copy(
    client: runnel.Client, topic: str, turns: Turns, older_than: float, is_old: bool = False
) -> None:
    """Copies the records of `c`, as into a cluster that happens to give the channel the same life."""
    assert await turns.trim("c", older_than) > 0
    first, *rest = [json.loads(it.body) async for it in client.replay("c", topic=topic)]
    life = await add_records(client, topic, first, name="copy")
    for record in rest:
        record.get("state", record)["life"] = life
        if record["type"] in ("end", "ids"):
            del record["life"]
        if record["type"] == "trim" and is_old:
            del record["state"]["behind"]
    await add_records(client, topic, *rest, name="copy")


@pytest.mark.parametrize("is_old", [False, True])
async def test_a_copy_of_a_trimmed_conversation_is_not_trimmed_again(
    is_old: bool, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    spawn(turns.serve(echo))
    await store_turns(client, topic, range(2))
    await asyncio.sleep(1)
    await store_turns(client, topic, range(2, 16))
    await settle(client, topic)
    kept = (await turns.read("c"))[2]
    await trim_and_copy(client, topic, turns, time.time() - (kept["created_at"] or 0) / 1000 + 0.5, is_old)
    assert await ids(turns, "copy") == await ids(turns, "copy", last=14) == await ids(turns)


async def test_a_copy_has_the_turn_that_was_queued_at_a_trim_s_cut(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        await asyncio.sleep(turn.content)
        yield "."

    for id, seconds in {"a": 0, "b": 2}.items():
        await turns.send("c", seconds, id=id)
    server = spawn(turns.serve(answer))
    await settle(client, topic)
    server.cancel()
    kept = (await turns.read("c"))[1]
    await trim_and_copy(client, topic, turns, time.time() - (kept["ended_at"] or 0) / 1000 + 1.5)
    assert await ids(turns, "copy") == ["b"]
    assert [it["parent"] for it in await turns.read("copy")] == ["a"]


def asked(id: str) -> dict[str, Any]:
    return {"type": "message", "id": id, "content": id}


def answered(id: str) -> list[dict[str, Any]]:
    """The records that 34fe1255 wrote for a turn that had been queued."""
    start = {"type": "start", "id": id, "epoch": 1, "content": id}
    return [start, {"type": "end", "id": id, "status": "completed", "text": id.upper()}]


@pytest.mark.parametrize("title", [None, "Refunds"])
async def test_a_copy_keeps_the_order_of_carried_and_later_turns_and_goes_on(
    title: str | None, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    trim = {"type": "trim", "state": {"life": 0, "seq": 5, "summary": {"title": title}, "turns": []}}
    records = [asked("d"), *answered("b"), asked("e"), *answered("c"), *answered("d"), trim]
    await add_records(client, topic, *records, name="ada/c")
    spawn(turns.serve(names_history))
    await settle(client, topic, "ada/c")
    copy = await turns.read("ada/c")
    assert [(it["content"], it["text"]) for it in copy] == [*zip("bcd", "BCD", strict=True), ("e", "b c d")]
    assert await ids(turns, "ada/c", before=copy[2]["cursor"], last=1) == ["c"]
    assert await titles(turns) == [("ada/c", title or "b")]
    assert await turns.trim("ada/c", 0) == 4


@pytest.mark.parametrize("ending", [{"type": "skip", "seq": 9}, {"type": "stop", "id": "d"}])
async def test_a_trimmed_copy_has_a_turn_that_ended_in_the_queue_as_it_was(
    ending: dict[str, Any], client: runnel.Client, topic: str, turns: Turns
) -> None:
    # A trim has taken eight records.
    carried = [{"seq": seq, "id": id, "size": 0, "created_at": 0} for seq, id in [(6, "b"), (7, "c")]]
    trim = {"type": "trim", "state": {"life": 0, "seq": 8, "summary": {}, "turns": [], "carried": carried}}
    await add_records(client, topic, asked("d"), *answered("b"), ending, *answered("c"), trim)
    assert [it["id"] for it in await turns.read("c") if it["ended_at"]] == ["b", "c", "d"]


async def test_a_turn_that_was_stopped_in_the_queue_keeps_its_place_in_a_copy_without_the_trim(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    await add_records(client, topic, asked("d"), *answered("b"), {"type": "stop", "id": "d"}, *answered("c"))
    assert [it["id"] for it in await turns.read("c") if it["ended_at"]] == ["b", "c", "d"]


@pytest.mark.parametrize("is_old", [False, True])
async def test_an_operator_s_skips_end_the_same_turns_in_a_trimmed_copy_which_goes_on(
    is_old: bool, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def skip(name: str, id: str) -> None:
        [turn] = [it for it in await turns.read(name) if it["id"] == id]
        _, life, seq = map(int, turn["cursor"].split("-"))
        while (info := await client.inspect(name, topic=topic)).groups["default"].committed.seq < seq:
            await client.skip(
                name, runnel.Position(life, info.groups["default"].committed.seq + 1), topic=topic
            )

    async def failed(name: str, **page: Any) -> list[str]:
        return [it["id"] for it in await turns.read(name, **page) if it["status"] == "failed"]

    await store_turns(client, topic, range(1))
    await add_records(client, topic, *map(asked, "abcdefgh"))
    # In the copy, the positions that `a` and `b` have here are those of `d` and `e`.
    await skip("c", "a")
    await add_records(client, topic, {"type": "stop", "id": "h"})
    with pytest.raises(Busy, match="1 turns"):
        await turns.trim("c", 0)
    await skip("c", "b")
    records = [json.loads(it.body) async for it in client.replay("c", topic=topic)]
    for record in records:
        if is_old and record["type"] == "skip":
            del record["life"], record["time"], record["behind"]
    assert records[0] == asked("a")
    await add_records(client, topic, *records, name="copy")
    assert await failed("copy") == await failed("c") == ["a", "b"]
    await skip("copy", "c")
    assert await failed("copy") == ["a", "b", "c"]

    # Now readers can begin at a checkpoint.
    spawn(turns.serve(echo))
    for number in range(30):
        await turns.send("copy", "?", id=str(number + 1))
        await settle(client, topic, "copy")
    copy = await turns.read("copy")
    assert [it["status"] for it in copy[:8]] == ["failed"] * 3 + ["completed"] * 4 + ["stopped"]
    assert await turns.read("copy", before=copy[5]["cursor"], last=5) == copy[:5]
    assert await turns.read("copy", last=37) == copy[1:]
    assert await turns.trim("copy", 0) == 38


@pytest.mark.parametrize("case", ["same life", "old, and answered", "old"])
async def test_a_copied_skip_that_ended_no_turn_ends_none_in_the_copy(
    case: str, client: runnel.Client, topic: str, turns: Turns
) -> None:
    await store_turns(client, topic, range(1))
    assert await turns.trim("c", 0) == 1
    await add_records(client, topic, *map(asked, "abcde"))
    # The trim record is at 4 here, and `c` is there in the copy.
    life = (await client.inspect("c", topic=topic)).groups["default"].committed.life
    while (seq := (await client.inspect("c", topic=topic)).groups["default"].committed.seq) < 4:
        await client.skip("c", runnel.Position(life, seq + 1), topic=topic)
    if case == "old, and answered":
        await add_records(client, topic, *(record for id in "abc" for record in answered(id)))
    records = [json.loads(it.body) async for it in client.replay("c", topic=topic)]
    assert [it["seq"] for it in records if it["type"] == "skip"][-1] == 4
    assert [it["type"] for it in records[:4]] == ["trim", "message", "message", "message"]

    # The original claims to have had the copy's life.
    life = await add_records(client, topic, name="copy")
    records[0]["state"]["life"] = life
    for record in records:
        if record["type"] == "skip" and case == "same life":
            record["life"] = life
        elif record["type"] == "skip":
            del record["life"], record["time"], record["behind"]
    await add_records(client, topic, *records, name="copy")
    if case == "old":
        # An earlier copy's own skip would be the same, and would have ended the turn.
        with pytest.raises(runnel.Refused, match="nothing tells which turn"):
            await turns.read("copy")
        return await turns.delete("copy")
    copy, original = [[(it["id"], it["status"]) for it in await turns.read(name)] for name in ["copy", "c"]]
    assert copy == original


@pytest.mark.parametrize("is_trim_first", [False, True])
@pytest.mark.parametrize("repeat", [asked("a"), {"type": "stop", "id": None, "key": "k"}])
async def test_a_copy_ignores_a_repeat_of_a_trimmed_record(
    repeat: dict[str, Any], is_trim_first: bool, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await add_records(client, topic, asked("a"), {"type": "stop", "id": None, "key": "k"})
    later = [asked("b"), repeat]
    if not is_trim_first:
        await add_records(client, topic, *later)
    assert await turns.trim("c", 0) == 1
    if is_trim_first:
        await add_records(client, topic, *later)
    spawn(turns.serve(echo))
    await settle(client, topic)
    records = [json.loads(it.body) async for it in client.replay("c", topic=topic)]
    assert records[0] != asked("a")
    await add_records(client, topic, *records, name="copy")
    assert [(it["id"], it["status"]) for it in await turns.read("copy")] == [("b", "completed")]


async def test_a_posted_message_with_an_archived_id_interrupts_nothing(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await store_turns(client, topic, range(600))
    spawn(turns.serve(echo))
    await settle(client, topic)
    await turns.send("c", "hang", id="new")
    await add_records(client, topic, {"type": "message", "id": "3", "interrupt": True})
    [new] = [turn for turn in await turns.read("c", last=2) if turn["id"] == "new"]
    assert new["status"] != "interrupted" and not new["stopping"]


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("id", ["3", "fresh"])
async def test_a_worker_decides_whether_a_posted_and_stopped_message_interrupts_and_stays(
    id: str, is_running: bool, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        started.set()
        await may_end.wait()
        yield await turn.step("reads on", lambda: asyncio.sleep(0, "."))

    started, may_end = asyncio.Event(), asyncio.Event()
    await store_turns(client, topic, range(600))
    server = spawn(turns.serve(answer))
    await settle(client, topic)
    if not is_running:
        server.cancel()
        await asyncio.wait([server])
    await turns.send("c", "?", id="new")
    if is_running:
        await started.wait()
    await add_records(client, topic, {**asked(id), "interrupt": True}, {"type": "stop", "id": id})
    if id == "3":
        may_end.set()
    if not is_running:
        spawn(turns.serve(answer))
    await settle(client, topic)
    expected = [("new", "completed")] if id == "3" else [("new", "interrupted"), (id, "stopped")]
    assert [(it["id"], it["status"]) for it in (await turns.read("c"))[600:]] == expected
