"""The feed of finished turns, case by case. `test_turns_feed_model.py` mixes them at random."""

from __future__ import annotations

import asyncio
import json
import subprocess
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from cluster import PATIENCE, PROGRAM, Cluster, until
from turns_kit import Gate, Spawn, group_of, statuses

import runnel
from runnel.turns import Fail, FeedEvent, Turn, Turns

EVENT = rb'"type":"ended"'
# A deletion's point of no return.
CLOSING = rb'"type":"deleted","committed"'
SHARED_FIELDS = ("id", "parent", "status", "attempt", "usage", "created_at", "started_at", "ended_at")


class Store:
    """A sink that keeps each key once, and requires repeats to be equal."""

    def __init__(self) -> None:
        self.all: list[dict[str, Any]] = []

    async def __call__(self, events: list[FeedEvent]) -> None:
        self.all += map(dict, events)

    def of_type(self, kind: str) -> list[dict[str, Any]]:
        unique = {event["key"]: event for event in self.all}
        assert all(event == unique[event["key"]] for event in self.all)
        return sorted((it for it in unique.values() if it["type"] == kind), key=lambda it: it["seq"])

    async def gets(self, count: int, kind: str = "ended") -> list[dict[str, Any]]:
        await until(lambda: len(self.of_type(kind)) >= count)
        return self.of_type(kind)


@pytest.fixture
async def store(turns: Turns, spawn: Spawn) -> Store:
    await turns.subscribe("billing")
    spawn(turns.consume("billing", store := Store(), linger=0))
    return store


async def answer(turn: Turn) -> AsyncIterator[str]:
    turn.add_usage(tokens=5)
    yield "secret answer"
    if turn.content == "fail":
        raise Fail("secret reason", code="no_credit")
    if turn.content == "wait":
        await turn.wait("approval", "secret prompt")
    if turn.content == "hang":
        await asyncio.Event().wait()


async def reaches(turns: Turns, *expected: str) -> None:
    """Also waits until the running turn's usage is stored."""

    async def has() -> bool:
        read = await turns.read("c")
        is_stored = all(turn["usage"] for turn in read if turn["status"] == "running")
        return is_stored and [turn["status"] for turn in read] == list(expected)

    await until(has)


async def is_consumed(client: runnel.Client, topic: str, group: str = "billing") -> bool:
    return not [it async for it in client.channels(topic=f"{topic}.feed", group=group, unread=True)]


async def is_committed(client: runnel.Client, topic: str) -> bool:
    return not (await client.inspect("c", topic=topic)).groups["default"].unread


async def close_outboxes(client: runnel.Client, topic: str) -> None:
    for number in range(64):
        await client.append(f".feed-{number}", close=True, topic=f"{topic}.output")


async def test_every_kind_of_end_is_reported_as_readers_see_it_and_without_text(
    turns: Turns, store: Store, spawn: Spawn
) -> None:
    spawn(turns.serve(answer))
    for id in ("secret", "fail", "hang", "never", "wait"):
        await turns.send("c", id, id=id[:4], headers={"note": "secret"})
    await reaches(turns, "completed", "failed", "running", "queued", "queued")
    await turns.stop("c", "neve")
    await turns.stop("c", "hang")
    await reaches(turns, "completed", "failed", "stopped", "stopped", "waiting")
    await turns.send("c", "secret", id="last", when_busy="interrupt")
    events = await store.gets(6)
    assert [(it["status"], it["usage"].get("tokens"), it["error"]) for it in events] == [
        ("completed", 5, None),
        ("failed", 5, "no_credit"),
        ("stopped", 5, None),
        ("stopped", None, None),
        ("interrupted", 5, None),
        ("completed", 5, None),
    ]
    read: list[Any] = await turns.read("c")
    assert [[it[name] for name in SHARED_FIELDS] for it in events] == [
        [it[name] for name in SHARED_FIELDS] for it in read
    ]
    assert "secret" not in json.dumps(store.all)
    assert len(store.all) == 6, "without a fault, a queue repeats no event"


