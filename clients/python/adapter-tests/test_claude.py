"""The `SessionStore` for `claude-agent-sdk`."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import math
import time
import uuid
from collections.abc import AsyncIterator
from typing import Any

import claude_agent_sdk as sdk
import pytest
from claude_agent_sdk.testing import run_session_store_conformance
from claude_writer import KEY, entry
from conftest import PATIENCE, Spawn, kill_leader, until

import runnel
from runnel.adapters.claude import RunnelSessionStore
from runnel.testing import LocalCluster


@pytest.fixture(autouse=True)
def no_retries_in_the_background(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("runnel.adapters.claude.RETRY_PAUSE", 3600, raising=False)


def empty_store(client: runnel.Client) -> RunnelSessionStore:
    return RunnelSessionStore(client, prefix=uuid.uuid4().hex)


async def test_it_passes_the_sdk_s_conformance_suite_with_nothing_skipped(client: runnel.Client) -> None:
    # The suite silently skips the contracts of a method that the store does not define.
    assert {"list_sessions", "list_session_summaries", "delete", "list_subkeys"} <= set(
        vars(RunnelSessionStore)
    )
    await run_session_store_conformance(lambda: empty_store(client))


async def test_the_sdk_lists_reads_and_renames_a_stored_session(client: runnel.Client) -> None:
    store, session, folder = empty_store(client), str(uuid.uuid4()), "/" + "long/" * 60
    key = {"project_key": sdk.project_key_for_directory(folder), "session_id": session}
    question = {"type": "user", "uuid": str(uuid.uuid4()), "sessionId": session, "parentUuid": None}
    question["message"] = {"role": "user", "content": "Hello there"}
    # The SDK repeats a batch when the outcome of its append is unknown.
    await store.append(key, [question])
    await store.append(key, [question])
    assert await store.load(key) == [question]

    await sdk.rename_session_via_store(store, session, "Greetings", folder)
    (info,) = await sdk.list_sessions_from_store(store, folder)
    assert (info.session_id, info.custom_title, info.first_prompt) == (session, "Greetings", "Hello there")
    assert len(await sdk.get_session_messages_from_store(store, session, folder)) == 1


async def test_racing_appends_all_arrive_and_each_store_s_keep_their_order(client: runnel.Client) -> None:
    stores = [RunnelSessionStore(client, prefix="race") for _ in range(3)]
    await asyncio.gather(
        *(
            store.append(KEY, [{**entry(number), "writer": writer}])
            for number in range(7)
            for writer, store in enumerate(stores)
        )
    )
    loaded = await stores[0].load(KEY)
    for writer in range(3):
        own = [each for each in loaded if each["writer"] == writer]
        assert own == [{**entry(number), "writer": writer} for number in range(7)]


async def test_the_parts_that_a_dead_writer_left_are_skipped(client: runnel.Client) -> None:
    store = empty_store(client)

    async def leave_parts() -> None:
        first = await client.send(store._channel(KEY), "{", headers={"more": ""}, topic="streams")
        await client.send(
            store._channel(KEY), '"', headers={"more": "", "first": str(first.seq)}, topic="streams"
        )

    await leave_parts()
    assert await store.load(KEY) is None
    await store.append(KEY, [entry(0)])
    await leave_parts()
    assert (await store.list_session_summaries("project"))[0]["data"]["custom_title"] == "0"
    await store.append(KEY, [entry(1)])
    assert await store.load(KEY) == [entry(0), entry(1)]


async def test_a_session_outlives_a_broker_and_its_server(
    fresh_runnel_cluster: LocalCluster, spawn: Spawn
) -> None:
    async def wait_for(writer: asyncio.subprocess.Process, number: int) -> None:
        while int(await asyncio.wait_for(writer.stdout.readline(), PATIENCE)) < number:
            pass

    async def stored() -> int:
        return len(await store.load(KEY))

    async def kill(writer: asyncio.subprocess.Process, acknowledged: int) -> int:
        """Gives the last number that the writer had printed."""
        writer.kill()
        printed, _ = await writer.communicate()
        return max([acknowledged, *map(int, printed.split())])

    async with runnel.Client(fresh_runnel_cluster.servers, timeout=PATIENCE) as client:
        store = RunnelSessionStore(client)
        first = await spawn("claude_writer.py")
        await wait_for(first, 3)
        await kill_leader(fresh_runnel_cluster, "claude/")
        await wait_for(first, goal := await stored() + 6)
        acknowledged = await kill(first, goal)
        assert await stored() > acknowledged

        second = await spawn("claude_writer.py")
        await wait_for(second, goal := acknowledged + 6)
        acknowledged = await kill(second, goal)

        loaded = await store.load(KEY)
        assert len(loaded) > acknowledged
        assert loaded == [entry(number) for number in range(len(loaded))]


async def test_a_topic_that_would_expire_entries_is_refused(client: runnel.Client) -> None:
    topic, entries = uuid.uuid4().hex, [{"type": "user", "uuid": "1"}]
    await client.admin.create_topic(topic, groups=[], idle=3600, history=math.inf)
    for expires in (None, 3601):
        with pytest.raises(runnel.Refused, match="set its idle to never"):
            await RunnelSessionStore(client, topic=topic, expires=expires).append(KEY, entries)
    await RunnelSessionStore(client, topic=topic, expires=3600).append(KEY, entries)

    store = RunnelSessionStore(client, topic=topic)
    await client.admin.set_topic(topic, idle=math.inf)
    await store.append(KEY, entries)
    await client.admin.set_topic(topic, history=3600)
    await client.admin.describe()
    with pytest.raises(runnel.Refused, match="set its history to never"):
        await store.append(KEY, entries)


async def test_a_transcript_that_has_lost_its_start_is_not_loaded_as_if_it_were_whole(
    client: runnel.Client,
) -> None:
    topic = uuid.uuid4().hex
    await client.admin.create_topic(topic, groups=[], idle=math.inf, history=math.inf)
    store = RunnelSessionStore(client, topic=topic)
    await store.append(KEY, [entry(1)])
    await client.admin.set_topic(topic, history=0.001)
    while (await client.read(store._channel(KEY), topic=topic)).messages:
        await asyncio.sleep(0.1)
    await client.admin.set_topic(topic, history=math.inf)
    for number in (2, 3):
        with pytest.raises(runnel.Refused, match="has lost its start"):
            await store.load(KEY)
        await asyncio.wait_for(store.append(KEY, [entry(number)]), PATIENCE / 6)


async def test_a_batch_may_be_larger_than_the_topic_s_messages(client: runnel.Client) -> None:
    topic, entries = uuid.uuid4().hex, [{"type": "user", "uuid": "1", "text": "x" * 5_000}]
    await client.admin.create_topic(topic, groups=[], idle=math.inf, history=math.inf, max_message_bytes=1000)
    store = RunnelSessionStore(client, topic=topic)
    await store.append(KEY, entries)
    assert await store.load(KEY) == entries


@pytest.mark.parametrize("is_begun_again", [False, True])
async def test_a_transcript_that_has_gone_is_not_continued_as_a_new_one(
    is_begun_again: bool, client: runnel.Client
) -> None:
    prefix = uuid.uuid4().hex
    writer, resumer, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(3))
    await writer.append(KEY, [entry(1)])
    await resumer.load(KEY)
    # An expiry leaves the same as this does.
    await other.delete(KEY)
    if is_begun_again:
        await other.append(KEY, [entry(3)])
    for store in (writer, resumer):
        with pytest.raises(runnel.Refused, match="has expired or been deleted"):
            await store.append(KEY, [entry(2)])
    assert await other.load(KEY) == ([entry(3)] if is_begun_again else None)
    await writer.delete(KEY)
    await writer.append(KEY, [entry(4)])


async def test_a_key_that_loads_nothing_can_be_begun_again_but_not_continued(client: runnel.Client) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    await store.append(KEY, [entry(1)])
    await other.delete(KEY)
    assert await store.load(KEY) is None
    note, rest = {"type": "queue-operation"}, entry(2) | {"uuid": "2", "parentUuid": "1"}
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [note, rest])
    await store.append(KEY, [note])
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [rest])
    first, second = entry(3) | {"uuid": "3", "parentUuid": None}, entry(4) | {"uuid": "4", "parentUuid": "3"}
    await store.append(KEY, [first])
    await store.append(KEY, [second])
    assert await other.load(KEY) == [note, first, second]


@pytest.mark.parametrize("is_found_gone", [False, True])
async def test_loading_a_note_does_not_let_a_gone_transcript_be_continued(
    is_found_gone: bool, client: runnel.Client
) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    note, first = {"type": "queue-operation"}, entry(3) | {"uuid": "3", "parentUuid": None}
    await store.append(KEY, [entry(1)])
    await other.delete(KEY)
    if is_found_gone:
        assert await store.load(KEY) is None
    await (store if is_found_gone else other).append(KEY, [note])
    assert await store.load(KEY) == [note]
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [entry(2) | {"uuid": "2", "parentUuid": "1"}])
    await store.append(KEY, [first])
    assert await other.load(KEY) == [note, first]


def message(uuid: str, parent: str | None = None) -> sdk.SessionStoreEntry:
    return {"type": "user", "uuid": uuid, "parentUuid": parent}


@pytest.mark.parametrize("way", ["found gone", "deleted", "begun elsewhere"])
async def test_a_gone_session_s_rest_does_not_join_the_next_one_under_its_key(
    way: str, client: runnel.Client
) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    new = [message("new 1"), message("new 2", "new 1"), message("new 3", "new 2")]
    await store.append(KEY, [message("old 1")])
    await (store if way == "deleted" else other).delete(KEY)
    if way == "begun elsewhere":
        await other.append(KEY, new[:1])
    if way != "deleted":
        await store.load(KEY)
    for writer, each in zip((store, other, store), new, strict=True):
        for rest in (message("old 2", "old 1"), message("old 3", "old 2")):
            with pytest.raises(runnel.Refused, match="has expired or been deleted"):
                await store.append(KEY, [rest])
        await writer.append(KEY, [each])
    assert await other.load(KEY) == new


async def test_a_batch_that_was_given_up_does_not_end_a_session_under_a_reused_key(
    client: runnel.Client,
) -> None:
    store = empty_store(client)
    await store.append(KEY, [message("old")])
    await store.delete(KEY)
    await store.append(KEY, [message("1")])
    appending = asyncio.create_task(store.append(KEY, [message("2", "1")]))
    await asyncio.sleep(0)
    appending.cancel()
    await store.append(KEY, [message("3", "2")])
    assert await store.load(KEY) == [message("1"), message("2", "1"), message("3", "2")]


@pytest.mark.parametrize("is_begun_again", [False, True])
@pytest.mark.parametrize("taken", range(6))
async def test_a_load_that_a_deletion_overtakes_gives_no_part_of_a_transcript(
    taken: int, is_begun_again: bool, client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    prefix, replay, count = uuid.uuid4().hex, client.replay, itertools.count()
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    old, new = ([message(f"{age} {n}") | {"text": "x" * 1_200_000} for n in range(3)] for age in "ab")
    for each in old:
        await other.append(KEY, [each])

    async def delete_if_due() -> None:
        if next(count) == taken:
            await other.delete(KEY)
            for each in new * is_begun_again:
                await other.append(KEY, [each])

    async def replay_with_deletion(*arguments: Any, **options: Any) -> AsyncIterator[runnel.Message]:
        await delete_if_due()
        async for part in replay(*arguments, **options):
            yield part
            await delete_if_due()

    monkeypatch.setattr(client, "replay", replay_with_deletion)
    loaded = [each["uuid"] for each in await store.load(KEY) or []]
    assert next(count) > taken
    assert loaded in ([], ["a 0", "a 1", "a 2"], ["b 0", "b 1", "b 2"])
    # The six messages make four pages, and a replay is only one ahead, so these precede its last call.
    assert taken > 3 or "a 0" not in loaded


@pytest.mark.parametrize("is_deleted_here", [False, True])
async def test_a_fork_of_a_compacted_session_can_begin_under_a_reused_key(
    is_deleted_here: bool, client: runnel.Client
) -> None:
    def compaction(uuid: str, parent: str) -> sdk.SessionStoreEntry:
        return message(uuid) | {"type": "system", "subtype": "compact_boundary", "logicalParentUuid": parent}

    prefix, original = uuid.uuid4().hex, KEY | {"session_id": "original"}
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    fork = [compaction("2", "1"), message("3", "2"), message("4", "3")]
    await other.append(original, [message("1"), *fork[:2]])
    await other.append(KEY, [message("1"), compaction("old 2", "1")])
    await store.load(KEY)
    await (store if is_deleted_here else other).delete(KEY)
    assert await store.load(KEY) is None
    await store.load(original)
    for each in fork:
        for rest in (compaction("old 2", "1"), compaction("old 3", "old 2")):
            with pytest.raises(runnel.Refused, match="has expired or been deleted"):
                await store.append(KEY, [rest])
        await store.append(KEY, [each])
    assert await other.load(KEY) == fork


@pytest.mark.parametrize("way", ["deleted here", "deleted meanwhile", "found gone meanwhile"])
async def test_an_append_that_ends_after_a_load_does_not_undo_it(
    way: str, client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    prefix, append = uuid.uuid4().hex, client.append
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    new = [message("new 1"), message("new 2", "new 1")]
    await store.append(KEY, [message("old")])
    if way == "deleted here":
        await store.delete(KEY)

    async def append_and_load(*arguments: Any, **options: Any) -> Any:
        monkeypatch.undo()
        appended = await append(*arguments, **options)
        await other.delete(KEY)
        if way != "found gone meanwhile":
            await other.append(KEY, [new.pop(0)])
        await store.load(KEY)
        return appended

    monkeypatch.setattr(client, "append", append_and_load)
    await store.append(KEY, [{"type": "last-prompt"}])
    await store.append(KEY, new)
    assert [each["uuid"] for each in await other.load(KEY)] == ["new 1", "new 2"]


@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("left", ["nothing", "a note", "a title"])
async def test_a_store_that_never_saw_a_gone_session_refuses_its_rest(
    left: str, is_loaded: bool, client: runnel.Client
) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    title = {"type": "custom-title", "uuid": "title", "customTitle": "Greetings"}
    notes = {"nothing": [], "a note": [{"type": "mode"}], "a title": [title]}[left]
    await other.append(KEY, notes)
    if is_loaded:
        assert await store.load(KEY) == (notes or None)
    for rest in ([message("3", "2")], [title, message("4", "3")]):
        with pytest.raises(runnel.Refused, match="has expired or been deleted"):
            await store.append(KEY, rest)
    # An import of the SDK's own file stores the whole.
    whole = [message("1"), message("2", "1"), message("3", "2")]
    for each in whole:
        await store.append(KEY, [each])
    assert await other.load(KEY) == notes + whole


async def test_a_session_that_was_resumed_although_it_had_gone_leaves_no_part(client: runnel.Client) -> None:
    store, subagent = empty_store(client), KEY | {"subpath": "subagents/agent-1"}
    assert await store.load(KEY) is None
    for key, rest in [(KEY, message("3") | {"logicalParentUuid": "2"}), (subagent, message("b", "a"))]:
        with pytest.raises(runnel.Refused, match="has expired or been deleted"):
            await store.append(key, [rest])
    await store.append(KEY, [message("new")])
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [message("4", "3")])


async def test_a_store_that_has_loaded_nothing_continues_what_has_begun_since(client: runnel.Client) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    assert await store.load(KEY) is None
    await other.append(KEY, [message("1")])
    await store.append(KEY, [message("2", "1")])
    assert await other.load(KEY) == [message("1"), message("2", "1")]


async def test_what_a_refused_session_leaves_does_not_pass_for_a_session(client: runnel.Client) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    note = {"type": "last-prompt", "lastPrompt": "And then?", "leafUuid": "2"}
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [message("2", "1")])
    await store.append(KEY, [note])
    # `continue_conversation` takes the latest session that loads anything.
    assert await store.load(KEY) is None
    assert await other.load(KEY) is None
    assert await other.list_session_summaries("project") == []
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await other.append(KEY, [message("3") | {"logicalParentUuid": "2"}])
    await other.append(KEY, [message("new")])
    assert await store.load(KEY) == [note, message("new")]
    assert len(await store.list_session_summaries("project")) == 1


@pytest.mark.parametrize("is_killed", [False, True])
async def test_no_note_of_a_refused_run_passes_for_a_session(is_killed: bool, client: runnel.Client) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    note = {"type": "queue-operation" if is_killed else "cost-state"}
    assert await store.load(KEY) is None
    if is_killed:
        await store.append(KEY, [note])
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [message("2", "1"), {"type": "last-prompt", "lastPrompt": "And then?"}])
    if not is_killed:
        await store.append(KEY, [note])
    assert await other.load(KEY) is None
    assert await other.list_session_summaries("project") == []
    await store.append(KEY, [message("1"), message("2", "1")])
    assert await other.load(KEY) == [note, message("1"), message("2", "1")]


async def test_a_refused_session_is_not_listed(client: runnel.Client) -> None:
    store = empty_store(client)
    await store.append(KEY | {"session_id": "whole"}, [message("1")])
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [message("2", "1")])
    await store.append(KEY, [{"type": "cost-state"}])
    assert [each["session_id"] for each in await store.list_sessions("project")] == ["whole"]


@pytest.mark.parametrize("way", ["forked from a file", "imported after a resume"])
async def test_a_compacted_fork_whose_original_is_not_stored_is_accepted(
    way: str, client: runnel.Client
) -> None:
    store = empty_store(client)
    fork = [message("2") | {"logicalParentUuid": "1"}, message("summary", "2")]
    assert await store.load(KEY) is None
    if way == "forked from a file":
        # The compaction has kept its logical parent.
        fork.append(message("1", "summary"))
    else:
        for rest in ([message("3", "summary")], [message("4") | {"logicalParentUuid": "3"}]):
            with pytest.raises(runnel.Refused, match="has expired or been deleted"):
                await store.append(KEY, rest)
            fork += rest
    await store.append(KEY, fork)
    await store.append(KEY, [last := message("5", fork[-1]["uuid"])])
    assert await store.load(KEY) == [*fork, last]


async def test_a_fork_whose_compaction_has_kept_nothing_is_refused_whole_until_its_original_is_loaded(
    client: runnel.Client,
) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    original = KEY | {"session_id": "original"}
    fork = [message("2") | {"logicalParentUuid": "1"}, message("summary", "2")]
    await other.append(original, [message("1"), *fork])
    assert await store.load(KEY) is None
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, fork)
    assert await other.load(KEY) is None

    assert await store.load(original) == [message("1"), *fork]
    await store.append(KEY, fork)
    assert await other.load(KEY) == fork


@pytest.mark.parametrize("part", ["a subagent's", "from a compaction on"])
async def test_a_store_that_has_not_loaded_a_gone_session_refuses_every_rest(
    part: str, client: runnel.Client
) -> None:
    prefix = uuid.uuid4().hex
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    key, rest = KEY, message("2") | {"logicalParentUuid": "1"}
    if part == "a subagent's":
        key, rest = KEY | {"subpath": "subagents/agent-1"}, message("2", "1")
    await other.append(key, [message("1")])
    await other.delete(KEY)
    with contextlib.suppress(runnel.Refused):
        await store.append(key, [rest])
    assert await other.load(key) is None


@pytest.mark.parametrize("is_loaded", [False, True])
async def test_a_compaction_begins_a_fork_if_it_is_older_than_its_run(
    is_loaded: bool, client: runnel.Client
) -> None:
    def at(second: int, operation: str) -> sdk.SessionStoreEntry:
        return {"type": "queue-operation", "operation": operation, "timestamp": f"{minute}:0{second}.000Z"}

    store, minute = empty_store(client), "2027-01-06T13:08"
    compaction = message("2") | {"logicalParentUuid": "1", "timestamp": f"{minute}:02.000Z"}
    if is_loaded:
        assert await store.load(KEY) is None
    for rest in (
        [at(1, "dequeue"), compaction],
        [at(2, "dequeue"), compaction],
        [at(1, "dequeue"), at(3, "enqueue"), compaction, at(4, "dequeue")],
    ):
        with pytest.raises(runnel.Refused, match="has expired or been deleted"):
            await store.append(KEY, rest)
    await store.append(KEY, fork := [at(3, "enqueue"), at(3, "dequeue"), compaction, message("summary", "2")])
    assert await store.load(KEY) == fork


async def test_a_compaction_begins_a_fork_if_it_is_marked_as_a_copy(client: runnel.Client) -> None:
    store = empty_store(client)
    fork = [message("2") | {"logicalParentUuid": "1", "forkedFrom": {"sessionId": "original"}}]
    await store.append(KEY, fork)
    assert await store.load(KEY) == fork


async def test_a_subagent_that_has_gone_alone_can_be_begun_but_not_continued(client: runnel.Client) -> None:
    prefix, subagent = uuid.uuid4().hex, KEY | {"subpath": "subagents/agent-1"}
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    await other.append(KEY, [message("main")])
    await other.append(subagent, [message("1")])
    await other.delete(subagent)
    await store.load(KEY)
    for rest in (message("2", "1"), message("2") | {"logicalParentUuid": "1"}):
        with pytest.raises(runnel.Refused, match="has expired or been deleted"):
            await store.append(subagent, [rest])
    await store.append(subagent, [message("new", "main")])
    assert await other.load(subagent) == [message("new", "main")]


async def give_up(
    store: RunnelSessionStore, client: runnel.Client, entries: list[Any], is_stored: bool = False
) -> None:
    """Tries a batch three times during an outage, as the SDK does."""
    append = client.append

    async def fail(*arguments: Any, **options: Any) -> None:
        if is_stored:
            await append(*arguments, **options)
        raise runnel.Unknown(runnel.Code.DEADLINE)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(client, "append", fail)
        for _ in range(3):
            with pytest.raises(runnel.Unknown):
                await store.append(KEY, entries)


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("given_up", [{1}, {2}, {2, 3}])
async def test_batches_that_were_given_up_leave_no_hole(
    given_up: set[int], is_stored: bool, client: runnel.Client
) -> None:
    store = empty_store(client)
    messages = [message("1"), message("2", "1"), message("3", "2"), message("4", "3")]
    for number, each in enumerate(messages, 1):
        if number in given_up:
            await give_up(store, client, [each], is_stored)
        else:
            await store.append(KEY, [each])
    assert await store.load(KEY) == messages
    assert (store._failed, store._failed_bytes) == ({}, 0)


async def test_a_failed_batch_is_written_only_for_its_descendants(client: runnel.Client) -> None:
    store = empty_store(client)
    await store.append(KEY, [message("1")])
    await give_up(store, client, retried := [message("2", "1"), message("3", "2"), entry(1)])
    await store.append(KEY, retried)
    await give_up(store, client, [message("abandoned", "3")])
    await store.append(KEY, [message("resumed", "3")])
    assert await store.load(KEY) == [message("1"), *retried, message("resumed", "3")]


async def test_a_failed_batch_does_not_bring_back_a_deleted_session(client: runnel.Client) -> None:
    store = empty_store(client)
    await give_up(store, client, [message("1")])
    await store.delete(KEY)
    with pytest.raises(runnel.Refused, match="has expired or been deleted"):
        await store.append(KEY, [message("2", "1")])


async def test_what_follows_a_failed_batch_that_was_too_large_to_keep_is_refused_until_an_import(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("runnel.adapters.claude.MAX_FAILED_BYTES", 1)
    prefix, messages = uuid.uuid4().hex, [message("1"), message("2", "1"), message("3", "2")]
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    await store.append(KEY, messages[:1])
    await give_up(store, client, messages[1:2])
    with pytest.raises(runnel.Refused, match="an earlier batch"):
        await store.append(KEY, messages[2:])
    assert await other.load(KEY) == messages[:1]
    await other.append(KEY, messages)
    await store.append(KEY, [message("4", "3")])
    assert await other.load(KEY) == [*messages, message("4", "3")]


@pytest.mark.parametrize("is_session_replaced", [False, True])
async def test_a_subagent_s_last_batches_are_written_when_their_own_session_goes_on(
    is_session_replaced: bool, client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    prefix, subagent = uuid.uuid4().hex, KEY | {"subpath": "subagents/agent-1"}
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    append, messages = client.append, [message("a"), message("b", "a")]
    await store.append(KEY, [message("1")])

    async def fail_for_subagents(channel: str, *arguments: Any, **options: Any) -> runnel.Appended:
        if "/sub/" in channel:
            raise runnel.Unknown(runnel.Code.DEADLINE)
        return await append(channel, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(client, "append", fail_for_subagents)
        for each in messages:
            with pytest.raises(runnel.Unknown):
                await store.append(subagent, [each])
        await store.append(KEY, [message("2", "1")])
    if is_session_replaced:
        await other.delete(KEY)
        assert await store.load(KEY) is None
    await store.append(KEY, [message("3", None if is_session_replaced else "2")])
    assert await other.load(subagent) == (None if is_session_replaced else messages)


async def test_a_subagent_s_failed_batch_does_not_follow_what_another_store_has_added(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    prefix, subagent = uuid.uuid4().hex, KEY | {"subpath": "subagents/agent-1"}
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    await store.append(KEY, [message("1")])
    await store.append(subagent, [message("a")])

    async def fail(*_: Any, **__: Any) -> None:
        raise runnel.Unknown(runnel.Code.DEADLINE)

    with monkeypatch.context() as patch, pytest.raises(runnel.Unknown):
        patch.setattr(client, "append", fail)
        await store.append(subagent, [message("given up", "a")])
    await other.append(subagent, [message("b", "a")])
    await store.append(KEY, [message("2", "1")])
    assert await other.load(subagent) == [message("a"), message("b", "a")]


async def test_a_subagent_s_failed_batch_follows_the_result_of_a_parallel_call(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, subagent = RunnelSessionStore(client, prefix=uuid.uuid4().hex), KEY | {"subpath": "subagents/a"}
    result = message("result 1", "call 1") | {"message": {"content": [{"type": "tool_result"}]}}
    stored, last = [message("call 1"), message("call 2", "call 1"), result], message("result 2", "call 2")
    await store.append(KEY, [message("1")])
    await store.append(subagent, stored)

    async def fail(*_: Any, **__: Any) -> None:
        raise runnel.Unknown(runnel.Code.DEADLINE)

    with monkeypatch.context() as patch, pytest.raises(runnel.Unknown):
        patch.setattr(client, "append", fail)
        await store.append(subagent, [last])
    await store.append(KEY, [message("2", "1")])
    assert await store.load(subagent) == [*stored, last]


@pytest.mark.parametrize("parent", ["1", "2"])
async def test_a_load_writes_the_batches_that_were_given_up_or_fails(
    parent: str, client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail(*_: Any, **__: Any) -> None:
        raise runnel.Unknown(runnel.Code.DEADLINE)

    store = empty_store(client)
    messages = [message("1"), message("2", "1"), message("3", parent), message("4", "3")]
    await store.append(KEY, messages[:2])
    for each in messages[2:]:
        await give_up(store, client, [each])
    with monkeypatch.context() as patch, pytest.raises(runnel.Unknown):
        patch.setattr(client, "append", fail)
        await store.load(KEY)
    assert await store.load(KEY) == messages


async def test_a_kept_batch_begins_no_session_unasked(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    await give_up(store := empty_store(client), client, [message("1")])
    with monkeypatch.context() as patch:
        patch.setattr(client, "append", lambda *_, **__: pytest.fail("the session may have been deleted"))
        await store._try_failed_under("")
        with pytest.raises(runnel.Refused):
            await store.list_sessions(KEY["project_key"])
    assert await store.load(KEY) == [message("1")]


async def test_a_kept_batch_dates_its_session_in_a_listing_until_that_is_deleted(
    client: runnel.Client,
) -> None:
    store, other = (RunnelSessionStore(client, prefix="dated") for _ in range(2))
    await store.append(KEY, [message("1")])
    [before] = await store.list_sessions(KEY["project_key"])
    await until(lambda: time.time() * 1000 > before["mtime"] + 1)
    await give_up(store, client, [message("2", "1")])
    [after] = await store.list_sessions(KEY["project_key"])
    assert after["mtime"] > before["mtime"]
    await other.delete(KEY)
    assert await store.list_sessions(KEY["project_key"]) == []


async def test_a_kept_batch_that_another_server_overtakes_is_not_written(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def overtake(*arguments: Any, **options: Any) -> runnel.Appended:
        monkeypatch.setattr(client, "append", append)
        await other.append(KEY, [message("3", "1")])
        return await append(*arguments, **options)

    append, (store, other) = client.append, (RunnelSessionStore(client, prefix="late") for _ in range(2))
    await store.append(KEY, [message("1")])
    await give_up(store, client, [message("2", "1")])
    monkeypatch.setattr(client, "append", overtake)
    assert await store.load(KEY) == [message("1"), message("3", "1")]


async def test_a_batch_that_was_given_up_reaches_other_servers_unasked(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("runnel.adapters.claude.RETRY_PAUSE", 0.01, raising=False)
    store, other = (RunnelSessionStore(client, prefix="unasked") for _ in range(2))
    await store.append(KEY, [message("1")])
    end = (await client.read(store._channel(KEY), topic="streams")).end
    await give_up(store, client, [message("2", "1")])
    await client.follow(store._channel(KEY), end, wait=30, topic="streams")
    assert await other.load(KEY) == [message("1"), message("2", "1")]


async def test_a_session_that_lacks_a_dropped_batch_is_not_resumed(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("runnel.adapters.claude.MAX_FAILED_BYTES", 1)
    store, messages = empty_store(client), [message("1"), message("2", "1")]
    await store.append(KEY, messages[:1])
    await give_up(store, client, messages[1:])
    with pytest.raises(runnel.Refused, match="lacks a batch"):
        await store.load(KEY)
    await store.append(KEY, messages)
    assert await store.load(KEY) == messages


async def test_each_part_of_a_batch_waits_out_a_quota(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    append, count = client.append, itertools.count()

    async def refuse_every_other(*arguments: Any, **options: Any) -> runnel.Appended:
        if next(count) % 2:
            raise runnel.Refused(runnel.Code.QUOTA_EXCEEDED)
        return await append(*arguments, **options)

    monkeypatch.setattr(client, "append", refuse_every_other)
    await (store := empty_store(client)).append(KEY, batch := [message("1") | {"text": "x" * 2_500_000}])
    assert await store.load(KEY) == batch


async def test_a_part_that_is_too_large_for_a_quota_is_split(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def refuse_large(channel: str, parts: list[Any], **options: Any) -> runnel.Appended:
        if len(parts[0][0]) > 500:
            raise runnel.Refused(runnel.Code.MESSAGE_TOO_LARGE)
        return await append(channel, parts, **options)

    append, store = client.append, empty_store(client)
    monkeypatch.setattr(client, "append", refuse_large)
    await store.append(KEY, entries := [message("1") | {"text": "x" * 3_000}])
    assert await store.load(KEY) == entries


@pytest.mark.parametrize(("settle", "listed"), [("load", 1), ("delete", 0)])
async def test_a_listing_names_a_session_whose_only_batch_was_given_up(
    settle: str, listed: int, client: runnel.Client
) -> None:
    await give_up(store := empty_store(client), client, [message("1")])
    for listing in (store.list_sessions, store.list_session_summaries):
        with pytest.raises(runnel.Refused, match=KEY["session_id"]):
            await listing(KEY["project_key"])
    assert await store.list_sessions("another project") == []
    await getattr(store, settle)(KEY)
    assert len(await store.list_sessions(KEY["project_key"])) == listed


@pytest.mark.parametrize("kind", ["a fork", "partly stored"])
async def test_a_listing_names_other_sessions_that_a_load_would_store(
    kind: str, client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("runnel.adapters.claude.RETRY_PAUSE", 3600)
    fork = {"logicalParentUuid": "0", "forkedFrom": {"sessionId": "original"}}
    entries = [message("1") | (fork if kind == "a fork" else {"text": "x" * 2**21})]
    await give_up(store := empty_store(client), client, entries, is_stored=kind == "partly stored")
    with pytest.raises(runnel.Refused, match=KEY["session_id"]):
        await store.list_sessions(KEY["project_key"])
    assert await store.load(KEY) == entries
    assert len(await store.list_sessions(KEY["project_key"])) == 1


async def test_a_load_settles_a_given_up_rest_of_a_session_that_is_not_stored(client: runnel.Client) -> None:
    await give_up(store := empty_store(client), client, [message("2", "1")])
    assert await store.load(KEY) is None
    assert await store.list_sessions(KEY["project_key"]) == []


async def test_another_server_resumes_a_session_from_its_last_confirmed_batch(client: runnel.Client) -> None:
    store, other = (RunnelSessionStore(client, prefix="elsewhere") for _ in range(2))
    await store.append(KEY, [message("1")])
    await give_up(store, client, [message("2", "1")])
    assert await other.load(KEY) == [message("1")]
    await other.append(KEY, [message("3", "1")])
    assert await store.load(KEY) == await other.load(KEY) == [message("1"), message("3", "1")]


async def test_a_kept_batch_lists_no_remnant_of_a_deleted_session(client: runnel.Client) -> None:
    await give_up(store := empty_store(client), client, [message("2", "1")])
    with pytest.raises(runnel.Refused):
        await store.append(KEY, [message("3", "2")])
    assert await store.load(KEY) is None
    assert await store.list_sessions(KEY["project_key"]) == []


async def test_a_closing_note_lets_a_kept_session_be_listed_and_written(
    client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("runnel.adapters.claude.RETRY_PAUSE", 0.01)
    store, other = (RunnelSessionStore(client, prefix="closing") for _ in range(2))
    await give_up(store, client, [message("1")])
    await until(lambda: store._retry is None)
    await store.append(KEY, [{"type": "last-prompt", "lastPrompt": "1"}])
    assert len(await store.list_sessions(KEY["project_key"])) == 1
    await until(lambda: store._retry is None)
    assert message("1") in (await other.load(KEY) or [])


async def test_a_given_up_result_of_a_parallel_call_goes_ahead_of_the_next_batch(
    client: runnel.Client,
) -> None:
    store, calls = empty_store(client), [message("call 1"), message("call 2", "call 1")]
    first, second = (
        message(f"result {n}", f"call {n}") | {"message": {"content": [{"type": "tool_result"}]}}
        for n in "12"
    )
    await store.append(KEY, calls)
    await give_up(store, client, [first])
    await store.append(KEY, rest := [second, message("answer", "result 2")])
    assert await store.load(KEY) == [*calls, first, *rest]


@pytest.mark.xfail(strict=True, raises=runnel.Refused, reason="its batch equals an expired session's rest")
async def test_a_fork_that_shows_no_sign_of_being_one_is_stored(client: runnel.Client) -> None:
    store, other = (RunnelSessionStore(client, prefix="plain fork") for _ in range(2))
    fork = [message("2") | {"logicalParentUuid": "1"}, message("summary", "2")]
    await other.append(KEY | {"session_id": "original"}, [message("1"), *fork])
    await store.append(KEY, fork)
    assert await other.load(KEY) == fork


@pytest.mark.parametrize("is_deleted_here", [False, True])
async def test_a_deleted_session_begins_no_subagent(is_deleted_here: bool, client: runnel.Client) -> None:
    prefix, subagent = uuid.uuid4().hex, KEY | {"subpath": "subagents/agent-1"}
    store, other = (RunnelSessionStore(client, prefix=prefix) for _ in range(2))
    await store.append(KEY, [message("1")])
    await (store if is_deleted_here else other).delete(KEY)
    for first in ({"type": "agent_metadata"}, message("secret")):
        with pytest.raises(runnel.Refused, match="has expired or been deleted"):
            await store.append(subagent, [first])
    assert await other.list_subkeys(KEY) == []

    assert await store.load(KEY) is None
    await store.append(KEY, [message("new")])
    await store.append(subagent, [message("task")])
    assert await other.load(subagent) == [message("task")]
