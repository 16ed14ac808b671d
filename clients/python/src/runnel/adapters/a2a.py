"""The backends that let `a2a-sdk` run on several replicas: a versioned task store, and its event stream.

Each task is one channel, with one record for each save. The record's position is the task's version, and a
save is an append that requires that position. The record holds the event that caused the save, so subscribers
on other replicas are pushed exactly the events that were stored. A terminal state closes the channel.
A channel that is closed without one had no room for it, and its task has failed.

Most records hold only their event. A record also holds a snapshot of the task when its event does not explain
the change, or when the events since the last snapshot outweigh it.
"""

from __future__ import annotations

import asyncio
import struct
from collections import OrderedDict, deque
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from dataclasses import dataclass
from typing import Any, Literal

from a2a.server.cluster import (
    ConcurrentTaskModificationError,
    StoredTask,
    TaskEventStream,
    TaskVersion,
    VersionedEvent,
    VersionedTaskStore,
)
from a2a.server.context import ServerCallContext
from a2a.server.events.event_queue import Event
from a2a.server.owner_resolver import OwnerResolver, resolve_user_scope
from a2a.server.request_handlers import DefaultRequestHandler
from a2a.server.tasks import InMemoryTaskStore
from a2a.types.a2a_pb2 import (
    CancelTaskRequest,
    ListTasksRequest,
    ListTasksResponse,
    Message,
    SendMessageRequest,
    StreamResponse,
    SubscribeToTaskRequest,
    Task,
    TaskArtifactUpdateEvent,
    TaskState,
    TaskStatus,
    TaskStatusUpdateEvent,
)
from a2a.utils.constants import INTERRUPTED_TASK_STATES, TERMINAL_TASK_STATES
from a2a.utils.errors import TaskNotFoundError, UnsupportedOperationError
from a2a.utils.proto_utils import to_stream_response
from google.protobuf.message import DecodeError

from .._client import Client
from .._errors import ConditionFailed, Refused, Unknown
from .._limits import Duration
from .._transient import is_transient
from .._values import Position, generation_of, in_generation
from ..wire.codes import Code
from ._a2a_callers import awaiting_round, note_saved, reporting_delay
from ._records import Record, RecordLog, digest, list_channels, pause_after_race, read_each

__all__ = ["RunnelRequestHandler", "RunnelTaskEventStream", "RunnelTaskStore"]

# How many running tasks a store remembers. Saving one that it has forgotten costs a snapshot.
MAX_REMEMBERED_TASKS = 10_000
# A round's load or save that has a transient failure is repeated, after a pause of so many seconds.
OUTAGE_PAUSE = 0.5
# In the `state` of a call that sends a message or cancels: the `id` of the asyncio task that serves the call.
_SERVING_TASK = "runnel.serving_task"
# Also there: the id of the task that the message names, if it is a follow-up.
_NAMED_TASK = "runnel.named_task"
# A record starts with the `seq` of the latest snapshot, or 0 if it holds one itself, and its event's size.
# The event and the snapshot follow.
_RECORD_HEADER = struct.Struct(">QI")


@dataclass(frozen=True)
class _Saved:
    """A task as this store last saved it, which the next event is checked against.

    The `prev` that the SDK passes to `save` will not do, because the SDK sometimes changes it in place.
    """

    position: Position
    task: Task
    snapshot_seq: int
    # How many more bytes of events may follow before the next snapshot.
    allowance: int