async def test_a_turn_that_runs_while_the_feed_is_turned_on_is_reported(turns: Turns, spawn: Spawn) -> None:
    spawn(turns.serve(answer))
    await turns.send("c", "hang")
    await reaches(turns, "running")
    await turns.subscribe("billing")
    spawn(turns.consume("billing", store := Store(), linger=0))
    await turns.stop("c")
    [event], [turn] = await store.gets(1), await turns.read("c")
    assert {name: event[name] for name in SHARED_FIELDS}.items() <= turn.items()


async def test_a_backlog_comes_in_batches_of_bounded_size(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    await turns.subscribe("billing")
    bodies = [json.dumps({"key": str(number), "padding": "x" * 300}) for number in range(5_000)]
    await asyncio.gather(*(client.send("0", body, topic=f"{topic}.feed") for body in bodies))
    batches: list[list[FeedEvent]] = []
    spawn(turns.consume("billing", batches.append, linger=0))
    await until(lambda: is_consumed(client, topic))
    assert [int(event["key"]) for batch in batches for event in batch] == list(range(5_000))
    assert max(map(len, batches)) in range(500, 1_000)


@pytest.mark.parametrize("content", ["hang", "wait", None])
async def test_a_skipped_turn_is_reported(
    content: str | None, client: runnel.Client, topic: str, turns: Turns, store: Store, spawn: Spawn
) -> None:
    await turns.send("c", content)
    if content:
        serving = spawn(turns.serve(answer))
        await reaches(turns, "running" if content == "hang" else "waiting")
        serving.cancel()
    await client.skip("c", (await client.follow("c", topic=topic)).messages[0], topic=topic)
    spawn(turns.serve(answer))
    [event] = await store.gets(1)
    assert (event["status"], event["error"]) == ("failed", "skipped")
    assert event["usage"] == ({"tokens": 5} if content else {})


async def test_a_server_that_is_lost_before_its_report_is_followed_by_one_that_makes_it(
    turns: Turns, store: Store, gate: Gate, spawn: Spawn
) -> None:
    async def take_over() -> None:
        spawn(turns.serve(answer))
        await store.gets(1)

    gate.before(EVENT, take_over)
    spawn(gate.turns.serve(answer, deadline=1))
    await turns.send("c", "?")
    await until(lambda: len(store.all) >= 2)
    assert [it["attempt"] for it in store.of_type("ended")] == [1]


@pytest.mark.parametrize("way", ["delete", "delete_all", "command"])
@pytest.mark.parametrize("state", ["running", "orphaned", "waiting", "suspended"])
async def test_a_deletion_reports_its_unfinished_turns_with_their_usage(
    way: str,
    state: str,
    cluster: Cluster,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    store: Store,
    spawn: Spawn,
) -> None:
    async def has_usage() -> bool:
        turn = (await turns.read("ada/c"))[1]
        return bool(turn["usage"]) and (turn["status"] == "waiting") == (state == "waiting")

    serving = spawn(turns.serve(answer))
    for content in ("?", "wait" if state == "waiting" else "hang", "never"):
        await turns.send("ada/c", content)
    await until(has_usage)
    if state == "orphaned":
        serving.cancel()
    if state == "suspended":
        await client.suspend("ada/c", 3600, topic=topic)
    if way == "command":
        delete = ["channel", "delete", "ada/c", "--topic", topic]
        assert await (await start(cluster, *delete)).wait() != 0 and len(await turns.read("ada/c")) == 3
        assert await (await start(cluster, *delete, "--force")).wait() == 0
    else:
        await (turns.delete("ada/c") if way == "delete" else turns.delete_all("ada/"))
    events, deletions = await store.gets(3), await store.gets(1, "deleted")
    assert [(it["status"], it["usage"], bool(it["started_at"])) for it in events] == [
        ("completed", {"tokens": 5}, True),
        ("stopped", {"tokens": 5}, True),
        ("stopped", {}, False),
    ]
    assert (deletions[-1]["conversation"], deletions[-1]["life"]) == ("ada/c", events[2]["life"])
    assert deletions[-1]["seq"] >= events[2]["seq"] and await turns.read("ada/c") == []

    spawn(turns.serve(answer))
    await turns.send("ada/c", "?", id=events[0]["id"])
    assert len({it["life"] for it in await store.gets(4)}) == 2


async def test_a_message_that_gets_in_during_a_deletion_is_reported(
    turns: Turns, store: Store, gate: Gate
) -> None:
    await turns.send("c", "?", id="early")
    gate.before(CLOSING, lambda: turns.send("c", "?", id="late"))
    await gate.turns.delete("c")
    assert [it["id"] for it in await store.gets(2)] == ["early", "late"]
    [deletion] = await store.gets(1, "deleted")
    assert deletion["seq"] >= store.of_type("ended")[-1]["seq"] and await turns.read("c") == []


async def test_another_group_of_the_conversations_keeps_no_deletion_from_its_end(
    client: runnel.Client, topic: str, turns: Turns, store: Store
) -> None:
    await client.admin.set_topic(topic, add_groups=["archive"])
    await turns.send("c", "?")
    await turns.delete("c")
    assert await store.gets(1) and await store.gets(1, "deleted") and await turns.read("c") == []


async def test_a_trim_reports_the_turns_that_no_worker_has_seen(turns: Turns, store: Store) -> None:
    await turns.stop("c", await turns.send("c", "?"))
    await asyncio.sleep(0.05)
    await until(lambda: turns.trim("c", 0))
    await turns.send("c", "?")
    [event], [trim] = await store.gets(1), await store.gets(1, "trimmed")
    [kept] = await turns.read("c")
    assert event["status"] == "stopped" and event["seq"] <= trim["seq"] < int(kept["cursor"].split("-")[2])


async def test_a_sink_that_fails_or_hangs_delays_no_turn_and_no_other_group(
    client: runnel.Client, topic: str, turns: Turns, store: Store, spawn: Spawn
) -> None:
    mended, failures, late = asyncio.Event(), 0, Store()

    async def troubled(events: list[FeedEvent]) -> None:
        nonlocal failures
        if (failures := failures + 1) <= 5:
            raise OSError("the warehouse is down")
        await mended.wait()
        await late(events)

    await turns.subscribe("warehouse")
    consuming = spawn(turns.consume("warehouse", troubled, linger=0, stop=(stop := asyncio.Event())))
    spawn(turns.serve(answer))
    await turns.send("first", "?")
    await until(lambda: failures > 5)
    for number in range(40):
        await turns.send(f"c{number % 20}", "?")
    await store.gets(41)
    mended.set()
    await late.gets(41)
    stop.set()
    await consuming
    assert len(late.all) == 41 and await is_consumed(client, topic, "warehouse")


async def test_a_feed_that_refuses_events_loses_none_and_parks_no_turn(
    client: runnel.Client, topic: str, turns: Turns, store: Store, spawn: Spawn
) -> None:
    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10)
    await close_outboxes(client, topic)
    spawn(turns.serve(answer))
    await turns.send("c", "?")
    await turns.send("c", "?")
    await reaches(turns, "completed", "queued")
    await asyncio.sleep(3)
    assert (await client.inspect("c", topic=topic)).groups["default"].paused.attempts == 0
    with pytest.raises(runnel.Refused, match="takes no event"):
        await turns.delete("c")
    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10_000)
    assert [it["status"] for it in await store.gets(2)] == await statuses(turns)


