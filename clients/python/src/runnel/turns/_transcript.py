"""What a conversation's records add up to. Senders, workers and watchers all read it through this module.

A conversation's own channel has a few records for each turn. The text of a running turn goes to a separate
output channel, which expires once the `end` record has repeated it in one piece. So loading a conversation
costs the same however many tokens its answers had.

A writer first requires the last position that it has read. Any record refuses that, so after `MAX_RACES`
refusals the writer requires only what its own record depends on.

An operator's skip leaves no record, and readers show a skipped turn as failed. So a record may give a queued
turn another status only if its append requires that the turn's message is unread. A stop that cannot require
that is tentative: the turn will not run, but it is unsettled until a later record has given its status.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import json
import math
import time
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import dataclass
from typing import Any, Literal, TypedDict

from .._client import Client
from .._errors import ConditionFailed, Error, Refused
from .._limits import DEFAULT
from .._streams import Appended, Followed, Outgoing
from .._values import ChannelInfo, Message, Position
from ..wire.codes import Code

Status = Literal["queued", "running", "postponed", "parked", "completed", "stopped", "interrupted", "failed"]
Resumed = Literal["continued", "restarted"]
# A record is stored in a channel, and an event is given to a watcher. Both are JSON objects with a "type".
Record = dict[str, Any]
Event = dict[str, Any]

# A watcher gets a heartbeat after this much silence, so that a browser can tell when its server has frozen.
HEARTBEAT_SECONDS = 2.0
# A repeated stop is recognised among this many of the latest that had keys. All readers must agree on it.
MAX_STOP_KEYS = 256
# After other records have got in first this often, a writer no longer requires the last position.
MAX_RACES = 3
# How deeply a message's content may nest arrays and objects. Every language must be able to read that much.
MAX_DEPTH = 128
# A conversation's size estimates what a reader keeps in memory. Beyond their bytes, it counts this much for
# each parsed JSON value, for each turn, and for each answer that is still to come.
VALUE_BYTES = 64
TURN_BYTES = 512
UNFINISHED_BYTES = 16 << 10


class _Suspension(TypedDict, total=False):
    # Present only on the turn at which an operator has suspended the conversation.
    suspended: Literal[True]


class TurnState(_Suspension):
    """One message and its answer, as watchers see them."""

    id: str
    content: Any
    status: Status
    # The answer so far.
    text: str
    # How many times a handler has been started for this turn.
    attempt: int
    # What the latest attempt did with the text of the earlier ones.
    resumed: Resumed | None
    # When a postponed turn is due, in milliseconds since the Unix epoch.
    until: int | None
    # Whether the turn has been stopped or interrupted, and has yet to end.
    stopping: bool


@dataclass(slots=True)
class Unfinished:
    """A turn that is queued, running or postponed."""

    state: TurnState
    # The record of the turn's message.
    message: Message
    # The status that the turn is to end with, once someone has asked to stop it.
    stop_status: Status | None = None


def encode(value: object) -> bytes:
    """Encodes JSON. Half of a surrogate pair, which a model's token can be, becomes its JSON escape."""
    text = json.dumps(value, ensure_ascii=False, allow_nan=False, separators=(",", ":"))
    return text.encode(errors="backslashreplace")


def size_of_turn(content: Any, stored_bytes: int) -> int | None:
    """What a message adds to its conversation's size, or None if its content is nested too deeply."""
    size, values = stored_bytes + TURN_BYTES, [content]
    for _ in range(MAX_DEPTH + 1):
        size += VALUE_BYTES * len(values)
        containers = [each for each in values if isinstance(each, (dict, list, tuple))]
        if not containers:
            return size
        values = [
            value for each in containers for value in (each.values() if isinstance(each, dict) else each)
        ]
    return None


def _refuse_constant(name: str) -> None:
    raise ValueError(f"{name} is not JSON")


def _finite_or_none(text: str) -> float | None:
    return number if math.isfinite(number := float(text)) else None


# Python's default decoder gives infinities and NaN, which no watcher could be sent.
_DECODER = json.JSONDecoder(parse_constant=_refuse_constant, parse_float=_finite_or_none)