class RunnelTaskStore(VersionedTaskStore):
    """Keeps tasks in Runnel. Give it to `RunnelRequestHandler`, together with a `RunnelTaskEventStream`.

    Args:
        prefix: The start of the channels' names. Stores with different prefixes do not see each other.
        topic: A topic without groups, whose `history` is never, and whose `idle` is never or at least
            `expires`. A save is refused if the topic would expire it sooner.
        expires: A task is deleted after so many seconds without a save or a new subscriber. By default it
            is kept.
        owner_resolver: Says whose tasks a request may see, as for the SDK's own stores. With the default,
            a caller who is not authenticated needs a task's id, and can list none.
    """

    def __init__(
        self,
        client: Client,
        *,
        prefix: str = "a2a",
        topic: str = "streams",
        expires: Duration | None = None,
        owner_resolver: OwnerResolver = resolve_user_scope,
    ) -> None:
        self._client, self._prefix, self._topic, self._expires = client, prefix, topic, expires
        self._owner_resolver, self._timeout = owner_resolver, client._engine.settings.timeout
        self._saved: OrderedDict[str, _Saved] = OrderedDict()
        # The channels of the latest tasks that had a version when a save of them ended in a conflict.
        self._conflicted: deque[str] = deque(maxlen=MAX_REMEMBERED_TASKS)

    async def save(
        self,
        task: Task,
        *,
        event: Event | None = None,
        prev: Task | None = None,
        prev_version: TaskVersion,
        context: ServerCallContext,
    ) -> TaskVersion:
        """Stores the task and its event in one step. A task in a terminal state never changes again."""
        log, expected = self._log(task.id, context), _position_of(prev_version)
        if prev_version.is_missing and (
            context.state.get(_NAMED_TASK) == task.id or (event is None and log.channel in self._conflicted)
        ):
            # The SDK has found its task gone, and would go on with an empty one that passes for the whole.
            raise TaskNotFoundError(f"the task {task.id} has expired or been deleted")
        try:
            if task.status.state == TaskState.TASK_STATE_CANCELED:
                cancel = _cancel_patiently if _is_for_round(context) else _cancel
                self._saved.pop(log.channel, None)
                return _version_of(await cancel(log, expected, _copy(task), event, prev))
            with reporting_delay(context, self._timeout):
                version = await self._save(log, expected, task, event, _is_for_round(context))
            note_saved(context)
            return version
        except ConcurrentTaskModificationError:
            if not prev_version.is_missing:
                self._conflicted.append(log.channel)
            raise
        except Refused as error:
            if error.code in (Code.LIMIT_REACHED, Code.TOPIC_FULL) and not is_transient(error):
                await _fail_without_record(log, expected, task.status.state)
            raise

    async def _save(
        self, log: RecordLog, expected: Position, task: Task, event: Event | None, is_running: bool
    ) -> TaskVersion:
        task, saved = _copy(task), self._saved.pop(log.channel, None)
        is_terminal = task.status.state in TERMINAL_TASK_STATES
        record = _encode(event, snapshot_seq=saved.snapshot_seq) if saved else b""
        if (
            saved is None
            or saved.position != expected
            or not _can_do_without_snapshot(saved, record, event, task)
        ):
            saved, record = None, _encode(event, snapshot=task)
        position = await _append_after(
            log, expected, record, task.id, close=is_terminal, is_running=is_running
        )

        if not is_terminal:
            if saved is None:
                self._saved[log.channel] = _Saved(position, task, position.seq, len(record))
            else:
                self._saved[log.channel] = _Saved(
                    position, task, saved.snapshot_seq, saved.allowance - len(record)
                )
            if len(self._saved) > MAX_REMEMBERED_TASKS:
                self._saved.popitem(last=False)
        return _version_of(position)

    async def get(self, task_id: str, context: ServerCallContext) -> StoredTask | None:
        """Waits through an outage if a round asks, since the SDK would take an error for the agent's."""
        if not _is_for_round(context):
            return await _load(self._log(task_id, context))
        with reporting_delay(context, self._timeout):
            while True:
                try:
                    return await _load(self._log(task_id, context))
                except (Refused, Unknown) as error:
                    if not is_transient(error):
                        raise
                await asyncio.sleep(OUTAGE_PAUSE)

    async def list(self, params: ListTasksRequest, context: ServerCallContext) -> ListTasksResponse:
        """Reads all of the owner's tasks, and lets the SDK's own store filter, sort and page them."""
        channels = await list_channels(self._client, self._topic, self._owner_prefix(context))
        logs = [RecordLog(self._client, self._topic, channel.name) for channel in channels]
        memory = InMemoryTaskStore(self._owner_resolver, use_copying=False)
        for stored in await read_each(_load, logs):
            if stored is not None:
                await memory.save(stored.task, context)
        return await memory.list(params, context)

    async def delete(self, task_id: str, context: ServerCallContext) -> None:
        log = self._log(task_id, context)
        self._saved.pop(log.channel, None)
        await log.delete()

    def _owner_prefix(self, context: ServerCallContext) -> str:
        return f"{self._prefix}/{digest(self._owner_resolver(context))}/"

    def _log(self, task_id: str, context: ServerCallContext) -> RecordLog:
        # The SDK's ids are UUIDs, which an operator can search for. A request may name a task by any text.
        is_plain = task_id.isascii() and task_id.isprintable() and len(task_id) <= 100
        name = self._owner_prefix(context) + (task_id if is_plain else f"§{digest(task_id)}")
        return RecordLog(self._client, self._topic, name, self._expires)