async def test_bad_use_is_refused_and_junk_is_passed_over(
    client: runnel.Client, topic: str, turns: Turns, store: Store
) -> None:
    with pytest.raises(runnel.Refused, match="subscribe it first"):
        await turns.consume("biling", store)
    with pytest.raises(runnel.Refused, match="BAD_NAME"):
        await turns.subscribe("")
    with pytest.raises(runnel.Refused, match="no server has opened"):
        await Turns(client, "absent").subscribe("billing")
    for junk in (b"\xff", b"[", b"{}"):
        await client.send("0", junk, topic=f"{topic}.feed")
    await until(lambda: is_consumed(client, topic))
    assert store.all == []
    await client.admin.set_topic(f"{topic}.feed", max_unread_messages=10)
    await client.admin.describe()
    with pytest.raises(runnel.Refused, match="stalled sink"):
        await Turns.open(client, topic)


async def start(cluster: Cluster, *words: str | Path) -> asyncio.subprocess.Process:
    return await asyncio.create_subprocess_exec(
        PROGRAM, *words, env=cluster.environment(), stdout=asyncio.subprocess.PIPE
    )


async def test_the_command_line_prints_events_and_repeats_a_batch_until_its_command_succeeds(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, tmp_path: Path
) -> None:
    for group in ("printed", "piped"):
        assert await (await start(cluster, "turns", "subscribe", group, "-t", topic)).wait() == 0
    await client.admin.describe()
    spawn(turns.serve(answer))
    await turns.send("c", "?", id="a\n$(b)")
    script = "import os, sys; lines = sys.stdin.read(); os.path.exists(sys.argv[1]) or "
    script += "sys.exit(os.mkdir(sys.argv[1]) or 1); print(lines, end='')"
    sinks: dict[str, list[str | Path]] = {
        "printed": [],
        "piped": ["--", sys.executable, "-c", script, tmp_path / "failed"],
    }
    for group, command in sinks.items():
        process = await start(cluster, "turns", "consume", group, "-t", topic, "--linger", "0s", *command)
        try:
            assert process.stdout
            event = json.loads(await asyncio.wait_for(process.stdout.readline(), PATIENCE))
            assert (event["id"], event["usage"]) == ("a\n$(b)", {"tokens": 5})
            await until(lambda: is_consumed(client, topic, group))  # noqa: B023
        finally:
            process.terminate()
            assert (await process.communicate())[0] == b"" and process.returncode == 0
    assert (tmp_path / "failed").exists()


