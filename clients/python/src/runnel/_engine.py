"""Connects a client's futures, holds and pools with the core, which knows them only by number."""

from __future__ import annotations

import asyncio
import functools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from os import getpid
from time import monotonic
from typing import Any, TypeVar

from . import _records as records
from ._appended import appended_from
from ._bearer import Bearer, Provider
from ._calls import Call
from ._connection import Dialer
from ._driver import Driver
from ._errors import ConditionFailed, Error, Refused, Unknown, refusal
from ._failures import Failures, SendFuture
from ._limits import seconds
from ._listeners import HoldListener, MemberListener, TailListener
from ._turn_events import TurnEvents
from ._values import Location, Message, Position, Stats, channel_from, held_from, in_generation
from .history import History
from .wire import runnel_pb2 as pb
from .wire.codes import Code

T = TypeVar("T")
# A named tuple's own constructor takes twice as long.
_new_tuple = tuple.__new__


@dataclass(frozen=True)
class Settings:
    dialer: Dialer
    timeout: float
    history: History | None = None
    token: str | Provider = field(default="", repr=False)


@dataclass(slots=True)
class Progress:
    """What the core has said of a writer."""

    stored: int = 0
    is_crowded: bool = False


class CommitFuture(asyncio.Future[None]):
    """The future of a commit that may wait to be merged. Whoever waits for a future adds a callback to it."""

    __slots__ = ("holding",)
    holding: HoldListener

    def add_done_callback(self, callback: Callable[[Any], object], /, **context: Any) -> None:
        if not self.done():
            self.holding.hasten_commits()
        super().add_done_callback(callback, **context)


class WriterFuture(SendFuture[Any]):
    """The future of a writer's wait. It speaks for earlier messages, so only the core may refuse it."""


