"""Export and import, case by case. `test_turns_export_model.py` mixes them with all else at random."""

from __future__ import annotations

import asyncio
import functools
import json
import random
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from cluster import PATIENCE, PROGRAM, Cluster, until
from test_turns_feed import Store, is_consumed
from test_turns_feed_model import Node, command, node  # noqa: F401
from turns_kit import Gate, Spawn, background, group_of, statuses

import runnel
from runnel import _records
from runnel.turns import Busy, Fail, Turn, Turns

DAY = 86_400_000
LONG_AGO = 1_500_000_000_000


async def agent(turn: Turn) -> AsyncIterator[Any]:
    turn.add_usage(tokens=3)
    if turn.content == "history":
        yield json.dumps([[it["id"], it["parts"]] for it in turn.history])
        return
    yield "é\u2028\ud83d"
    if turn.content in ("tool", "fail"):
        await turn.step("look", lambda: {"secret": 2**70})
        yield {"type": "tool_result", "result_step": "look"}
        await turn.step("other", lambda: 1)
    if turn.content == "fail":
        raise Fail("no", code="no_credit")
    if turn.content == "wait":
        await turn.wait("approval", "?")
    if turn.content == "hang":
        await asyncio.Event().wait()


async def ends(turns: Turns, name: str, content: Any, status: str = "completed", **options: Any) -> str:
    id = await turns.send(name, content, **options)

    async def has() -> bool:
        return (await turns.read(name, last=1))[0]["status"] == status

    await until(has)
    return id


async def lines_of(turns: Turns, *name: str, **options: str) -> list[str]:
    return [line async for line in turns.export(*name, **options)]


async def shown(turns: Turns, name: str) -> list[dict[str, Any]]:
    return [{**turn, "cursor": None} for turn in await turns.read(name)]


def line(id: object, name: str = "c", **fields: object) -> dict[str, object]:
    return {"conversation": name, "id": str(id), "content": "?", "text": "!", **fields}