class RunnelTaskEventStream(TaskEventStream):
    """Pushes the events that a `RunnelTaskStore` has saved, on any replica, to subscribers on this one."""

    def __init__(self, store: RunnelTaskStore) -> None:
        self._store = store

    async def publish(
        self, task_id: str, event: VersionedEvent, context: ServerCallContext | None = None
    ) -> None:
        """Does nothing, because `save` has stored the event together with the task."""

    async def subscribe(
        self, task_id: str, *, after: TaskVersion, context: ServerCallContext | None = None
    ) -> AsyncGenerator[VersionedEvent, None]:
        """Yields each event after a version, and ends when the task is terminal.

        It raises `Refused` if a restore has undone the version, and `TaskNotFoundError` if its task is gone.
        """
        log = self._store._log(task_id, context or ServerCallContext())
        position = None if after.is_missing else _position_of(after)
        try:
            async for record in log.tail(position):
                position, event = record.position, _decode(record)[1]
                # The SDK saves a follow-up as a whole task that still waits for input. That event would end
                # a subscription just as the round that it has waited for begins.
                is_follow_up = isinstance(event, Task) and event.status.state in INTERRUPTED_TASK_STATES
                if event is not None and (after.is_missing or not is_follow_up):
                    yield VersionedEvent(event, _version_of(record.position))
        except Refused as error:
            if error.code == Code.NO_SUCH_CHANNEL:
                # Nothing tells a deletion from a restore of a backup that is older than the task.
                raise TaskNotFoundError(f"the task {task_id} is no longer stored") from None
            raise
        # A failure that had no room for a record has the version after the last one.
        if position and (stored := await _load(log)) and _position_of(stored.version) == position.next():
            task = stored.task
            event = TaskStatusUpdateEvent(task_id=task.id, context_id=task.context_id, status=task.status)
            yield VersionedEvent(event, stored.version)

    async def destroy(self, task_id: str, context: ServerCallContext | None = None) -> None:
        """Does nothing, because the events are also the stored task."""


class RunnelRequestHandler(DefaultRequestHandler):
    """Takes the arguments of `DefaultRequestHandler`, and serves every subscriber from its `event_stream`.

    The SDK's handler serves a subscriber from memory if it has ever run the task, and so misses the rounds
    that other replicas run.
    """

    def __init__(self, *arguments: Any, event_stream: TaskEventStream, **options: Any) -> None:
        options["event_stream"] = event_stream
        super().__init__(*arguments, **options)
        # This handler is never sent a message, so it has no task in memory.
        self._subscription_handler = DefaultRequestHandler(*arguments, **options)

    async def on_message_send(self, params: SendMessageRequest, context: ServerCallContext) -> Message | Task:
        _note_message(params, context)
        with awaiting_round(context):
            answer: Message | Task = await super().on_message_send(params, context)
        return answer

    async def on_message_send_stream(
        self, params: SendMessageRequest, context: ServerCallContext
    ) -> AsyncGenerator[Event, None]:
        _note_message(params, context)
        async with aclosing(super().on_message_send_stream(params, context)) as events:
            with awaiting_round(context):
                first = await anext(events, None)
            if first is not None:
                yield first
            async for event in events:
                yield event

    async def on_list_tasks(self, params: ListTasksRequest, context: ServerCallContext) -> ListTasksResponse:
        """The SDK makes all callers without a name one owner, who would see each other's tasks."""
        store = self._versioned_store
        has_default_owners = (
            isinstance(store, RunnelTaskStore) and store._owner_resolver is resolve_user_scope
        )
        if has_default_owners and not resolve_user_scope(context):
            raise UnsupportedOperationError("only an authenticated caller can list tasks")
        page: ListTasksResponse = await super().on_list_tasks(params, context)
        return page

    async def on_cancel_task(self, params: CancelTaskRequest, context: ServerCallContext) -> Task | None:
        context.state[_SERVING_TASK] = id(asyncio.current_task())
        task: Task | None = await super().on_cancel_task(params, context)
        # The SDK answers with the task as it had read it, without what another replica has saved since.
        with suppress(Refused, Unknown):
            stored = await self._versioned_store.get(params.id, context)
            if task and stored and stored.task.status.state == task.status.state:
                return stored.task
        return task

    async def on_subscribe_to_task(
        self, params: SubscribeToTaskRequest, context: ServerCallContext
    ) -> AsyncGenerator[Event, None]:
        async with aclosing(self._subscription_handler.on_subscribe_to_task(params, context)) as events:
            async for event in events:
                yield event


def _note_message(params: SendMessageRequest, context: ServerCallContext) -> None:
    context.state[_SERVING_TASK] = id(asyncio.current_task())
    context.state[_NAMED_TASK] = params.message.task_id