class Engine(TurnEvents, Driver):
    """Its first command must be `start` or `ask`."""

    def __init__(self, settings: Settings) -> None:
        Driver.__init__(self, settings.dialer)
        TurnEvents.__init__(self)
        self.settings = settings
        self.is_unbatched = settings.history is not None
        # The holds and members that the core may still have news of.
        self.holds: dict[int, HoldListener] = {}
        self.members: dict[int, MemberListener] = {}
        self.writers: dict[int, Progress] = {}
        self.tails: dict[int, TailListener] = {}
        # The messages of the answer that is being handled.
        self.items: list[Message] = []
        self.last_call = self.last_member = 0
        # The task or thread for which the loop is making a call, if that is not the loop's own.
        self.foreign_task = 0
        self._named_task = 0
        # What undoes each blocking call whose thread was interrupted. Any thread may append to it.
        self.interrupted: deque[Callable[[], None]] = deque()
        # Each call that has not ended, with what turns an answer in protobuf into its result.
        self._calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}
        self._failures = Failures(self)
        self._closed = asyncio.Event()
        self._bearer = Bearer(settings.token)
        self._asking: asyncio.Task[None] | None = None
        # The answers to the latest `Locate` and `Count`.
        self._location: Location | None = None
        self._stats = Stats(0, 0, 0, 0)

    def call(
        self,
        future: asyncio.Future[T],
        convert: Callable[..., T] | None,
        timeout: float | None,
        write: Callable[..., bytes],
        *fields: object,
    ) -> asyncio.Future[T]:
        """Makes a call, which takes its place in the order now and ends within the timeout.

        `write` makes its command from the call's id, the time, the timeout and `fields`. Raises `Refused` for
        a bad timeout.
        """
        if self._pid != getpid():
            self.abort_if_forked()
        timeout = self.settings.timeout if timeout is None else seconds(timeout)
        self.last_call = call = self.last_call + 1
        command = write(call, monotonic(), timeout, *fields)
        if type(future) is SendFuture:
            command = self._name_task() + command
        self._calls[call] = (future, convert)
        # Whether a send is blocked depends on the refusals that have been seen or dropped by this moment.
        if self._failures.unseen or self.notices:
            self.exchange(command)
        else:
            self.queue(command)
        return future

    def ask(self, call: Call[T], timeout: float | None) -> asyncio.Future[T]:
        """Like `call`, for a call that needs no hold and has no command of its own. It never raises."""
        wire = call.wire
        kind = wire.WhichOneof("kind")
        is_append, number = kind == "append", self.last_call + 1
        future: asyncio.Future[T] = SendFuture(loop=self.loop) if is_append else self.loop.create_future()
        try:
            self.call(future, call.convert, timeout, records.fetch, wire.SerializeToString())
        except Refused as error:
            return self.refuse_send(wire, error) if is_append else self.refuse(error)
        if kind in ("read", "follow", "inspect"):
            future.add_done_callback(functools.partial(self._drop_if_cancelled, number))
        return future

    def _drop_if_cancelled(self, call: int, future: asyncio.Future[Any]) -> None:
        """The channel's later calls need not wait for a read whose answer nobody can see."""
        if future.cancelled() and call in self._calls:
            self.queue(records.dropped(call))

    def refuse(self, error: Error) -> asyncio.Future[T]:
        """The future of a call that is refused on the spot."""
        future: asyncio.Future[T] = self.loop.create_future()
        future.set_exception(Refused(error.code, error.message))
        return future

    def refuse_send(self, wire: pb.Call, error: Refused) -> asyncio.Future[T]:
        """The future of a send or an append that is refused on the spot, which blocks its channel."""
        future: SendFuture[T] = SendFuture(loop=self.loop)
        future.set_exception(Refused(error.code, error.message))
        self.last_call = call = self.last_call + 1
        cause = pb.Error(code=error.code.name, message=error.message).SerializeToString()
        self.exchange(self._name_task() + records.refuse(call, wire.topic, wire.channel, cause))
        self._failures.watch(call, future, error)
        return future

    def locate(self, wire: pb.Call) -> Location | None:
        self._location = None
        self.exchange(records.locate(wire.topic, wire.channel))
        return self._location

    def stats(self) -> Stats:
        self.exchange(records.count())
        return self._stats

    def undo_interrupted(self) -> None:
        while self.interrupted:
            self.interrupted.popleft()()

    async def close(self) -> None:
        try:
            self.exchange(records.close())
            await self._closed.wait()
        finally:
            self.abort()

    def abort(self) -> None:
        self.abort_if_forked()
        if not self.is_closed:
            self.exchange(records.abort(False))

    def on_sent(self, call: int, life: int, seq: int) -> None:
        self._succeed(call, _new_tuple(Position, (life, seq)))

    def on_done(self, call: int) -> None:
        self._succeed(call, None)

    def on_answered(self, call: int, answer: bytes) -> None:
        wire = pb.Answer.FromString(answer)
        kind = wire.WhichOneof("kind")
        if kind == "refused":
            self._fail(call, refusal(wire.refused))
        elif kind == "unknown":
            self._fail(call, Unknown(refusal(wire.unknown).code, wire.unknown.message))
        else:
            _, convert = self._calls[call]
            self._succeed(call, convert(wire))
        self.items.clear()

    def on_item(self, life: int, seq: int, time: int, round: int, body: bytes, headers: bytes) -> None:
        pairs = _headers(headers) if headers else ()
        self.items.append(Message(_new_tuple(Position, (life, seq)), body, pairs, time, round))

    def on_tail_message(
        self, tail: int, life: int, seq: int, time: int, generation: int, body: bytes, headers: bytes
    ) -> None:
        if tailing := self.tails.get(tail):
            position = _new_tuple(Position, (life, seq))
            if generation:
                position = in_generation(position, generation)
            tailing.messages.append(Message(position, body, _headers(headers) if headers else (), time, 0))
            if tailing._waiters:
                tailing._wake()

    def on_tail_paused(self, tail: int) -> None:
        if tailing := self.tails.get(tail):
            tailing.is_paused = True
            tailing._wake()

    def on_tail_ended(self, tail: int, error: bytes) -> None:
        if tailing := self.tails.pop(tail, None):
            cause = _refusal(error) if error else None
            if cause is not None:
                cause._origin = id(self)
            tailing._end(cause)

    def on_crowded(self, writer: int) -> None:
        if progress := self.writers.get(writer):
            progress.is_crowded = True

    def on_stored(self, writer: int, count: int) -> None:
        progress = self.writers[writer]
        progress.stored, progress.is_crowded = count, False

    def on_returned(self, call: int, json: str) -> None:
        _, convert = self._calls[call]
        self._succeed(call, convert(json))

    def on_unmet(self, call: int, error: bytes, appended: bytes) -> None:
        cause, answer = _refusal(error), appended_from(pb.Appended.FromString(appended))
        self._fail(call, ConditionFailed(cause.code, cause.message, answer))

    def on_attached(self, call: int, hold: int, held: bytes) -> None:
        future, convert = self._calls[call]
        holding: HoldListener = convert(hold, held_from(pb.Held.FromString(held)))
        if future.cancelled():
            self.loop.call_soon(holding.release)
        self._succeed(call, holding)

    def on_status(self, call: int, status: bytes) -> None:
        self._succeed(call, pb.NodeStatus.FromString(status))

    def on_message(
        self, hold: int, life: int, seq: int, time: int, round: int, body: bytes, headers: bytes
    ) -> None:
        pairs = _headers(headers) if headers else ()
        self.holds[hold].deliver(Message(_new_tuple(Position, (life, seq)), body, pairs, time, round))

    def on_more(self, hold: int) -> None:
        self.holds[hold].handle_more()

    def on_revoked(self, hold: int) -> None:
        self.holds[hold].revoke()

    def on_took(self, hold: int, round: int, event: bytes) -> None:
        self.holds[hold].handle_took(pb.Followed.FromString(event), round)

    def on_lost(self, hold: int, error: bytes) -> None:
        self.holds[hold].lose(_refusal(error))

    def on_undone(self, hold: int, life: int, seq: int) -> None:
        self.holds[hold].given_up_after = Position(life, seq)

    def on_lendable(self, member: int) -> None:
        self.members[member].changed.set()

    def on_lent(self, member: int, hold: int, channel: bytes, held: bytes) -> None:
        self.members[member].handle_lent(hold, channel, held_from(pb.Held.FromString(held)))

    def on_dismissed(self, member: int, error: bytes) -> None:
        cause = _refusal(error)
        self.members[member].end(None if cause.code == Code.CLOSED else cause)

    def on_located(self, info: bytes) -> None:
        self._location = channel_from(pb.ChannelInfo.FromString(info)).location

    def on_counted(self, reconnects: int, retries: int, queued_calls: int, calls_in_flight: int) -> None:
        self._stats = Stats(reconnects, retries, queued_calls, calls_in_flight)

    def on_token_wanted(self) -> None:
        self._asking = self.loop.create_task(self._ask_provider())

    def on_record(self, line: str) -> None:
        assert self.settings.history is not None
        self.settings.history._write_line(line)

    def on_closed(self, error: bytes) -> None:
        cause = _refusal(error)
        # A fork may have come in the middle of a batch, whose other endings this process never sees.
        self._end_all(Unknown, cause.code, cause.message)

    def on_crash(self, is_new: bool) -> None:
        if self.is_inherited():
            cause = Error(Code.CLIENT_COPIED)
        else:
            cause = Error(Code.CLOSED, "the client has closed because of an unexpected error")
        self._end_all(Unknown if is_new else Refused, cause.code, cause.message)

    def _end_all(self, failure: type[Error], code: Code, message: str) -> None:
        """A core that closes has ended everything already, but one that fails has not."""
        self.stop()
        self._closed.set()
        if self._asking is not None:
            self._asking.cancel()
        for member in list(self.members.values()):
            member.end(Refused(code, message))
        for holding in list(self.holds.values()):
            holding.lose(Error(code, message))
        for tail in list(self.tails):
            self.on_tail_ended(tail, pb.Error(code=code.name, message=message).SerializeToString())
        for call, (future, _) in list(self._calls.items()):
            self._fail(call, (Unknown if isinstance(future, WriterFuture) else failure)(code, message))

    def _name_task(self) -> bytes:
        """The command that tells the core who makes the next send, unless it knows."""
        task = self.foreign_task or id(asyncio.current_task(self.loop))
        if task == self._named_task:
            return b""
        self._named_task = task
        return records.name_task(task, False)

    def _succeed(self, call: int, result: object) -> None:
        future, _ = self._calls.pop(call)
        if not future.done():
            future.set_result(result)

    def _fail(self, call: int, error: Error) -> None:
        error._origin = id(self)
        future, _ = self._calls.pop(call)
        if not future.done():
            future.set_exception(error)
        if isinstance(future, SendFuture):
            self._failures.watch(call, future, error)
        elif isinstance(future, CommitFuture) and error.code in (Code.DISPLACED, Code.HOLD_LOST):
            # The hold itself tells of its end, so asyncio need not log each commit that was waiting.
            _ = future.cancelled() or future.exception()

    async def _ask_provider(self) -> None:
        # An eager task would otherwise run the application's code in the middle of a batch of events.
        await asyncio.sleep(0)
        try:
            answer = records.token(True, await self._bearer.provide())
        except Exception as error:
            answer = records.token(False, f"{type(error).__name__}: {error}")
        self.exchange(answer)


def _headers(encoded: bytes) -> tuple[tuple[str, bytes], ...]:
    return tuple((header.name, header.value) for header in pb.Send.FromString(encoded).headers)


def _refusal(error: bytes) -> Refused:
    return refusal(pb.Error.FromString(error))