async def test_a_report_that_gets_no_answer_is_made_in_another_channel(
    turns: Turns, store: Store, gate: Gate, spawn: Spawn
) -> None:
    """The gate holds the first report back until the worker has made another."""

    async def await_second_report() -> None:
        await until(lambda: sum(data.count(EVENT) for _, data in gate._held) > 1)

    gate.before(EVENT, await_second_report)
    spawn(gate.turns.serve(answer, deadline=PATIENCE))
    await turns.send("c", "?")
    await store.gets(1)
    await until(lambda: len(store.all) > 1)
    assert len([it async for it in gate.client.channels(topic=f"{turns._topic}.feed")]) > 1


async def test_no_checkpoint_hides_a_turn_whose_report_has_failed(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    store: Store,
    spawn: Spawn,
    caplog: pytest.LogCaptureFixture,
) -> None:
    async def take_many_steps(turn: Turn) -> AsyncIterator[str]:
        for number in range(30):
            yield await turn.step(str(number), str)

    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10)
    await close_outboxes(client, topic)
    spawn(turns.serve(take_many_steps))
    await turns.send("c", "?")
    await until(lambda: "takes no event" in caplog.text)
    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10_000)
    assert [it["status"] for it in await store.gets(1)] == ["completed"]


async def test_a_message_between_a_deletion_s_event_and_the_deletion_begins_the_next_life(
    turns: Turns, store: Store, gate: Gate, spawn: Spawn
) -> None:
    spawn(turns.serve(answer))
    await turns.send("c", "?")
    await store.gets(1)
    gate.before(rb'"type":"deleted","key"', lambda: turns.send("c", "?", id="late"))
    await gate.turns.delete("c")
    [late] = [it for it in await store.gets(2) if it["id"] == "late"]
    [deleted] = await store.gets(1, "deleted")
    assert late["life"] > deleted["life"] and [it["id"] for it in await turns.read("c")] == ["late"]