def _is_for_round(context: ServerCallContext) -> bool:
    """A round runs in the background, with the context of the call that sent its message, or cancels it."""
    own_id = id(asyncio.current_task())
    return bool(context.state.get(_SERVING_TASK, own_id) != own_id)


async def _append_after(
    log: RecordLog, expected: Position, record: bytes, task_id: str, close: bool, is_running: bool
) -> Position:
    """Appends the record if the channel's last record is at `expected`.

    It waits through an outage. After an error the SDK would stop the agent and try just once to save
    `FAILED`, and then nothing would ever end the task.
    """
    end, may_be_stored = expected, False
    while True:
        try:
            with suppress(ConditionFailed):
                return await log.append(record, end, close=close)
            last, end = await log.last()
            if await log.has_undone(expected, end):
                raise ConcurrentTaskModificationError(task_id)
            if may_be_stored and last is not None and last.position != expected:
                following = await _record_following(log, expected)
                if following is not None and following.data == record:
                    return following.position
            # If only the parts of an unfinished record are in the way, the version has not changed.
            if (last.position if last else Position()) != expected or await log.is_closed():
                raise ConcurrentTaskModificationError(task_id)
            await pause_after_race()
        except (Refused, Unknown) as error:
            may_be_stored = may_be_stored or isinstance(error, Unknown)
            task_may_exist = is_running or may_be_stored or expected != Position()
            if not is_transient(error) or not task_may_exist:
                raise
            await asyncio.sleep(OUTAGE_PAUSE)


async def _record_following(log: RecordLog, position: Position) -> Record | None:
    records = await log.replay(Position(position.life, position.seq + 1) if position.seq else None)
    return records[0] if records else None


async def _cancel(
    log: RecordLog, expected: Position, task: Task, event: Event | None, prev: Task | None
) -> Position:
    """Ends any task that is not terminal. Requiring a version would let a busy agent win every race."""
    record = _encode(event, snapshot=task)
    if expected != Position():
        with suppress(ConditionFailed):
            return await log.append(record, expected, close=True)
    if not isinstance(event, TaskStatusUpdateEvent) and prev is not None:
        # The SDK cancels with a whole task if the agent has not, although only the status changes.
        prev = _copy(prev)
        prev.status.CopyFrom(task.status)
        if prev == task:
            event = TaskStatusUpdateEvent(task_id=task.id, context_id=task.context_id, status=task.status)
    # The caller's task is stale. Readers apply a status without a snapshot to all that is saved before it.
    if isinstance(event, TaskStatusUpdateEvent) and (last := (await log.last())[0]) is not None:
        record = _encode(event, snapshot_seq=_decode(last)[0] or last.position.seq)
    try:
        return await log.append(record, "any", close=True)
    except Refused as error:
        if error.code in (Code.CHANNEL_CLOSED, Code.NO_SUCH_CHANNEL):
            raise ConcurrentTaskModificationError(task.id) from None
        raise


async def _cancel_patiently(
    log: RecordLog, expected: Position, task: Task, event: Event | None, prev: Task | None
) -> Position:
    """Waits through an outage, since the SDK would answer an error by saving `FAILED`."""
    may_be_stored = False
    while True:
        try:
            stored = await _load(log) if may_be_stored else None
            if stored and stored.task.status == task.status:
                return _position_of(stored.version)
            return await _cancel(log, expected, task, event, prev)
        except (Refused, Unknown) as error:
            may_be_stored = may_be_stored or isinstance(error, Unknown)
            if not is_transient(error):
                raise
        await asyncio.sleep(OUTAGE_PAUSE)


async def _fail_without_record(log: RecordLog, expected: Position, state: TaskState) -> None:
    """Closes a channel that has no room for `FAILED` or `CANCELED`. A close alone passes any limit."""
    end: Position | Literal["any"] = "any"
    if state == TaskState.TASK_STATE_FAILED:
        last, end = await log.last()
        if last is None or last.position != expected:
            return
    elif state != TaskState.TASK_STATE_CANCELED:
        # The SDK answers any other refused save with one of `FAILED`.
        return
    with suppress(Refused):
        await log.close(end)


async def _load(log: RecordLog) -> StoredTask | None:
    stored = await _load_records(log)
    if stored is None or stored.task.status.state in TERMINAL_TASK_STATES or not await log.is_closed():
        return stored
    # The channel may have been closed together with a record that came after the first read.
    stored = await _load_records(log)
    if stored is None or stored.task.status.state in TERMINAL_TASK_STATES:
        return stored
    status = TaskStatus(state=TaskState.TASK_STATE_FAILED)
    if stored.task.status.HasField("timestamp"):
        status.timestamp.CopyFrom(stored.task.status.timestamp)
    _apply(stored.task, TaskStatusUpdateEvent(status=status))
    return StoredTask(stored.task, _version_of(_position_of(stored.version).next()))