def run(cluster: Cluster, *words: str | Path, input: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    words = (PROGRAM, *words, "--deadline", "60s")
    return subprocess.run(
        words, input=input, env=cluster.environment(), capture_output=True, timeout=PATIENCE * 3
    )


@pytest.fixture
async def other(client: runnel.Client, topic: str, turns: Turns) -> Turns:
    return await Turns.open(client, f"{topic}-other")


async def test_a_conversation_comes_through_whole_and_goes_on(
    client: runnel.Client, topic: str, turns: Turns, other: Turns, spawn: Spawn
) -> None:
    spawn(turns.serve(agent))
    first = await ends(turns, "ada/1", {"big": 2**70, "half": "\udc00"})
    await ends(turns, "ada/1", "fail", "failed")
    tool = await ends(turns, "ada/1", "tool", parent=first)
    await turns.reply("ada/1", await ends(turns, "ada/1", "wait", "waiting"), {"ok": True})
    await ends(turns, "ada/1", "hang", "running", parent=None)
    await turns.stop("ada/1", await turns.send("ada/1", "never started"))
    await ends(turns, "ada/1", "last", when_busy="interrupt")
    await turns.rename("ada/1", "Renamed")
    await ends(turns, "ada/2", "Its own title")
    lines = await lines_of(turns)
    assert "".join(lines).splitlines(keepends=True) == lines

    await other.subscribe("billing")
    await client.admin.describe()
    spawn(other.consume("billing", store := Store(), linger=0))
    spawn(other.serve(agent))
    assert await other.import_(lines) == {"lines": 8, "stored": 8, "repeated": 0, "removed": 0, "spared": 0}
    assert await shown(other, "ada/1") == await shown(turns, "ada/1")
    assert await lines_of(other) == lines
    listed = [(it["name"], it["title"], it["updated_at"]) for it in await other.list("ada/")]
    latest = [(await turns.read(name))[-1]["created_at"] for name in ("ada/2", "ada/1")]
    assert listed == [("ada/2", "Its own title", latest[0]), ("ada/1", "Renamed", latest[1])]

    async def ends_of_channels() -> list[Any]:
        names = ("ada/1", "ada/2")
        return [(await client.inspect(name, topic=f"{topic}-other")).last for name in names]

    await other.rename("ada/1", "Again")
    before = await ends_of_channels()
    assert (await other.import_(lines))["repeated"] == 8
    assert await ends_of_channels() == before

    own = await ends(other, "ada/1", "history", parent=tool)
    history = json.loads((await other.read("ada/1"))[-1]["text"])
    assert [it[0] for it in history] == [first, tool] and history[1][1][1]["result"] == {"secret": 2**70}
    await other.delete("ada/2")
    await store.gets(1, "deleted")
    await store.gets(1)
    await until(lambda: is_consumed(client, f"{topic}-other"))
    assert [it["id"] for it in store.of_type("ended")] == [own]


async def test_a_repeat_writes_to_no_channel_but_mends_a_list(
    client: runnel.Client, topic: str, turns: Turns
) -> None:
    async def ends_of_channels() -> set[Any]:
        return {(it.name, it.last) async for it in client.channels(topic=topic)}

    lines = [
        line(number, f"ada/{number % 3}", title="T", created_at=LONG_AGO + number) for number in range(9)
    ]
    await turns.import_(lines)
    before = await ends_of_channels()
    await turns.import_(lines)
    assert await ends_of_channels() == before
    await client.delete("ada/.conversations", topic=topic)
    await turns.import_(lines)
    assert {it[0] for it in await ends_of_channels()} == {it[0] for it in before}


async def test_a_watcher_sees_imported_turns(turns: Turns, spawn: Spawn) -> None:
    seen: dict[str, Any] = {}

    async def watch() -> None:
        async for event in turns.watch("c"):
            for turn in [event["turn"]] if event["type"] == "turn" else event.get("turns", []):
                seen[turn["id"]] = (turn["status"], turn["text"], turn["created_at"])

    await turns.import_([line(0, created_at=LONG_AGO)])
    spawn(watch())
    await until(lambda: seen)
    await turns.import_([line(number, created_at=LONG_AGO) for number in range(30)])
    await until(lambda: [*seen.values()] == [("completed", "!", LONG_AGO)] * 30)


async def test_it_is_refused_beside_an_unfinished_turn_and_exports_none(turns: Turns, spawn: Spawn) -> None:
    await turns.import_([line("old")])
    spawn(turns.serve(agent))
    await ends(turns, "c", "hang", "running")
    await turns.stop("c", await turns.send("c", "queued"))
    assert len(await lines_of(turns, "c")) == 1
    with pytest.raises(Busy, match=r"line 3: .* unfinished turn"):
        await turns.import_([line("old"), line("a", "d"), line("new")])
    assert await statuses(turns, "d") == ["completed"]
    assert (await turns.import_([line("old")]))["repeated"] == 1
    await turns.stop("c")
    await until(lambda: lines_count(turns, 3))
    await turns.import_([line("new")])
    assert await statuses(turns) == ["completed", "stopped", "stopped", "completed"]


async def lines_count(turns: Turns, count: int) -> bool:
    return len(await lines_of(turns, "c")) == count


async def test_a_message_that_gets_in_first_is_not_committed(gate: Gate, turns: Turns, spawn: Spawn) -> None:
    await turns.import_([line("old")])
    gate.before(rb'"imported"', lambda: turns.send("c", "?"))
    with pytest.raises(Busy):
        await gate.turns.import_([line("new")])
    spawn(turns.serve(agent))
    await until(lambda: lines_count(turns, 2))
    assert await statuses(turns) == ["completed", "completed"]


async def test_a_turn_that_no_worker_has_seen_is_reported_before_the_commit(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await turns.subscribe("billing")
    await turns.stop("c", own := await turns.send("c", "?"))
    await turns.import_([line("new")])
    assert not (await group_of(client, topic)).unread
    spawn(turns.consume("billing", store := Store(), linger=0))
    await until(lambda: is_consumed(client, topic))
    assert [it["id"] for it in store.all] == [own]


@pytest.mark.parametrize("limit", [1 << 20, 3_000])
async def test_a_long_conversation_has_checkpoints_and_knows_its_old_ids(
    limit: int, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await client.admin.set_topic(topic, max_message_bytes=limit)
    lines = [line(number, created_at=LONG_AGO + number) for number in range(1_300)]
    await turns.import_(lines[:700])
    assert (await turns.import_(lines))["stored"] == 600
    await turns.send("c", "again", id="3")
    spawn(turns.serve(agent, history=1))
    await ends(turns, "c", "history", parent="5")
    assert json.loads((await turns.read("c", last=1))[0]["text"])[0][0] == "5"
    assert [it["id"] for it in await turns.read("c")][:-1] == [it["id"] for it in lines]
    records = [it async for it in client.replay("c", topic=topic)] if limit > 3_000 else []
    assert not records or sum(it.body.startswith(b'{"type":"checkpoint"') for it in records) > 100


async def test_a_large_turn_that_was_cut_short_is_completed(
    gate: Gate, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    parts = [{"type": "text", "text": "x" * 2_500_000}, {"type": "tool_result", "result_step": "a"}]
    large = line(
        "large", text=None, parts=parts, results={"a": "y" * 900_000}, replies={"b": "z" * 900_000}, title="T"
    )
    spawn(turns.serve(agent))
    importing = asyncio.ensure_future(gate.turns.import_([large]))

    async def crash() -> None:
        gate.client.abort()

    gate.before(rb'"imported"', crash)
    with pytest.raises(runnel.Error):
        await importing
    assert await statuses(turns) != ["completed"] and not (await group_of(client, topic)).unread
    with pytest.raises(Busy):
        await turns.import_([line("other")])
    assert (await turns.import_([large, line("next")]))["stored"] == 2
    exported = json.loads((await lines_of(turns, "c"))[0])
    assert all(exported[name] == large[name] for name in ("parts", "results", "replies"))


@pytest.mark.parametrize("change", [{"content": "other"}, {"text": "other"}])
async def test_a_different_turn_under_an_earlier_line_s_id_is_refused(
    change: dict[str, Any], turns: Turns
) -> None:
    for _ in range(2):
        with pytest.raises(runnel.Refused, match='line 4: an earlier line has the id "1"'):
            await turns.import_([line(1), line(2), line(1), line(1) | change, line(3)])
        assert [turn["id"] for turn in await turns.read("c")] == ["1", "2"]


@pytest.mark.parametrize("count", [2, 900])
@pytest.mark.parametrize("change", [{"content": "other"}, {"text": "other"}, {"parts": ["!", {"type": "a"}]}])
async def test_a_different_turn_under_a_stored_id_is_refused(
    change: dict[str, Any], count: int, turns: Turns
) -> None:
    await turns.import_([line(number) for number in range(count)])
    for _ in range(2):
        with pytest.raises(runnel.Refused, match='line 3: a stored turn has the id "1"'):
            await turns.import_([line(0), line("before"), line(1) | change, line("after")])
        assert [turn["id"] for turn in await turns.read("c")] == [*map(str, range(count)), "before"]


async def test_a_repeat_may_be_spelled_otherwise(turns: Turns) -> None:
    content = {"a": [1.0, 2**70, None], "\udc00": "é\u2028\ud83d"}
    await turns.import_([line(1, content=content, text="é")])
    spelled = r'{"\uDC00":"é\u2028\uD83D","a":[1,1180591620717411303424,null]}'
    again = '{"conversation":"c","id":"1","text":"é","content":' + spelled + "}"
    assert (await turns.import_([again, *await lines_of(turns)]))["repeated"] == 2
    for one, other in (("424", "425"), ("D83D", "D83E"), (",null", ""), ('"a"', '"b"')):
        with pytest.raises(runnel.Refused, match="a stored turn has the id"):
            await turns.import_([again.replace(one, other)])


async def test_a_repeat_passes_trimmed_turns_and_those_that_ran_here(turns: Turns, spawn: Spawn) -> None:
    lines = [line(number, ended_at=LONG_AGO) for number in range(30)] + [line("kept")]
    await turns.import_(lines)
    assert await turns.trim("c", 86_400) == 30
    await turns.send("c", "?", id="sent")
    lines.append(line("sent"))
    assert (await turns.import_(lines))["repeated"] == 32
    spawn(turns.serve(agent))
    await ends(turns, "c", "later")
    before = await shown(turns, "c")
    assert (await turns.import_(lines))["repeated"] == 32
    assert (await turns.import_(await lines_of(turns)))["repeated"] == 3
    for id in ("kept", "sent"):
        with pytest.raises(runnel.Refused, match=f'a stored turn has the id "{id}"'):
            await turns.import_([line(id, content="other")])
    assert await shown(turns, "c") == before


@pytest.mark.parametrize("attempt", [0, 1])
@pytest.mark.parametrize("when_busy", ["queue", "interrupt"])
async def test_a_large_turn_that_was_cut_short_is_completed_after_a_message(
    attempt: int, when_busy: str, gate: Gate, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def crash() -> None:
        gate.client.abort()

    await turns.subscribe("billing")
    await turns.import_([line("old")])
    large = line("large", text="x" * 2_500_000, attempt=attempt, status="stopped")
    gate.before(rb'"imported"', crash)
    with pytest.raises(runnel.Error):
        await gate.turns.import_([large])
    spawn(turns.serve(agent))
    own = await ends(turns, "c", "history", when_busy=when_busy)
    assert [it[0] for it in json.loads((await turns.read("c"))[-1]["text"])] == ["old"]
    assert (await turns.import_([line("old"), large]))["stored"] == 1
    read = await turns.read("c")
    assert [it["id"] for it in read] == ["old", own, "large"] and read[-1]["text"] == large["text"]
    spawn(turns.consume("billing", store := Store(), linger=0))
    await until(lambda: is_consumed(client, topic))
    assert [it["id"] for it in store.all] == [own]


async def test_a_repeat_reads_only_its_stretch_of_a_long_conversation(
    turns: Turns, monkeypatch: pytest.MonkeyPatch
) -> None:
    lines = [line(number, text=random.Random(number).randbytes(500).hex()) for number in range(8_000)]
    await turns.import_(lines)
    sizes: list[int] = []
    received = _records.received

    def count(connection: int, data: bytes) -> Any:
        sizes.append(len(data))
        return received(connection, data)

    monkeypatch.setattr(_records, "received", count)
    assert (await turns.import_(lines[3_000:3_500]))["repeated"] == 500
    assert 0 < sum(sizes) < 4_000_000
    for number in (0, 3_000, 7_400, 7_999):
        with pytest.raises(runnel.Refused, match=f'a stored turn has the id "{number}"'):
            await turns.import_([lines[5_000], line(number, content="other")])


async def test_the_largest_message_comes_through_with_a_trimmed_parent(
    turns: Turns, other: Turns, spawn: Spawn
) -> None:
    spawn(turns.serve(agent))
    await ends(turns, "c", "?")
    await ends(turns, "c", "x" * ((1 << 20) - 108))
    await other.import_([json.loads((await lines_of(turns))[1]) | {"may_lack_parent": True}])
    assert await shown(other, "c") == (await shown(turns, "c"))[1:]


async def test_a_result_in_a_part_stays_private(turns: Turns) -> None:
    part = {"type": "tool_result", "result": "secret", "result_step": "s"}
    await turns.import_([line("x", parts=["!", part])])
    assert "secret" not in json.dumps(await turns.read("c"))
    assert json.loads((await lines_of(turns))[0])["results"] == {"s": "secret"}


async def test_a_trim_goes_by_the_original_times(turns: Turns, other: Turns) -> None:
    now = int(time.time() * 1000)
    await turns.import_([line(age, ended_at=now - age * DAY, title="T") for age in range(40, 0, -1)])
    await turns.import_([line("out of order", ended_at=LONG_AGO)])
    assert await turns.trim("c", 10.5 * DAY / 1000) == 30
    lines = await lines_of(turns)
    await other.import_(lines)
    assert await shown(other, "c") == await shown(turns, "c") and json.loads(lines[-1])["title"] == "T"


@pytest.mark.parametrize(
    ("bad", "cause"),
    [
        ("{", "one JSON object"),
        ("[1]", "one JSON object"),
        ('{"a":\n1}', "line break"),
        (b"\xff", "utf-8"),
        ({"id": "x", "content": 1}, "`conversation` is missing"),
        ({"conversation": "c", "id": "x"}, "`content` is missing"),
        (line("x") | {"id": 7}, "`id`: .*expected a string"),
        (line("x", answer="?"), '"answer" is unknown'),
        (line("x", created_at=1_700_000_000), "`created_at` must be whole milliseconds"),
        (line("x", ended_at="2024-01-01"), "`ended_at` must be whole milliseconds"),
        (line("x", status="running"), "`status` must be"),
        (line("x", parent="later"), 'the parent "later"'),
        (line("x", parts=[{"text": "?"}]), "`parts`"),
        (line("x", parts=[]), "`text` differs"),
        (line("x", text=1), "`text` must be a string"),
        (line("x", title="t" * 256), "a title"),
        (line("x", "a/.conversations"), "may not end in"),
        (line("x", content="?" * (1 << 20)), "must fit"),
    ],
    ids=range(18),
)
async def test_a_bad_line_is_named_and_the_earlier_ones_are_stored(
    bad: Any, cause: str, turns: Turns
) -> None:
    with pytest.raises(runnel.Refused, match=f"line 3: .*{cause}"):
        await turns.import_([line("first"), "", bad, line("later")])
    assert [it["id"] for it in await turns.read("c")] == ["first"]


async def test_a_removal_takes_only_imported_turns(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    trimmed = {"type": "trimmed", "conversation": "c", "id": "2", "created_at": LONG_AGO}
    deleted = {"type": "deleted", "conversation": "c"}
    lines = [line(number, created_at=LONG_AGO) for number in range(4)]
    assert (await turns.import_([*lines, trimmed, trimmed]))["removed"] == 1
    assert [it["id"] for it in await turns.read("c")] == ["2", "3"]
    assert (await client.inspect("c", topic=topic)).first.seq == 7  # type: ignore[union-attr]
    await turns.import_([trimmed | {"created_at": LONG_AGO + 1}, line("2")])
    assert [it["id"] for it in await turns.read("c")] == ["2"]
    spawn(turns.serve(agent))
    await ends(turns, "c", "own")
    assert (await turns.import_([trimmed, deleted]))["spared"] == 2
    assert len(await turns.read("c")) == 2


async def test_a_follower_mirrors_what_conversations_have_whatever_the_events_say(
    client: runnel.Client, topic: str, turns: Turns, other: Turns, spawn: Spawn
) -> None:
    given: list[str] = []

    async def sink(lines: list[str]) -> None:
        await other.import_(lines)
        given.extend(lines)

    async def is_mirrored() -> bool:
        return await is_consumed(client, topic, "standby") and await shown(other, "c") == await shown(
            turns, "c"
        )

    await turns.import_([line("before")])
    await turns.subscribe("standby")
    spawn(turns.serve(agent))
    spawn(turns.follow("standby", sink, linger=0))
    for id in "ab":
        await ends(turns, "c", "?", id=id)
        await until(is_mirrored)
    assert [json.loads(it)["id"] for it in given] == ["before", "before", "a", "b"]
    await turns.trim("c", 0)
    await ends(turns, "c", "?", id="c")
    await until(is_mirrored)
    await turns.delete("c")
    await ends(turns, "c", "another", id="c")
    await until(is_mirrored)
    for channel in [it async for it in client.channels(topic=f"{topic}.feed")]:
        for event in reversed([it async for it in client.replay(channel.name, topic=f"{topic}.feed")]):
            await client.send("0", event.body, topic=f"{topic}.feed")
            await until(lambda: is_consumed(client, topic, "standby"))
            assert await is_mirrored()
    await turns.delete("c")
    await until(is_mirrored)


async def test_a_line_that_the_standby_keeps_refusing_holds_up_no_other_conversation(
    client: runnel.Client, topic: str, turns: Turns, other: Turns, spawn: Spawn
) -> None:
    async def announce(name: str) -> None:
        event = {"key": name, "type": "ended", "conversation": name, "padding": "x" * 100_000}
        await client.send("0", json.dumps(event), topic=f"{topic}.feed")

    async def has(name: str) -> bool:
        return await shown(other, name) == await shown(turns, name)

    names = [f"small{number}" for number in range(8)]
    await turns.import_([line(1, "large", content="x" * 9_000), *(line(1, name) for name in names)])
    await client.admin.set_topic(f"{topic}-other", max_message_bytes=3_000)
    await turns.subscribe("standby")
    for name in ["large", *names[:4], "large", *names[4:]]:
        await announce(name)
    spawn(turns.follow("standby", other.import_, linger=0))
    for name in names:
        await until(functools.partial(has, name))
    assert not await has("large") and not await is_consumed(client, topic, "standby")
    await client.admin.set_topic(f"{topic}-other", max_message_bytes=1 << 20)
    await client.admin.describe()
    await until(lambda: is_consumed(client, topic, "standby"))
    assert await has("large")


async def test_results_are_exported_only_to_a_token_that_may_read_them(node: Node, clean_loop: None) -> None:  # noqa: F811
    def token(flags: str) -> str:
        return command(
            "token", "create", *flags.split(), "--topic", "turns", "--topic", "turns.output"
        ).strip()

    async with runnel.Client(token=token("ops --admin"), timeout=PATIENCE) as ops, background() as spawn:
        spawn((turns := await Turns.open(ops)).serve(agent))
        await ends(turns, "ada/1", "tool")
        await ends(turns, "bob/1", "tool")
        assert "secret" in (await lines_of(turns, "ada/1"))[0]
        reader = token("ada --read --prefix ada/")
        async with runnel.Client(token=reader, timeout=PATIENCE) as client:
            [seen] = await lines_of(Turns(client, "turns"), prefix="ada/")
            assert "secret" not in seen and json.loads(seen)["lacks_results"]
            with pytest.raises(runnel.Refused, match="FORBIDDEN"):
                await lines_of(Turns(client, "turns"), "bob/1")
            with pytest.raises(runnel.Refused, match="FORBIDDEN"):
                await Turns(client, "turns").import_([line("x", "ada/1")])
        words = [PROGRAM, "turns", "export", "ada/1", "--token", reader, "--deadline", "60s"]
        assert "1 of them lack" in subprocess.run(words, capture_output=True, text=True, check=True).stderr


async def test_the_commands_take_files_as_people_save_them_and_resume(
    cluster: Cluster, topic: str, turns: Turns, tmp_path: Path
) -> None:
    texts = [
        json.dumps(line(number, f"ada/{number}", content="é"), ensure_ascii=False) for number in range(4)
    ]
    (file := tmp_path / "turns.jsonl").write_bytes(
        "\r\n".join([*texts[:2], "", "oops", *texts[2:]]).encode("utf-8-sig")
    )
    refused = run(cluster, "turns", "import", file, "-t", topic)
    assert refused.returncode == 1 and b"line 4: each line must be one JSON object" in refused.stderr
    assert (
        json.loads(run(cluster, "turns", "import", file, "-t", topic, "--start", "5", "--json").stdout)[
            "stored"
        ]
        == 2
    )
    for encoding in ("utf-16", "latin-1"):
        refused = run(cluster, "turns", "import", "-t", topic, input=texts[0].encode(encoding))
        assert refused.returncode == 1 and b"line 1: it is not in UTF-8" in refused.stderr
    exported = run(cluster, "turns", "export", "-t", topic).stdout
    assert exported.decode() == "".join(await lines_of(turns)) and exported.count(b"\n") == 4
    rest = run(cluster, "turns", "export", "-t", topic, "--prefix", "ada/", "--start", "ada/2").stdout
    assert exported.endswith(rest) and rest.count(b"\n") == 2
    assert b"4 were there already" in run(cluster, "turns", "import", "-t", topic, input=exported).stdout
    assert run(cluster, "turns", "export", "absent", "-t", topic).returncode == 3


async def test_a_backup_undoes_a_deletion_but_no_erasure(tmp_path: Path, clean_loop: None) -> None:
    archive = tmp_path / "archive"
    with Cluster(tmp_path, shards=3) as cluster:
        async with cluster.client() as client, background() as spawn:
            spawn((turns := await Turns.open(client)).serve(agent))
            await turns.import_([line(number, "ada/1", ended_at=LONG_AGO, title="T") for number in range(20)])
            for content in ("tool", "?"):
                await ends(turns, "ada/1", content)
            assert await turns.trim("ada/1", 86_400) == 20
            lines, before = await lines_of(turns, "ada/1"), await shown(turns, "ada/1")
            assert run(cluster, "backup", "--to", archive).returncode == 0
            await turns.delete("ada/1")
            assert run(cluster, "backup", "--to", archive).returncode == 0
            exported = run(cluster, "turns", "export", "ada/1", "--from", archive)
            assert exported.stdout.decode() == "".join(lines) and b"from backup 000001" in exported.stderr
            assert run(cluster, "turns", "import", input=exported.stdout).returncode == 0
            assert await shown(turns, "ada/1") == before and (await turns.list("ada/"))[0]["title"] == "T"
            assert b"no backup has" in run(cluster, "turns", "export", "ada/2", "--from", archive).stderr
            await turns.delete("ada/1")
            assert run(cluster, "cluster", "erase", "--archive", archive, "--prefix", "ada/").returncode == 0
            erased = run(cluster, "turns", "export", "ada/1", "--from", archive)
            assert not erased.stdout and b"has been erased" in erased.stderr