async def test_a_message_just_before_a_deletion_s_closing_is_reported_and_deleted(
    client: runnel.Client, topic: str, turns: Turns, store: Store, gate: Gate, spawn: Spawn
) -> None:
    async def send_late() -> None:
        await turns.send("c", "?", id="late")
        await asyncio.sleep(0.5)

    spawn(turns.serve(answer))
    await turns.send("c", "?")
    await store.gets(1)
    await asyncio.sleep(0.2)
    gate.before(CLOSING, send_late)
    await gate.turns.delete("c")
    late = (await store.gets(2))[1]
    await until(lambda: is_consumed(client, topic))
    assert store.of_type("deleted")[-1]["seq"] >= late["seq"] and await turns.read("c") == []


# The channel's name, and the tag of `Call.delete`.
DELETE = rb"\x2a\x01c\x92\x01"


async def test_a_message_that_comes_last_begins_another_conversation_beside_another_group(
    client: runnel.Client, topic: str, turns: Turns, store: Store, gate: Gate
) -> None:
    await client.admin.set_topic(topic, add_groups=["archive"])
    await turns.send("c", "?", id="early")
    gate.before(DELETE, lambda: turns.send("c", "?", id="late"))
    await gate.turns.delete("c")
    await until(lambda: is_consumed(client, topic))
    assert [it["id"] for it in store.of_type("ended")] == ["early"]
    assert [it["id"] for it in await turns.read("c")] == ["late"]


@pytest.mark.parametrize("life", ["same", "next"])
async def test_a_deletion_that_comes_late_covers_the_turns_that_it_takes(
    life: str, client: runnel.Client, topic: str, turns: Turns, store: Store, gate: Gate, spawn: Spawn
) -> None:
    async def is_committed() -> bool:
        return (await group_of(client, topic)).unread == 0

    async def answer_another() -> None:
        if life == "next":
            await turns.delete("c")
        await turns.send("c", "?", id="late")
        await store.gets(2)
        await until(is_committed)

    spawn(turns.serve(answer))
    await turns.send("c", "?")
    await store.gets(1)
    gate.before(DELETE, answer_another)
    await gate.turns.delete("c")
    await until(lambda: is_consumed(client, topic))
    [late] = [it for it in store.of_type("ended") if it["id"] == "late"]
    is_covered = any(
        it["life"] == late["life"] and it["seq"] >= late["seq"] for it in store.of_type("deleted")
    )
    assert is_covered == (await turns.read("c") == [])


async def test_a_purge_reports_its_conversations_and_spares_the_feed(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns, spawn: Spawn
) -> None:
    async def has_usage() -> bool:
        return bool((await turns.read("4096/c"))[0]["usage"])

    await turns.subscribe("billing")
    # The feed's channels are numbers, as many users' names are.
    await client.send("4096", '{"key": "earlier", "type": "other"}', topic=f"{topic}.feed")
    spawn(turns.serve(answer))
    await turns.send("4096/c", "hang")
    await until(has_usage)
    assert await (await start(cluster, "channel", "purge", "--starts-with", "4096")).wait() == 1
    assert await (await start(cluster, "channel", "purge", "--starts-with", "4096", "--force")).wait() == 0
    spawn(turns.consume("billing", store := Store(), linger=0))
    await until(lambda: is_consumed(client, topic))
    assert {it["type"] for it in store.all} == {"other", "ended", "deleted"}
    assert [(it["status"], it["usage"]) for it in store.of_type("ended")] == [("stopped", {"tokens": 5})]
    assert await turns.read("4096/c") == []