def _decode(message: Message) -> Record:
    """Gives an empty record for a message that is not a JSON object, so that every reader ignores it."""
    try:
        record = _DECODER.decode(message.body.decode(errors="replace"))
    except (ValueError, RecursionError):
        return {}
    return record if isinstance(record, dict) else {}


def output_topic(topic: str) -> str:
    return f"{topic}.output"


class Shared:
    """The parts of one conversation that never change. Its watchers in one process keep one copy of them.

    Each watcher still reads the conversation itself, at its own pace. A part is shared only if it equals what
    that watcher has read, so nothing here can be stale.
    """

    def __init__(self) -> None:
        self._life = 0
        # The messages that began turns, by `seq`, each with its record and its size.
        self._messages: dict[int, tuple[Message, Record, int]] = {}
        self._finished: dict[str, TurnState] = {}

    def find_message(self, message: Message) -> tuple[Message, Record, int] | None:
        known = self._messages.get(message.position.seq)
        return known if known and known[0] == message else None

    def add_message(self, message: Message, record: Record, size: int) -> None:
        if message.position.life > self._life:
            self._life, self._messages, self._finished = message.position.life, {}, {}
        if message.position.life == self._life:
            self._messages[message.position.seq] = (message, record, size)

    def share_finished(self, state: TurnState) -> TurnState:
        known = self._finished.setdefault(state["id"], state)
        return known if known["content"] is state["content"] and known == state else state