async def _load_records(log: RecordLog) -> StoredTask | None:
    last, end = await log.last()
    if last is None:
        if end.seq:
            await log.check_start()
        return None
    snapshot_seq = _decode(last)[0]
    records = await log.replay(Position(last.position.life, snapshot_seq)) if snapshot_seq else [last]
    task = Task()
    for record in records:
        _, event, snapshot = _decode(record)
        if snapshot is not None:
            task = snapshot
        else:
            _apply(task, event)
    return StoredTask(task, _version_of(records[-1].position)) if records else None


def _can_do_without_snapshot(saved: _Saved, record: bytes, event: Event | None, task: Task) -> bool:
    """Whether a record of the event alone will give readers exactly `task`. This uses up `saved.task`."""
    if len(record) > saved.allowance:
        return False
    _apply(saved.task, event)
    return saved.task == task


def _apply(task: Task, event: Event | None) -> None:
    """Changes a task as the SDK does for an event.

    This is part of the stored format, so it must not follow later changes in the SDK. Where the two differ,
    `save` notices, and stores a snapshot.
    """
    if isinstance(event, TaskStatusUpdateEvent):
        # The SDK's own cancel keeps the status's message, which must not go into the history too.
        is_cancel = event.status.state == TaskState.TASK_STATE_CANCELED
        status = TaskStatus()
        status.CopyFrom(event.status)
        if is_cancel and status.message in task.history:
            # It has copied that from a stale task.
            status.ClearField("message")
            if task.status.HasField("message"):
                status.message.CopyFrom(task.status.message)
        if task.status.HasField("message") and not (is_cancel and status.message == task.status.message):
            task.history.append(task.status.message)
        if event.metadata:
            task.metadata.MergeFrom(event.metadata)
        task.status.CopyFrom(status)
    elif isinstance(event, TaskArtifactUpdateEvent):
        artifact = next(
            (each for each in task.artifacts if each.artifact_id == event.artifact.artifact_id), None
        )
        if artifact is None:
            task.artifacts.append(event.artifact)
        elif event.append:
            artifact.parts.extend(event.artifact.parts)
            artifact.metadata.update(dict(event.artifact.metadata.items()))
        else:
            artifact.CopyFrom(event.artifact)


def _encode(event: Event | None, *, snapshot: Task | None = None, snapshot_seq: int = 0) -> bytes:
    event_bytes: bytes = b"" if event is None else to_stream_response(event).SerializeToString()
    try:
        # Protobuf writes what is nested too deeply for it to read, and the envelope adds a level.
        StreamResponse.FromString(event_bytes)
        if snapshot is not None:
            # A listing or a subscription puts the task into an envelope too.
            StreamResponse.FromString(to_stream_response(snapshot).SerializeToString())
    except DecodeError as error:
        raise Refused(Code.BAD_REQUEST, f"the task or its event is nested too deeply: {error}") from None
    task_bytes: bytes = b"" if snapshot is None else snapshot.SerializeToString()
    return _RECORD_HEADER.pack(snapshot_seq, len(event_bytes)) + event_bytes + task_bytes


def _decode(record: Record) -> tuple[int, Event | None, Task | None]:
    """Gives a record's `snapshot_seq`, event and snapshot."""
    snapshot_seq, event_size = _RECORD_HEADER.unpack_from(record.data)
    body = record.data[_RECORD_HEADER.size :]
    response = StreamResponse.FromString(body[:event_size])
    event = getattr(response, kind) if (kind := response.WhichOneof("payload")) else None
    return snapshot_seq, event, None if snapshot_seq else Task.FromString(body[event_size:])


def _copy(task: Task) -> Task:
    copy = Task()
    copy.CopyFrom(task)
    return copy


def _version_of(position: Position) -> TaskVersion:
    """The SDK compares versions as text, and the text of a position sorts as the position does."""
    generation = generation_of(position)
    return TaskVersion(f"{position}_{generation:016}" if generation else str(position))


def _position_of(version: TaskVersion) -> Position:
    # The SDK has no public way to read a version, and its own stores read this attribute too.
    if version.is_missing:
        return Position()
    position, _, generation = str(version._value).partition("_")
    return in_generation(Position.parse(position), int(generation or 0))