async def test_a_plain_delete_is_refused_while_there_is_a_feed(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.subscribe("billing")
    await turns.send("ada/c", "?")
    with pytest.raises(runnel.Refused, match=r"turns\.delete"):
        await client.delete("ada/c", topic=topic, force=True)
    assert len(await turns.read("ada/c")) == 1
    for name in ("x" * 231, "bob/.conversations"):
        await client.send(name, "{}", topic=topic)
        await client.delete(name, topic=topic, force=True)
    await client.lease("absent", topic=topic)
    assert (
        await (await start(cluster, "channel", "delete", "absent", "-t", topic, "--end-leases")).wait() == 0
    )
    await client.admin.set_topic(f"{topic}.feed", remove_groups=["billing"])
    await client.delete("ada/c", topic=topic, force=True)
    assert await turns.read("ada/c") == []


@pytest.mark.parametrize("is_skipped", [False, True])
async def test_the_deletion_of_a_conversation_without_its_start_reports_its_turns(
    is_skipped: bool, client: runnel.Client, topic: str, turns: Turns, store: Store
) -> None:
    async def is_trimmed() -> bool:
        return not (await client.read("c", topic=topic)).messages

    await turns.send("c", "?")
    hold = await client.attach("c", topic=topic)
    await hold.commit((await client.follow("c", topic=topic)).messages[-1])
    await client.admin.set_topic(topic, history=0.2, holds_turns=False)
    await until(is_trimmed)
    await client.admin.set_topic(topic, history=float("inf"), holds_turns=True)
    posted = await client.send("c", '{"type": "message", "id": "posted", "content": "?"}', topic=topic)
    if is_skipped:
        await client.skip("c", posted, topic=topic)
    with pytest.raises(runnel.Refused, match="lost its start"):
        await turns.read("c")
    await turns.delete("c")
    await until(lambda: is_consumed(client, topic))
    ends = [(it["id"], it["status"]) for it in store.of_type("ended")]
    assert ends == [("posted", "failed" if is_skipped else "stopped")] and store.of_type("deleted")


async def test_a_feed_that_refuses_events_delays_no_turn(
    client: runnel.Client, topic: str, turns: Turns, spawn: Spawn, caplog: pytest.LogCaptureFixture
) -> None:
    await turns.subscribe("billing")
    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10)
    await turns.send("c", "?")
    await turns.send("c", "?")
    spawn(turns.serve(answer))
    await until(lambda: caplog.text.count("takes no event") > 2)
    await reaches(turns, "completed", "completed")


async def test_a_purge_spares_the_outboxes(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns, store: Store, spawn: Spawn
) -> None:
    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10)
    spawn(turns.serve(answer))
    id = await turns.send("c", "?")
    await reaches(turns, "completed")
    await until(lambda: is_committed(client, topic))
    purge = [PROGRAM, "channel", "purge", ".", "--force", "--topic", topic]
    await asyncio.to_thread(subprocess.run, purge, env=cluster.environment(), check=True)
    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10_000)
    assert [it["id"] for it in await store.gets(1)] == [id]


async def test_a_running_server_forwards_the_outbox_of_a_client_that_has_ended(
    client: runnel.Client, topic: str, turns: Turns, store: Store, spawn: Spawn
) -> None:
    spawn(turns.serve(answer, deadline=0.5))
    # The second is stored long after the sweep with which a server begins.
    for number in range(2):
        event = {"type": "deleted", "key": str(number), "conversation": "c", "life": 1, "seq": number}
        await client.send(f".feed-{number}", json.dumps(event), topic=f"{topic}.output")
        await store.gets(number + 1, "deleted")
        await until(lambda: has_no_unread_outputs(client, topic))


async def has_no_unread_outputs(client: runnel.Client, topic: str) -> bool:
    return not [it async for it in client.channels(topic=f"{topic}.output", unread=True)]


@pytest.mark.parametrize("is_server_lost", [False, True])
async def test_refused_events_outlast_their_conversation_and_their_server(
    is_server_lost: bool,
    cluster: Cluster,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    store: Store,
    spawn: Spawn,
) -> None:
    async def has_expired() -> bool:
        return not (await client.inspect("c", topic=topic)).exists

    async def has_no_outputs() -> bool:
        return not [it async for it in client.channels(topic=f"{topic}.output")]

    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10)
    async with cluster.client() as server:
        await server.admin.describe()
        spawn(Turns(server, topic).serve(answer))
        ids = [await turns.send("c", "?") for _ in range(70)]
        await reaches(turns, *["completed"] * 70)
        await client.admin.set_topic(topic, idle=0.3)
        await until(has_expired)
        if is_server_lost:
            await server.close()
        assert not store.all
        await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10_000)
        if is_server_lost:
            spawn(turns.serve(answer))
        assert [it["id"] for it in await store.gets(70)] == ids
        await until(has_no_outputs)