class Transcript:
    """The state of one conversation, as of `position`."""

    def __init__(self, client: Client, topic: str, conversation: str, shared: Shared | None = None) -> None:
        self.client, self.topic, self.conversation = client, topic, conversation
        self._shared = shared
        self.turns: dict[str, TurnState] = {}
        # The last position that has been applied. It stays 0-0 while the conversation does not exist.
        self.position = Position()
        # The fencing token of the latest attempt.
        self.epoch = 0
        # The running attempt's output channel, until it has been read to its end.
        self.output: str | None = None
        self._output_position: Position | None = None
        # The generations in which the two positions were read. A follow from one that is undone is refused.
        self._generation: int | None = None
        self._output_generation: int | None = None
        self._unfinished: dict[str, Unfinished] = {}
        # The queued turns that a tentative stop has ended, and which may have been skipped before it.
        self._unsettled: dict[str, Unfinished] = {}
        # The `seq` of the latest message whose sender had checked the conversation.
        self.last_checked = 0
        self._size_of_messages = 0
        self._stop_keys: deque[str] = deque(maxlen=MAX_STOP_KEYS)
        # The turn at which the conversation is parked or suspended. No record says so, only an inspect.
        self._paused: TurnState | None = None
        self._is_parked = False
        # Nor does a record say that an operator has skipped a queued turn, until a later one brings a worker.
        self._skipped: set[str] = set()
        # The message of a turn that was stopped while it was postponed, until another turn starts.
        self.stopped_while_postponed: Position | None = None

    @property
    def current(self) -> Unfinished | None:
        """The oldest unfinished turn, which is the only one that may run."""
        return next(iter(self._unfinished.values()), None)

    @property
    def first_needed(self) -> Unfinished | None:
        """The oldest turn that is unfinished or unsettled. To commit its message would pass for a skip."""
        turns = [turn for turn in (self.current, *self._unsettled.values()) if turn]
        return min(turns, key=lambda turn: turn.message.position, default=None)

    @property
    def next_to_stop(self) -> Unfinished | None:
        """The oldest unfinished turn that nobody has stopped or interrupted yet."""
        return next((turn for turn in self._unfinished.values() if not turn.stop_status), None)

    def is_unsettled(self, seq: int) -> bool:
        """Whether the record with this `seq` is the message of an unsettled turn."""
        return any(turn.message.position.seq == seq for turn in self._unsettled.values())

    def size(self) -> int:
        """About how many bytes of memory a reader of the conversation needs."""
        answers = sum(len(state["text"]) for state in self.turns.values())
        return self._size_of_messages + answers + UNFINISHED_BYTES * len(self._unfinished)

    def output_of(self, epoch: int) -> str:
        return f"{self.conversation}/{epoch}"

    async def append(self, messages: list[Outgoing], **conditions: Any) -> Appended:
        """Appends to the conversation's channel, whatever becomes of this client's other appends to it.

        The client refuses every append that is pipelined behind a refused one. Here they come from unrelated
        callers, such as a user and a worker, so one that was refused only for that reason is made again.
        """
        while True:
            try:
                return await self.client.append(self.conversation, messages, topic=self.topic, **conditions)
            except Refused as error:
                if error.code != Code.EARLIER_SEND_REFUSED:
                    raise
            # The channel stays blocked until the other caller has run and seen its refusal.
            await asyncio.sleep(0.001)

    async def catch_up(self) -> None:
        """Applies the records that the conversation has now."""
        end = None
        while True:
            try:
                page = await self._follow(wait=0)
            except Refused as error:
                if error.code == Code.NO_SUCH_CHANNEL and not self.position.life:
                    return
                raise
            self._check_start(page)
            for message in page.messages:
                self.apply(message)
            self.position, self._generation = page.next_after, page.generation
            end = end or page.end
            if end is None or self.position >= end:
                return

    async def catch_up_output(self) -> list[Event]:
        """Applies the text that the running attempt has written so far."""
        events: list[Event] = []
        while self.output is not None:
            page = self._follow_output(self.output, wait=0)
            events += await self._apply_output(page)
            if self.output is not None and self._output_position == page.result().end:
                break
        return events

    async def is_busy(self) -> bool:
        """Whether a turn is unfinished, and has not been skipped."""
        if self.current and self.current.state["status"] != "queued":
            await self.inspect_and_wake()
        skipped = {state["id"] for state in await self._find_skipped()}
        return not self._unfinished.keys() <= skipped

    def _is_current_queued(self) -> bool:
        return self.current is not None and self.current.state["status"] == "queued"

    async def _find_skipped(self) -> list[TurnState]:
        """The queued turns that an operator has skipped. Readers show them as failed."""
        if not self._is_current_queued():
            return []
        info = await self.client.inspect(self.conversation, topic=self.topic)
        if self._skipped_in(info) is None:
            await self.catch_up()
        return self._skipped_in(info) or []

    async def end_skipped(self) -> None:
        """Records that skipped turns have failed, so that a stop passes over them."""
        if skipped := await self._find_skipped():
            for state in skipped:
                await self._record(self._failure_of(state))
            await self.catch_up()

    async def settle(self, record: Callable[..., Awaitable[None]] | None = None) -> None:
        """Records the status of each unsettled turn: that of its stop, unless it has been skipped."""
        record = record or self._record
        for turn in sorted(self._unsettled.values(), key=lambda turn: turn.message.position):
            if turn.state["id"] not in self._unsettled:
                continue
            try:
                position = turn.message.position
                await record({"type": "unread", "seq": position.seq}, expected_unread=position)
            except ConditionFailed as error:
                if error.code != Code.WRONG_POSITION:
                    raise
                # A worker commits the message only after it has settled the turn.
                await self.catch_up()
                if turn.state["id"] in self._unsettled:
                    await record(self._failure_of(turn.state))
            await self.catch_up()

    def _failure_of(self, skipped: TurnState) -> Record:
        """It needs no condition, since no record can give a skipped turn another status."""
        ending = {"status": "failed", "text": "", "resumed": None}
        return {"type": "end", "id": skipped["id"], **ending, "life": self.position.life}

    async def _record(self, record: Record, **conditions: Position) -> None:
        await self.append([encode(record)], mode="existing", **conditions)

    def unless_skipped(self) -> dict[str, Position]:
        """The condition for a record that must not follow a skip of the current turn."""
        current = self.current
        return {"expected_unread": current.message.position} if current and self._is_current_queued() else {}

    def as_it_stands(self) -> dict[str, Position]:
        """The conditions for a record that must not follow any change of status, including a skip."""
        return {"expected_last": self.position, **self.unless_skipped()}

    async def snapshot(self) -> list[TurnState]:
        """The turns, with the running attempt's text and any parking. Only unfinished ones are copied."""
        await self.catch_up_output()
        if inspection := self._inspect():
            info = await inspection
            # If the running turn's output has expired meanwhile, only a later record has its text.
            has_ended = self.output is None and self.current and self.current.state["status"] == "running"
            if has_ended or self._skipped_in(info) is None:
                await self.catch_up()
                await self.catch_up_output()
            self._apply_parking(info)
        changing = self._unfinished.keys() | self._unsettled.keys()
        return [self._shown(state) if id in changing else state for id, state in self.turns.items()]

    async def watch(self) -> AsyncGenerator[Event, None]:
        """Gives a snapshot, and then an event for each change."""
        yield {"type": "snapshot", "turns": await self.snapshot()}
        inspection: asyncio.Future[ChannelInfo] | None = None
        records: asyncio.Future[Followed] | None = None
        output: asyncio.Future[Followed] | None = None
        try:
            while True:
                records = records or self._follow(wait=math.inf)
                if output is None and self.output is not None:
                    output = self._follow_output(self.output, wait=math.inf)
                calls: list[asyncio.Future[Any]] = [each for each in (records, output, inspection) if each]
                done, _ = await asyncio.wait(
                    calls, timeout=HEARTBEAT_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                events: list[Event] = []
                if not done:
                    inspection = inspection or self._inspect()
                elif inspection and inspection.done():
                    # A failed inspect is made again after the next silence.
                    with contextlib.suppress(Error):
                        events += self._apply_parking(inspection.result())
                    inspection = None
                if output and output.done():
                    events += await self._apply_output(output)
                    output = None
                if records.done():
                    self._check_start(records.result())
                    for message in records.result().messages:
                        if not self._find_shared(message) and _decode(message).get("type") in (
                            "start",
                            "end",
                        ):
                            # The previous output was closed before this record was written. Its last
                            # words may still be on their way, and the watcher must get those first.
                            _abandon(output)
                            output = None
                            events += await self.catch_up_output()
                        events += self.apply(message)
                    self.position, self._generation = records.result().next_after, records.result().generation
                    is_closed = records.result().is_finished
                    records = asyncio.ensure_future(self._follow_later()) if is_closed else None
                    if is_closed:
                        # That follow may end before every heartbeat, so there would be no silence.
                        inspection = inspection or self._inspect()
                for event in events or [{"type": "heartbeat"}]:
                    yield event
        finally:
            _abandon(inspection)
            _abandon(records)
            _abandon(output)

    def apply(self, message: Message) -> list[Event]:
        """Applies one record of the conversation's channel, unless it has been applied already."""
        if message.position <= self.position:
            return []
        self.position = message.position
        message, record, size = self._find_shared(message) or (message, _decode(message), None)
        kind, id = record.get("type"), record.get("id")
        turn = self._unfinished.get(id) if isinstance(id, str) else None
        changed: list[TurnState] = []
        # Readers show no skip behind a turn that has started, so a stop is final there.
        is_tentative = record.get("tentative") is True and self._is_current_queued()
        if kind == "message" and record.get("checked") is True:
            self.last_checked = message.position.seq
        if kind == "message" and isinstance(id, str) and id not in self.turns:
            stored_bytes = len(message.body) + sum(len(value) for _, value in message.headers)
            if (size := size or size_of_turn(record.get("content"), stored_bytes)) is None:
                return []
            if self._shared:
                self._shared.add_message(message, record, size)
            self._size_of_messages += size
            if record.get("interrupt") is True:
                for earlier in list(self._unfinished.values()):
                    changed += self._stop(earlier, "interrupted", is_tentative)
            state = self.turns[id] = TurnState(
                id=id,
                content=record.get("content"),
                status="queued",
                text="",
                attempt=0,
                resumed=None,
                until=None,
                stopping=False,
            )
            self._unfinished[id] = Unfinished(state, message)
            changed.append(state)
        elif kind == "stop" and (key := record.get("key")) not in self._stop_keys:
            if isinstance(key, str):
                self._stop_keys.append(key)
            if id is None:
                turn = self.next_to_stop if record.get("unstopped") is True else self.current
            if turn:
                changed += self._stop(turn, "stopped", is_tentative)
        elif kind == "start" and turn:
            self._start(turn.state, record)
            changed.append(turn.state)
        elif kind == "end" and record.get("life", message.position.life) == message.position.life:
            if turn:
                self._end(turn, record)
                changed.append(turn.state)
            elif isinstance(id, str) and id in self._unsettled:
                changed.append(self._settle(self._unsettled[id], "failed"))
        elif kind == "unread" and type(seq := record.get("seq")) is int:
            for each in list(self._unsettled.values()):
                if each.stop_status and each.message.position.seq >= seq:
                    changed.append(self._settle(each, each.stop_status))
        if any(state is self._paused and not state["stopping"] for state in changed):
            self._paused = None
        return [{"type": "turn", "turn": self._shown(state)} for state in changed]

    def _check_start(self, page: Followed) -> None:
        """Refuses a conversation that has lost records, because its topic's history was shortened."""
        if not self.position.life and page.after.seq:
            why = f"has lost its start to the history of the topic {self.topic}; delete it"
            raise Refused(Code.BAD_REQUEST, f"the conversation {self.conversation!r} {why}")

    def _find_shared(self, message: Message) -> tuple[Message, Record, int] | None:
        return self._shared.find_message(message) if self._shared else None

    def _inspect(self) -> asyncio.Future[ChannelInfo] | None:
        """Asks whether the conversation is parked, unless no turn is waiting for a worker or running."""
        turn = self.first_needed
        if turn is None or (turn.state["until"] or 0) > time.time() * 1000:
            return None
        return asyncio.ensure_future(self.inspect_and_wake())

    async def inspect_and_wake(self) -> ChannelInfo:
        """Only a worker can end a turn that has started, and none comes once all its records are skipped."""
        info = await self.client.inspect(self.conversation, topic=self.topic)
        has_started = self.current is not None and self.current.state["status"] != "queued"
        if has_started and (group := info.groups.get(DEFAULT)) and group.committed == self.position:
            # The token may only read, or another record may have come first.
            with contextlib.suppress(Error):
                await self.append([encode({"type": "wake"})], expected_last=group.committed)
        return info

    def _apply_parking(self, info: ChannelInfo) -> list[Event]:
        group, before, was_parked = info.groups.get(DEFAULT), self._paused, self._is_parked
        self._is_parked = group is not None and group.paused.parked
        # A shorter suspension may be the end of a postponement, or a worker's pause.
        is_suspended = group and group.paused.suspended_until_ms > (time.time() + HEARTBEAT_SECONDS) * 1000
        self._paused = self.current.state if self.current and (self._is_parked or is_suspended) else None
        changed = [] if self._paused is before else [before, self._paused]
        if not changed and self._is_parked != was_parked:
            changed = [self._paused]
        for skipped in self._skipped_in(info) or []:
            if skipped["id"] not in self._skipped:
                self._skipped.add(skipped["id"])
                changed = [*(state for state in changed if state is not skipped), skipped]
        return [{"type": "turn", "turn": self._shown(state)} for state in changed if state]

    def _skipped_in(self, info: ChannelInfo) -> list[TurnState] | None:
        """A worker commits a turn's message only after a record has ended the turn, and none has ended these.

        Gives None if that depends on records which have not been applied yet.
        """
        if not (info.last and (group := info.groups.get(DEFAULT))):
            return []
        committed = itertools.takewhile(
            lambda turn: turn.state["status"] == "queued" and turn.message.position <= group.committed,
            self._unfinished.values(),
        )
        unsettled = (turn for turn in self._unsettled.values() if turn.message.position <= group.committed)
        skipped = [turn.state for turn in (*unsettled, *committed)]
        return None if skipped and info.last > self.position else skipped

    def _shown(self, state: TurnState) -> TurnState:
        if state["id"] in self._skipped and state["status"] == "queued":
            return {**state, "status": "failed", "stopping": False}
        if state is not self._paused:
            return state.copy()
        return {**state, "status": "parked"} if self._is_parked else {**state, "suspended": True}

    def _start(self, state: TurnState, record: Record) -> None:
        state.update({"status": "running", "text": record["text"], "resumed": None, "until": None})
        state["attempt"] += 1
        self.epoch, self.stopped_while_postponed = record["epoch"], None
        self.output, self._output_position = self.output_of(self.epoch), None

    def _end(self, turn: Unfinished, record: Record) -> None:
        state, self.output = turn.state, None
        state.update({"status": record["status"], "text": record["text"]})
        state.update({"resumed": record.get("resumed"), "until": record.get("until")})
        if state["status"] != "postponed":
            self._finish(state)
        elif turn.stop_status:
            self._stop(turn, turn.stop_status)

    def _stop(self, turn: Unfinished, status: Status, is_tentative: bool = False) -> list[TurnState]:
        """A turn that is not running ends at once. A running one ends when a worker records its text."""
        if turn.state["status"] == "postponed" and not turn.stop_status:
            self.stopped_while_postponed = turn.message.position
        turn.stop_status = turn.stop_status or status
        if turn.state["status"] == "running" or is_tentative:
            if turn.state["status"] != "running":
                self._unsettled[turn.state["id"]] = self._unfinished.pop(turn.state["id"])
            was_stopping, turn.state["stopping"] = turn.state["stopping"], True
            return [] if was_stopping else [turn.state]
        turn.state.update({"status": turn.stop_status, "until": None})
        self._finish(turn.state)
        return [turn.state]

    def _settle(self, turn: Unfinished, status: Status) -> TurnState:
        turn.state["status"] = status
        self._finish(turn.state)
        return turn.state

    def _finish(self, state: TurnState) -> None:
        state["stopping"] = False
        self._unfinished.pop(state["id"], None)
        self._unsettled.pop(state["id"], None)
        if self._shared:
            self.turns[state["id"]] = self._shared.share_finished(state)

    async def _apply_output(self, follow: asyncio.Future[Followed]) -> list[Event]:
        try:
            page = await follow
        except Refused as error:
            if error.code not in (Code.NO_SUCH_CHANNEL, Code.NOT_HELD):
                raise
            # The output has expired, so a later record has its text.
            self.output = None
            return []
        self._output_position, self._output_generation = page.next_after, page.generation
        if page.is_finished:
            self.output = None
        assert self.current is not None
        state, records = self.current.state, [_decode(message) for message in page.messages]
        events: list[Event] = []
        for record in records:
            if resumed := record.get("resumed"):
                state.update({"resumed": resumed, "text": state["text"] if resumed == "continued" else ""})
                events.append({"type": "turn", "turn": state.copy()})
        # Only empty records can come before one with `resumed`, so all of this text belongs after it.
        if text := "".join(record.get("text", "") for record in records):
            state["text"] += text
            events.append({"type": "text", "id": state["id"], "text": text})
        return events

    def _follow(self, wait: float) -> asyncio.Future[Followed]:
        after, generation = (self.position, self._generation) if self.position.life else (None, None)
        return self.client.follow(
            self.conversation,
            after,
            generation=generation,
            wait=wait,
            goes_on=wait > 0,
            await_creation=wait > 0,
            topic=self.topic,
        )

    async def _follow_later(self) -> Followed:
        """A follow does not wait at the end of a closed channel, so a watcher must poll for its deletion."""
        await asyncio.sleep(HEARTBEAT_SECONDS)
        return await self._follow(wait=math.inf)

    def _follow_output(self, output: str, wait: float) -> asyncio.Future[Followed]:
        topic, after = output_topic(self.topic), self._output_position
        generation = None if after is None else self._output_generation
        return self.client.follow(
            output, after, generation=generation, wait=wait, goes_on=wait > 0, topic=topic
        )


def _abandon(follow: asyncio.Future[Any] | None) -> None:
    """Drops a follow without asyncio logging that its failure was never retrieved."""
    if follow is not None and not follow.cancel() and not follow.cancelled():
        follow.exception()
