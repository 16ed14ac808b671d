"""The task store and event stream for `a2a-sdk`, alone and under three replicas of an agent."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import math
import os
import subprocess
import uuid
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import httpx
import pytest
from a2a.auth.user import User
from a2a.client import ClientConfig, ClientFactory
from a2a.helpers.proto_helpers import new_task_from_user_message
from a2a.server.agent_execution import RequestContext
from a2a.server.cluster import ConcurrentTaskModificationError, TaskVersion
from a2a.server.context import ServerCallContext
from a2a.server.events.event_queue import EventQueue
from a2a.server.tasks import TaskUpdater
from a2a.server.tasks.task_manager import TaskManager
from a2a.types import (
    Artifact,
    CancelTaskRequest,
    GetTaskRequest,
    ListTasksRequest,
    ListTasksResponse,
    Message,
    Part,
    Role,
    SendMessageRequest,
    StreamResponse,
    SubscribeToTaskRequest,
    Task,
    TaskArtifactUpdateEvent,
    TaskState,
    TaskStatus,
    TaskStatusUpdateEvent,
)
from a2a.utils.errors import TaskNotFoundError, UnsupportedOperationError
from a2a_replica import CountingAgent, agent_card
from conftest import PATIENCE, Spawn, kill_leader, until
from google.protobuf.message import DecodeError
from stored_node import ADDRESS, node

import runnel
from runnel.adapters._records import RecordLog
from runnel.adapters.a2a import RunnelRequestHandler, RunnelTaskEventStream, RunnelTaskStore
from runnel.testing import LocalCluster

CONTEXT = ServerCallContext()
WORKING, COMPLETED = TaskState.TASK_STATE_WORKING, TaskState.TASK_STATE_COMPLETED
CANCELED, INPUT_REQUIRED = TaskState.TASK_STATE_CANCELED, TaskState.TASK_STATE_INPUT_REQUIRED
FAILED = TaskState.TASK_STATE_FAILED
# An answer this long is still being written whenever a test strikes.
ENDLESS = 1_000_000


@pytest.fixture
def store(client: runnel.Client) -> RunnelTaskStore:
    return RunnelTaskStore(client, prefix=uuid.uuid4().hex)


def task(state: TaskState, text: str = "", task_id: str = "task") -> Task:
    artifacts = [Artifact(artifact_id="answer", parts=[Part(text=text)])]
    return Task(id=task_id, context_id="chat", status=TaskStatus(state=state), artifacts=artifacts)


def message(text: str) -> Message:
    return Message(message_id=uuid.uuid4().hex, role=Role.ROLE_USER, parts=[Part(text=text)])


def status_event(state: TaskState, text: str = "") -> TaskStatusUpdateEvent:
    status = TaskStatus(state=state, message=message(text) if text else None)
    return TaskStatusUpdateEvent(task_id="task", context_id="chat", status=status)


def token_event(text: str, append: bool = True) -> TaskArtifactUpdateEvent:
    artifact = Artifact(artifact_id="answer", parts=[Part(text=text)])
    return TaskArtifactUpdateEvent(task_id="task", context_id="chat", artifact=artifact, append=append)


async def save(store: RunnelTaskStore, task: Task, version: TaskVersion = TaskVersion.MISSING) -> TaskVersion:
    return await store.save(task, event=task, prev=None, prev_version=version, context=CONTEXT)


@pytest.mark.parametrize("size", [1, 700_000])
async def test_of_several_saves_from_one_version_exactly_one_wins(store: RunnelTaskStore, size: int) -> None:
    version = TaskVersion.MISSING
    for _ in range(2):
        rivals = [task(WORKING, str(number) * size) for number in range(3)]
        outcomes = await asyncio.gather(
            *(save(store, each, version) for each in rivals), return_exceptions=True
        )
        (winner,) = [
            n for n, each in enumerate(outcomes) if not isinstance(each, ConcurrentTaskModificationError)
        ]
        assert outcomes[winner].is_after(version)
        stored, version = await store.get("task", CONTEXT), outcomes[winner]
        assert (stored.task, stored.version) == (rivals[winner], version)


async def test_a_version_that_a_restore_has_undone_conflicts_and_a_new_one_does_not(tmp_path: Path) -> None:
    program, archive, restored = os.environ["RUNNEL"], str(tmp_path / "archive"), tmp_path / "restored"
    async with node(tmp_path / "original") as client:
        kept = await save(RunnelTaskStore(client), task(WORKING, "kept"))
        subprocess.run([program, "backup", "--to", archive, "--servers", ADDRESS], check=True)
        lost = await save(RunnelTaskStore(client), task(WORKING, "lost"), kept)
    place = ["--address", ADDRESS, "--data", str(restored)]
    subprocess.run([program, "restore", "--as-copy", "--from", archive, *place], check=True)
    async with node(restored) as client:
        store = RunnelTaskStore(client)
        new = await save(store, task(WORKING, "new"), (await store.get("task", CONTEXT)).version)
        with pytest.raises(ConcurrentTaskModificationError):
            await save(store, task(WORKING, "after the lost one"), lost)
        assert (await save(store, task(COMPLETED), new)).is_after(new)


async def test_a_subscription_from_a_version_that_a_restore_has_undone_raises(tmp_path: Path) -> None:
    program, archive, restored = os.environ["RUNNEL"], str(tmp_path / "archive"), tmp_path / "restored"
    async with node(tmp_path / "original") as client:
        store = RunnelTaskStore(client)
        kept = await save(store, task(WORKING, "kept"))
        subprocess.run([program, "backup", "--to", archive, "--servers", ADDRESS], check=True)
        lost = await save(store, task(WORKING, "lost"), kept)
        far = await save(store, task(WORKING, "far"), await save(store, task(WORKING, "near"), lost))
        of_lost_task = await save(store, task(WORKING, task_id="later"))
    place = ["--address", ADDRESS, "--data", str(restored)]
    subprocess.run([program, "restore", "--as-copy", "--from", archive, *place], check=True)
    async with node(restored) as client:
        store = RunnelTaskStore(client)

        async def versions(task_id: str, after: TaskVersion) -> list[TaskVersion]:
            events = RunnelTaskEventStream(store).subscribe(task_id, after=after, context=CONTEXT)
            return [each.version async for each in events]

        new = await save(store, task(WORKING, "new"), kept)
        with pytest.raises(runnel.Refused, match="has been restored"):
            await versions("task", lost)
        with pytest.raises(TaskNotFoundError):
            await versions("later", of_lost_task)
        # A task that had no room for its end has a version beyond its last record.
        await store._log("task", CONTEXT).close("any")
        failed = (await store.get("task", CONTEXT)).version
        assert await versions("task", kept) == [new, failed]
        assert await versions("task", failed) == []
        for undone in (lost, far):
            with pytest.raises(runnel.Refused, match="has been restored"):
                await versions("task", undone)


async def test_a_cancel_needs_no_version_but_does_not_change_a_terminal_or_absent_task(
    store: RunnelTaskStore,
) -> None:
    with pytest.raises(ConcurrentTaskModificationError):
        await save(store, task(CANCELED))
    stale = await save(store, task(WORKING))
    latest = await save(store, task(WORKING, "more"), stale)
    cancelled = await save(store, large := task(CANCELED, "x" * 700_000), stale)
    assert (await store.get("task", CONTEXT)).task == large
    for late, version in [(task(COMPLETED), latest), (task(CANCELED), cancelled), (task(WORKING), cancelled)]:
        with pytest.raises(ConcurrentTaskModificationError):
            await save(store, late, version)


async def test_a_cancel_from_an_earlier_round_keeps_the_later_ones(store: RunnelTaskStore) -> None:
    first, second = (TaskManager(store, CONTEXT, "task", "chat", None) for _ in range(2))
    await first.save_task_event(status_event(INPUT_REQUIRED, "first question"))
    await second.save_task_event(token_event("answer", append=False))
    latest = await second.save_task_event(status_event(INPUT_REQUIRED, "second question"))
    await first.save_task_event(cancel := status_event(CANCELED, "cancelled"))
    stored = (await store.get("task", CONTEXT)).task
    assert (stored.status, stored.artifacts) == (cancel.status, latest.artifacts)
    assert [each.parts[0].text for each in stored.history] == ["first question", "second question"]


async def test_a_version_from_before_a_deletion_is_stale(store: RunnelTaskStore) -> None:
    old = await save(store, task(WORKING))
    await store.delete("task", CONTEXT)
    await store.delete("task", CONTEXT)
    assert await store.get("task", CONTEXT) is None
    for _ in range(2):
        with pytest.raises(ConcurrentTaskModificationError):
            await save(store, task(WORKING), old)
        with contextlib.suppress(ConcurrentTaskModificationError):
            assert (await save(store, task(WORKING))).is_after(old)


async def test_events_rebuild_the_task_exactly_and_cost_no_snapshot_each(
    client: runnel.Client, store: RunnelTaskStore
) -> None:
    manager = TaskManager(store, CONTEXT, "task", "chat", None)
    events = [status_event(WORKING, "x" * 1000), token_event("start", append=False)]
    events += [
        status_event(WORKING, "thinking") if n % 50 == 0 else token_event(f" word{n}") for n in range(300)
    ]
    events += [token_event("again", append=False), status_event(COMPLETED)]
    for number, event in enumerate(events):
        if number == 100:
            # The SDK adds a user's message in place, with no event and no save.
            manager.update_with_message(message("a second question"), await manager.get_task())
        expected = await manager.save_task_event(event)
        assert (await store.get("task", CONTEXT)).task == expected

    stream = RunnelTaskEventStream(store)
    pushed = [each async for each in stream.subscribe("task", after=TaskVersion.MISSING, context=CONTEXT)]
    assert [each.event for each in pushed] == events
    resumed = stream.subscribe("task", after=pushed[9].version, context=CONTEXT)
    assert [each.event async for each in resumed] == events[10:]
    stored = [
        len(each.body) async for each in client.replay(store._log("task", CONTEXT).channel, topic="streams")
    ]
    assert sum(stored) < 4 * sum(event.ByteSize() for event in events)


async def test_owners_see_only_their_own_tasks(client: runnel.Client) -> None:
    store = RunnelTaskStore(client, prefix="owners", owner_resolver=lambda context: context.state["owner"])
    ada, bo = ServerCallContext(state={"owner": "ada"}), ServerCallContext(state={"owner": "ada/bo"})
    names = ["a", "b", "bo/c", "é" * 300]
    for name, state in zip(names, [WORKING, COMPLETED, WORKING, WORKING], strict=True):
        each = task(state, task_id=name)
        await store.save(each, event=each, prev_version=TaskVersion.MISSING, context=ada)

    first = await store.list(ListTasksRequest(status=WORKING, page_size=2), ada)
    rest = await store.list(ListTasksRequest(status=WORKING, page_token=first.next_page_token), ada)
    assert sorted(each.id for each in [*first.tasks, *rest.tasks]) == ["a", "bo/c", "é" * 300]
    assert not (await store.list(ListTasksRequest(), bo)).tasks
    assert await store.get("c", bo) is None and await store.get("a", bo) is None
    stream = RunnelTaskEventStream(store).subscribe("a", after=TaskVersion.MISSING, context=bo)
    assert not [each async for each in stream]


class Watcher:
    """What one caller sees of a task. Its `reading` fails if a number is missing or repeated."""

    def __init__(self, responses: AsyncIterator[StreamResponse]) -> None:
        self.task_id, self.count, self.state = "", 0, TaskState.TASK_STATE_UNSPECIFIED
        self.reading = asyncio.create_task(self._read(responses))

    async def reaches(self, count: int) -> None:
        await until(lambda: self.count >= count or self.reading.done())
        assert self.count >= count, self.reading.result()

    async def _read(self, responses: AsyncIterator[StreamResponse]) -> None:
        async for response in responses:
            if response.HasField("task"):
                self.task_id, self.state = response.task.id, response.task.status.state
                self.count = count_of(response.task)
            elif response.HasField("status_update"):
                self.state = response.status_update.status.state
            else:
                self.count += 1
                assert [part.text for part in response.artifact_update.artifact.parts] == [str(self.count)]


def count_of(task: Task) -> int:
    numbers = [int(part.text) for artifact in task.artifacts for part in artifact.parts]
    assert numbers == list(range(1, len(numbers) + 1))
    return len(numbers)


async def test_three_replicas_share_tasks_through_the_deaths_of_a_broker_and_a_replica(
    fresh_runnel_cluster: LocalCluster, spawn: Spawn
) -> None:
    processes = [await spawn("a2a_replica.py") for _ in range(3)]
    urls = [(await process.stdout.readline()).decode().strip() for process in processes]
    async with httpx.AsyncClient(timeout=PATIENCE, trust_env=False) as http:
        factory = ClientFactory(ClientConfig(httpx_client=http))
        a, b, c = [factory.create(agent_card(url)) for url in urls]

        # Replica A runs a task, B streams it through a failover, and C cancels it.
        asker = Watcher(a.send_message(SendMessageRequest(message=message(str(ENDLESS)))))
        await asker.reaches(5)
        watcher = Watcher(b.subscribe(SubscribeToTaskRequest(id=asker.task_id)))
        await watcher.reaches(10)
        await kill_leader(fresh_runnel_cluster, "a2a/")
        await watcher.reaches(count_of(await c.get_task(GetTaskRequest(id=asker.task_id))) + 10)
        assert (await c.cancel_task(CancelTaskRequest(id=asker.task_id))).status.state == CANCELED
        await asyncio.gather(asker.reading, watcher.reading)
        assert (asker.state, watcher.state) == (CANCELED, CANCELED)
        assert await asyncio.wait_for(processes[0].stdout.readline(), PATIENCE) == b"cancelled\n"

        # Replica A dies during a task. All that its caller saw is kept, and C can end the task.
        asker = Watcher(a.send_message(SendMessageRequest(message=message(str(ENDLESS)))))
        await asker.reaches(5)
        watcher = Watcher(b.subscribe(SubscribeToTaskRequest(id=asker.task_id)))
        await watcher.reaches(10)
        processes[0].kill()
        await asyncio.wait([asker.reading])
        assert not isinstance(asker.reading.exception(), AssertionError)
        await watcher.reaches(asker.count)
        orphan = await c.get_task(GetTaskRequest(id=asker.task_id))
        assert orphan.status.state == WORKING and count_of(orphan) >= asker.count
        await c.cancel_task(CancelTaskRequest(id=orphan.id))
        await watcher.reading
        assert watcher.state == CANCELED

        finished = Watcher(c.send_message(SendMessageRequest(message=message("3"))))
        await finished.reading
        assert count_of(await b.get_task(GetTaskRequest(id=finished.task_id))) == 3
        with pytest.raises(UnsupportedOperationError):
            await b.list_tasks(ListTasksRequest())
        async with runnel.Client(fresh_runnel_cluster.servers, timeout=PATIENCE) as client:
            listed = await RunnelTaskStore(client).list(ListTasksRequest(), CONTEXT)
        assert sorted(each.status.state for each in listed.tasks) == sorted([CANCELED, CANCELED, COMPLETED])


async def test_a_topic_that_would_expire_tasks_is_refused(client: runnel.Client) -> None:
    topic = uuid.uuid4().hex
    await client.admin.create_topic(topic, groups=[], history=math.inf)
    store = RunnelTaskStore(client, topic=topic)
    with pytest.raises(runnel.Refused, match="set its idle to never"):
        await store.save(task(WORKING), prev_version=TaskVersion.MISSING, context=CONTEXT)


async def test_no_nesting_makes_a_task_or_its_owner_s_list_unreadable(store: RunnelTaskStore) -> None:
    saved = 0
    # Protobuf's readers stop at 100 levels. An object takes three of them, and an array two.
    for arrays in range(4):
        deep = task(WORKING, task_id=str(arrays))
        value = deep.artifacts[0].parts.add().data
        for _ in range(31):
            value = value.struct_value.fields["inner"]
        for _ in range(arrays):
            value = value.list_value.values.add()
        value.bool_value = True
        with contextlib.suppress(runnel.Refused, DecodeError):
            await save(store, deep)
            saved += 1
    assert 0 < len((await store.list(ListTasksRequest(), CONTEXT)).tasks) == saved < 4


@pytest.mark.parametrize("state", [WORKING, CANCELED])
async def test_no_nesting_outside_its_event_makes_a_task_unreadable(
    state: TaskState, store: RunnelTaskStore
) -> None:
    saved = 0
    for objects, arrays in itertools.product((31, 32), range(4)):
        deep = task(WORKING, task_id=f"{objects} {arrays}")
        version = await save(store, deep)
        # The SDK puts a reply into the history, and saves that with an event which does not hold it.
        deep.status.state, value = state, deep.history.add().parts.add().data
        for _ in range(objects):
            value = value.struct_value.fields["inner"]
        for _ in range(arrays):
            value = value.list_value.values.add()
        value.bool_value = True
        with contextlib.suppress(runnel.Refused, DecodeError):
            await store.save(deep, event=status_event(state), prev_version=version, context=CONTEXT)
            saved += 1
        assert await store.get(deep.id, CONTEXT) is not None
    listed = await store.list(ListTasksRequest(), CONTEXT)
    assert len(ListTasksResponse.FromString(listed.SerializeToString()).tasks) == 8
    assert 0 < saved < 8


async def test_a_task_that_has_lost_all_its_records_does_not_pass_for_absent(client: runnel.Client) -> None:
    topic = uuid.uuid4().hex
    await client.admin.create_topic(topic, groups=[], idle=math.inf, history=math.inf)
    store = RunnelTaskStore(client, topic=topic)
    await save(store, task(WORKING))
    await client.admin.set_topic(topic, history=0.001)
    while (await client.read(store._log("task", CONTEXT).channel, topic=topic)).messages:
        await asyncio.sleep(0.1)
    with pytest.raises(runnel.Refused, match="has lost its start"):
        await store.get("task", CONTEXT)


@pytest.mark.parametrize("has_version", [False, True])
async def test_a_subscriber_is_told_of_events_that_have_been_lost(
    has_version: bool, client: runnel.Client
) -> None:
    topic, event = uuid.uuid4().hex, TaskStatusUpdateEvent(task_id="task")
    await client.admin.create_topic(topic, groups=[], idle=math.inf, history=math.inf)
    store, versions = RunnelTaskStore(client, topic=topic), [TaskVersion.MISSING]

    async def add(state: TaskState) -> None:
        versions.append(
            await store.save(task(state), event=event, prev_version=versions[-1], context=CONTEXT)
        )

    await add(WORKING)
    await add(WORKING)
    await client.admin.set_topic(topic, history=0.001)
    while (await client.read(store._log("task", CONTEXT).channel, topic=topic)).messages:
        await asyncio.sleep(0.1)
    await client.admin.set_topic(topic, history=math.inf)
    await add(COMPLETED)
    stream = RunnelTaskEventStream(store)
    with pytest.raises(runnel.Refused, match="has lost its start"):
        await anext(stream.subscribe("task", after=versions[has_version], context=CONTEXT), None)
    rest = [each.version async for each in stream.subscribe("task", after=versions[2], context=CONTEXT)]
    assert rest == versions[3:]


class AskingAgent(CountingAgent):
    """Asks for input in its first round. It completes the task in its second, once it is allowed to."""

    def __init__(self) -> None:
        self.may_complete = asyncio.Event()

    async def execute(self, context: RequestContext, event_queue: EventQueue) -> None:
        updater = TaskUpdater(event_queue, context.task_id, context.context_id)
        if context.current_task is None:
            await event_queue.enqueue_event(new_task_from_user_message(context.message))
            await updater.requires_input()
        else:
            await updater.start_work()
            await self.may_complete.wait()
            await updater.complete()


async def test_subscribers_at_a_replica_that_ran_an_earlier_round_see_the_next(
    store: RunnelTaskStore,
) -> None:
    agent, card, stream = AskingAgent(), agent_card("http://127.0.0.1/"), RunnelTaskEventStream(store)
    first, second = (RunnelRequestHandler(agent, store, card, event_stream=stream) for _ in range(2))
    async with contextlib.aclosing(first), contextlib.aclosing(second):
        asked = await first.on_message_send(SendMessageRequest(message=message("begin")), CONTEXT)
        early, late = (
            first.on_subscribe_to_task(SubscribeToTaskRequest(id=asked.id), CONTEXT) for _ in range(2)
        )
        assert (await anext(early)).status.state == INPUT_REQUIRED
        follow_up = SendMessageRequest(message=message("go on"), configuration={"return_immediately": True})
        follow_up.message.task_id = asked.id
        await second.on_message_send(follow_up, CONTEXT)
        assert (await anext(late)).status.state == WORKING
        agent.may_complete.set()
        assert [event.status.state async for event in early] == [WORKING, COMPLETED]
        assert [event.status.state async for event in late] == [COMPLETED]


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("size", [1, 700_000])
async def test_a_save_outlasts_an_outage_and_is_stored_once(
    size: int, is_stored: bool, client: runnel.Client, store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    append, errors = client.append, []

    async def fail(channel: str, parts: list[Any], **options: Any) -> runnel.Appended:
        if not errors or "more" in parts[0][1]:
            return await append(channel, parts, **options)
        if is_stored and isinstance(errors[0], runnel.Unknown):
            await append(channel, parts, **options)
        raise errors.pop(0)

    monkeypatch.setattr(client, "append", fail)
    monkeypatch.setattr("runnel.adapters.a2a.OUTAGE_PAUSE", 0, raising=False)
    tasks = [task(WORKING, "a" * size), task(WORKING, "b" * size), task(COMPLETED, "c" * size)]
    versions = [TaskVersion.MISSING]
    for each in tasks:
        errors[:] = [runnel.Unknown(runnel.Code.DEADLINE), runnel.Refused(runnel.Code.UNAVAILABLE)]
        versions.append(await save(store, each, versions[-1]))
    pushed = RunnelTaskEventStream(store).subscribe("task", after=TaskVersion.MISSING, context=CONTEXT)
    assert [(each.event, each.version) async for each in pushed] == list(
        zip(tasks, versions[1:], strict=True)
    )


@pytest.mark.parametrize("is_stored", [False, True])
async def test_a_save_that_ended_as_unknown_tells_its_record_from_a_rival_s(
    is_stored: bool, client: runnel.Client, store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    append, version = client.append, await save(store, task(WORKING))

    async def fail(*arguments: Any, **options: Any) -> None:
        monkeypatch.setattr(client, "append", append)
        if is_stored:
            await append(*arguments, **options)
        await save(store, task(WORKING, "rival"), (await store.get("task", CONTEXT)).version)
        raise runnel.Unknown(runnel.Code.DEADLINE)

    monkeypatch.setattr(client, "append", fail)
    with contextlib.nullcontext() if is_stored else pytest.raises(ConcurrentTaskModificationError):
        version = await save(store, task(WORKING, "own"), version)
    stored = await store.get("task", CONTEXT)
    assert stored.task == task(WORKING, "rival") and stored.version.is_after(version)


@pytest.mark.parametrize("is_whole_task", [False, True])
async def test_a_cancel_keeps_what_is_saved_just_before_each_of_its_appends(
    is_whole_task: bool, client: runnel.Client, store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    agent, append = TaskManager(store, CONTEXT, "task", "chat", None), client.append
    await agent.save_task_event(status_event(WORKING, "thinking"))
    await agent.save_task_event(token_event("start", append=False))
    read, cancelled = await store.get("task", CONTEXT), (await store.get("task", CONTEXT)).task
    cancelled.status.state = CANCELED
    status = TaskStatusUpdateEvent(task_id="task", context_id="chat", status=cancelled.status)

    async def lose_race(*arguments: Any, **options: Any) -> runnel.Appended:
        if options["close"]:
            await agent.save_task_event(token_event("more"))
        return await append(*arguments, **options)

    monkeypatch.setattr(client, "append", lose_race)
    event = cancelled if is_whole_task else status
    await store.save(cancelled, event=event, prev=read.task, prev_version=read.version, context=CONTEXT)
    expected = await agent.get_task()
    expected.status.state = CANCELED
    assert (await store.get("task", CONTEXT)).task == expected != cancelled
    pushed = RunnelTaskEventStream(store).subscribe("task", after=read.version, context=CONTEXT)
    assert [each.event async for each in pushed][-1] == status


class PausingAgent(CountingAgent):
    """Starts work, and gives one more event once it is allowed to."""

    def __init__(self, event: TaskStatusUpdateEvent | TaskArtifactUpdateEvent) -> None:
        self.event, self.may_go_on = event, asyncio.Event()

    async def execute(self, context: RequestContext, event_queue: EventQueue) -> None:
        await event_queue.enqueue_event(new_task_from_user_message(context.message))
        await self.may_go_on.wait()
        self.event.task_id, self.event.context_id = context.task_id, context.context_id
        await event_queue.enqueue_event(self.event)


@pytest.mark.parametrize("state", [COMPLETED, CANCELED])
async def test_a_running_task_that_has_gone_does_not_come_back_in_part(
    state: TaskState, store: RunnelTaskStore
) -> None:
    agent, card = PausingAgent(status_event(state)), agent_card("http://127.0.0.1/")
    handler = RunnelRequestHandler(agent, store, card, event_stream=RunnelTaskEventStream(store))
    answer = handler.on_message_send_stream(SendMessageRequest(message=message("begin")), CONTEXT)
    async with contextlib.aclosing(handler), contextlib.aclosing(answer):
        task_id = (await anext(answer)).id
        await store.delete(task_id, CONTEXT)
        agent.may_go_on.set()
        with pytest.raises(TaskNotFoundError):
            [each async for each in answer]
    assert await store.get(task_id, CONTEXT) is None


@pytest.mark.parametrize("code", [runnel.Code.TOKEN_EXPIRED, runnel.Code.UNAUTHENTICATED])
async def test_a_save_waits_for_a_late_token(
    code: runnel.Code, client: runnel.Client, store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    append, version = client.append, await save(store, task(WORKING))

    async def refuse_once(*_: Any, **__: Any) -> None:
        monkeypatch.setattr(client, "append", append)
        raise runnel.Refused(code)

    monkeypatch.setattr(client, "append", refuse_once)
    await save(store, task(COMPLETED), version)
    assert (await store.get("task", CONTEXT)).task == task(COMPLETED)


@pytest.mark.parametrize("state", [FAILED, CANCELED])
async def test_a_task_without_room_for_its_end_fails_and_its_subscribers_are_told(
    state: TaskState, client: runnel.Client
) -> None:
    topic, large = uuid.uuid4().hex, "x" * 20_000
    await client.admin.create_topic(
        topic, groups=[], idle=math.inf, history=math.inf, max_unread_bytes=10_000
    )
    store = RunnelTaskStore(client, topic=topic)
    stale = await save(store, task(WORKING))
    version = await save(store, task(WORKING, large), stale)
    for refused, prev_version in [(COMPLETED, version), (FAILED, stale)]:
        with pytest.raises((runnel.Refused, ConcurrentTaskModificationError)):
            await save(store, task(refused), prev_version)
    assert (await store.get("task", CONTEXT)).task == task(WORKING, large)
    with pytest.raises(runnel.Refused, match="LIMIT_REACHED"):
        await save(store, task(state), version)
    stored = await store.get("task", CONTEXT)
    assert stored.task == task(FAILED, large) and stored.version.is_after(version)
    stream = RunnelTaskEventStream(store)
    for after, states in [(stale, [WORKING, FAILED]), (version, [FAILED]), (stored.version, [])]:
        pushed = stream.subscribe("task", after=after, context=CONTEXT)
        assert [each.event.status.state async for each in pushed] == states


async def test_a_task_that_completes_during_a_load_does_not_pass_for_failed(
    client: runnel.Client, store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    inspect, version = client.inspect, await save(store, task(WORKING))

    async def complete_first(*arguments: Any, **options: Any) -> runnel.ChannelInfo:
        await save(store, task(COMPLETED), version)
        return await inspect(*arguments, **options)

    monkeypatch.setattr(client, "inspect", complete_first)
    assert (await store.get("task", CONTEXT)).task == task(COMPLETED)


@pytest.mark.parametrize("streams", [False, True])
async def test_an_outage_at_the_start_of_a_round_does_not_fail_the_task(
    store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch, streams: bool
) -> None:
    agent, last, failures = AskingAgent(), RecordLog.last, [runnel.Code.UNAVAILABLE, runnel.Code.DEADLINE]
    agent.may_complete.set()

    async def fail_for_the_agent(log: RecordLog) -> Any:
        if failures and asyncio.current_task().get_name().startswith("producer"):
            raise runnel.Refused(failures.pop())
        return await last(log)

    async def fail(log: RecordLog) -> Any:
        raise runnel.Refused(runnel.Code.UNAVAILABLE)

    async def send(request: SendMessageRequest) -> object:
        if streams:
            return [event async for event in handler.on_message_send_stream(request, ServerCallContext())]
        return await handler.on_message_send(request, ServerCallContext())

    card, stream = agent_card("http://127.0.0.1/"), RunnelTaskEventStream(store)
    async with contextlib.aclosing(RunnelRequestHandler(agent, store, card, event_stream=stream)) as handler:
        asked = await handler.on_message_send(
            SendMessageRequest(message=message("begin")), ServerCallContext()
        )
        follow_up = SendMessageRequest(message=message("go on"))
        follow_up.message.task_id = asked.id
        # A request that has not been accepted yet gets the error, and so does any other reader.
        monkeypatch.setattr(RecordLog, "last", fail)
        for call in (send(follow_up), store.get(asked.id, ServerCallContext())):
            with pytest.raises(runnel.Refused, match="UNAVAILABLE"):
                await asyncio.wait_for(call, 30)
        monkeypatch.setattr(RecordLog, "last", fail_for_the_agent)
        await send(follow_up)
    assert not failures
    assert (await store.get(asked.id, CONTEXT)).task.status.state == COMPLETED


async def test_a_save_waits_out_a_quota_and_a_full_topic_fails_the_task(
    client: runnel.Client, store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    append, version = client.append, await save(store, task(WORKING))
    codes = [runnel.Code.QUOTA_EXCEEDED, None, runnel.Code.TOPIC_FULL, None]

    async def refuse(*arguments: Any, **options: Any) -> runnel.Appended:
        if code := codes.pop(0):
            raise runnel.Refused(code)
        return await append(*arguments, **options)

    monkeypatch.setattr(client, "append", refuse)
    version = await save(store, task(WORKING, "more"), version)
    with pytest.raises(runnel.Refused, match="TOPIC_FULL"):
        await save(store, task(FAILED), version)
    assert (await store.get("task", CONTEXT)).task == task(FAILED, "more")


async def test_a_follow_up_does_not_bring_a_deleted_task_back(store: RunnelTaskStore) -> None:
    agent, card = AskingAgent(), agent_card("http://127.0.0.1/")
    agent.may_complete.set()
    handler = RunnelRequestHandler(agent, store, card, event_stream=RunnelTaskEventStream(store))
    follow_up, context = SendMessageRequest(message=message("more")), ServerCallContext()
    follow_up.message.task_id, follow_up.message.context_id = "task", "chat"
    await save(store, task(INPUT_REQUIRED))
    async with contextlib.aclosing(handler):
        await handler.on_message_send(follow_up, context)
    await store.delete("task", context)
    # The follow-up's round saves this if it finds its task gone.
    with pytest.raises(TaskNotFoundError):
        await store.save(
            task(WORKING), event=task(WORKING), prev_version=TaskVersion.MISSING, context=context
        )


@pytest.mark.parametrize("is_stored", [False, True])
async def test_an_agent_s_cancellation_waits_through_an_outage(
    is_stored: bool, client: runnel.Client, store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail_once(*arguments: Any, **options: Any) -> None:
        monkeypatch.undo()
        if is_stored:
            await client.append(*arguments, **options)
        raise runnel.Unknown(runnel.Code.DEADLINE)

    agent, card = PausingAgent(status_event(COMPLETED)), agent_card("http://127.0.0.1/")
    handler = RunnelRequestHandler(agent, store, card, event_stream=RunnelTaskEventStream(store))
    answer = handler.on_message_send_stream(SendMessageRequest(message=message("begin")), ServerCallContext())
    async with contextlib.aclosing(handler), contextlib.aclosing(answer):
        request = CancelTaskRequest(id=(await anext(answer)).id)
        monkeypatch.setattr(client, "append", fail_once)
        assert (await handler.on_cancel_task(request, ServerCallContext())).status.state == CANCELED


async def test_callers_without_a_name_list_no_tasks_unless_they_are_meant_to_be_one_owner(
    client: runnel.Client,
) -> None:
    class Ada(User):
        is_authenticated, user_name = True, "ada"

    async def listed(context: ServerCallContext, **options: Any) -> list[str]:
        store = RunnelTaskStore(client, prefix="nameless", **options)
        events = RunnelTaskEventStream(store)
        handler = RunnelRequestHandler(CountingAgent(), store, agent_card(""), event_stream=events)
        return [each.id for each in (await handler.on_list_tasks(ListTasksRequest(), context)).tasks]

    await save(RunnelTaskStore(client, prefix="nameless"), task(WORKING))
    with pytest.raises(UnsupportedOperationError):
        await listed(CONTEXT)
    assert await listed(ServerCallContext(user=Ada())) == []
    assert await listed(CONTEXT, owner_resolver=lambda _: "") == ["task"]


async def test_a_cancel_is_answered_with_all_that_was_saved_before_it(
    store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def overtake(*arguments: Any, **options: Any) -> TaskVersion:
        monkeypatch.undo()
        await save(store, task(WORKING, "more"), version)
        return await store.save(*arguments, **options)

    version, events = await save(store, task(WORKING)), RunnelTaskEventStream(store)
    handler = RunnelRequestHandler(CountingAgent(), store, agent_card(""), event_stream=events)
    monkeypatch.setattr(store, "save", overtake)
    answer = await handler.on_cancel_task(CancelTaskRequest(id="task"), ServerCallContext())
    assert (answer.status.state, answer.artifacts[0].parts[0].text) == (CANCELED, "more")


async def test_a_new_task_waits_for_longer_than_its_client_would(
    store: RunnelTaskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def give_up(*_: Any, **__: Any) -> None:
        monkeypatch.undo()
        raise runnel.Refused(runnel.Code.QUOTA_EXCEEDED)

    monkeypatch.setattr(RecordLog, "append", give_up)
    events = RunnelTaskEventStream(store)
    handler = RunnelRequestHandler(CountingAgent(), store, agent_card(""), event_stream=events)
    async with contextlib.aclosing(handler):
        answer = await handler.on_message_send(SendMessageRequest(message=message("1")), ServerCallContext())
    assert answer.status.state == COMPLETED


async def test_a_stale_cancel_repeats_no_status_message(store: RunnelTaskStore) -> None:
    def saying(state: TaskState, message: Message, *history: Message) -> Task:
        return Task(id="task", status=TaskStatus(state=state, message=message), history=history)

    first, second = message("1"), message("2")
    stale = await save(store, prev := saying(WORKING, first))
    await save(store, saying(WORKING, second, first), stale)
    cancelled = saying(CANCELED, first)
    event = TaskStatusUpdateEvent(task_id="task", status=cancelled.status)
    await store.save(cancelled, event=event, prev=prev, prev_version=stale, context=CONTEXT)
    stored = (await store.get("task", CONTEXT)).task
    assert stored == saying(CANCELED, second, first)


@pytest.mark.parametrize("streams", [False, True])
async def test_a_message_that_a_quota_keeps_out_is_answered_by_the_deadline(
    streams: bool, client: runnel.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def refuse(*_: Any, **__: Any) -> None:
        raise runnel.Refused(runnel.Code.QUOTA_EXCEEDED)

    store, context = RunnelTaskStore(client, prefix=uuid.uuid4().hex), ServerCallContext()
    assert store._timeout == PATIENCE
    store._timeout = 0.1
    events, request = RunnelTaskEventStream(store), SendMessageRequest(message=message("1"))
    handler = RunnelRequestHandler(CountingAgent(), store, agent_card(""), event_stream=events)
    async with contextlib.aclosing(handler), asyncio.timeout(PATIENCE):
        with monkeypatch.context() as patch, pytest.raises(runnel.Unknown, match="DEADLINE"):
            patch.setattr(RecordLog, "append", refuse)
            if streams:
                await anext(handler.on_message_send_stream(request, context))
            else:
                await handler.on_message_send(request, context)
        # The round has gone on, and ends once the quota allows it.
        while [it.status.state for it in (await store.list(ListTasksRequest(), context)).tasks] != [
            COMPLETED
        ]:
            await asyncio.sleep(0.02)
