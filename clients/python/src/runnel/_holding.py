"""One hold, from its attach until it is lost or let go of.

The core buffers its messages, and keeps copies of the next few here, so that taking one needs no exchange. A
message counts only once it is taken. Until then the core may revoke the copy, as it does for a failover or a
suspension. An idle hold has no timer and no task.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import TypeVar

from . import _records as records
from ._engine import CommitFuture, Engine
from ._errors import Error, Refused
from ._receipts import Receipts
from ._values import Finished, Held, Message, Position, held_from, message_from, position_from
from .wire import runnel_pb2 as pb
from .wire.codes import Code

T = TypeVar("T")
Event = Message | Held | Finished


class Holding:
    __slots__ = (
        *("engine", "topic", "channel", "group", "held", "lost", "is_let_go", "is_leaving", "given_up_after"),
        *("finished", "_id", "_is_loan", "_round", "_messages", "_has_more", "_took", "waiters"),
        "_receipts",
    )

    def __init__(
        self,
        engine: Engine,
        topic: bytes,
        channel: bytes,
        group: bytes,
        id: int,
        held: Held,
        is_loan: bool = False,
    ) -> None:
        self.engine, self.held = engine, held
        self.topic, self.channel, self.group = topic, channel, group
        self.lost: Error | None = None
        self.is_let_go = False
        # For a loan: whether the application has released it, although that may not have taken effect yet.
        self.is_leaving = False
        # The committed position, if the application has let go of this loan with the next message undone.
        self.given_up_after: Position | None = None
        # The end of a closed channel once the application has taken it, until it takes more.
        self.finished: Position | None = None
        self._id, self._is_loan = id, is_loan
        # The newest round that the application has heard of.
        self._round = held.round
        # The core keeps this short, and an empty deque would be most of what an idle hold costs.
        self._messages: list[Message] = []
        # Whether the core may have something behind those.
        self._has_more = False
        # The core's answer to a `Take`, during that exchange.
        self._took: Event | None = None
        self.waiters: list[asyncio.Future[None]] = []
        self._receipts = Receipts(engine.loop)
        engine.holds[id] = self

    def commit(self, life: int, seq: int, timeout: float | None) -> asyncio.Future[None]:
        """Raises `Refused` if it is refused on the spot."""
        self._check(commits=True)
        self._receipts.check_commit(life, seq, self.finished)
        future = CommitFuture(loop=self.engine.loop)
        future.holding = self
        return self.engine.call(future, None, timeout, records.commit_lazily, self._id, life, seq)

    def hasten_commits(self) -> None:
        self.engine.queue(records.hasten(self._id))

    def ask(
        self, wire: pb.Call, convert: Callable[[pb.Answer], T], timeout: float | None
    ) -> asyncio.Future[T]:
        """Makes any other call on the hold's behalf."""
        engine = self.engine
        future: asyncio.Future[T] = engine.loop.create_future()
        try:
            call = wire.suspend if wire.HasField("suspend") else wire
            self._check(commits=call.HasField("commit"))
            if call.HasField("commit"):
                self._receipts.check_commit(call.commit.life, call.commit.seq, self.finished)
            engine.call(future, convert, timeout, records.call_hold, self._id, wire.SerializeToString())
        except Refused as error:
            return engine.refuse(error)
        engine.exchange()
        if wire.HasField("detach"):
            self.is_let_go = True
            self.lose(Error(Code.HOLD_LOST))
        return future

    def release(self) -> None:
        """Like `detach`, but with nothing to report."""
        was_let_go, self.is_let_go = self.is_let_go, True
        if not was_let_go and (self.lost is None or self._is_loan):
            self.engine.exchange(records.release(self._id))
            self.lose(Error(Code.HOLD_LOST))

    def is_readable(self) -> bool:
        return bool(self._messages) or self._has_more

    def is_idle(self) -> bool:
        """Whether there is nothing to do but wait for a change."""
        return not (self._messages or self._has_more or self.lost or self.is_leaving)

    def take_copy(self) -> Message | None:
        if not self._messages:
            return None
        message, self.finished = self._messages.pop(0), None
        self.engine.queue(records.taken(self._id))
        self._receipts.give(message)
        return message

    def take(self) -> Event | None:
        """Only now does a message count as received by the application."""
        event: Event | None = self.take_copy()
        if event is None and self._has_more:
            self._has_more = False
            self.engine.exchange(records.take(self._id))
            event, self._took = self._took, None
            if event is not None:
                self.finished = event.end if isinstance(event, Finished) else None
            if isinstance(event, Message):
                self._receipts.give(event)
        return event

    def give_back(self, event: Event) -> None:
        """Has `take` give an event again, unless a new round has begun and will bring it anyway."""
        if self.lost is None and not (isinstance(event, Finished) and self.finished is None):
            round = self._round if isinstance(event, Finished) else event.round
            self.engine.exchange(records.give_back(self._id, round, _encode(event)))

    def add_waiter(self) -> asyncio.Future[None]:
        """A future that is done at the next change. Its caller must remove it from `waiters`."""
        waiter = self.engine.loop.create_future()
        self.waiters.append(waiter)
        return waiter

    async def changed(self) -> None:
        waiter = self.add_waiter()
        try:
            await waiter
        finally:
            self.waiters.remove(waiter)

    def deliver(self, message: Message) -> None:
        self._messages.append(message)
        self._wake()

    def handle_more(self) -> None:
        self._has_more = True
        self._wake()

    def handle_took(self, event: pb.Followed, round: int) -> None:
        self._round = round
        if event.messages:
            self._took = message_from(event.messages[0], round)
        elif event.HasField("held"):
            self._took = held_from(event.held)
        else:
            self._took = Finished(position_from(event.end))

    def revoke(self) -> None:
        self._messages.clear()
        self._has_more = False

    def lose(self, reason: Error) -> None:
        if self.lost is None:
            self.lost = reason
            self.revoke()
            del self.engine.holds[self._id]
            self._wake()

    def _check(self, commits: bool) -> None:
        self.engine.abort_if_forked()
        # A commit would pass over the message that the release was to give back.
        if self.is_leaving and commits:
            self.release()
        if self.lost is not None:
            raise Refused(self.lost.code, self.lost.message)

    def _wake(self) -> None:
        for waiter in self.waiters:
            if not waiter.done():
                waiter.set_result(None)


def _encode(event: Event) -> bytes:
    """An event in the form in which `Took` has it."""
    wire = pb.Followed()
    if isinstance(event, Message):
        headers = [pb.Header(name=name, value=value) for name, value in event.headers]
        message = wire.messages.add(time=event.time_ms, body=event.body, headers=headers)
        message.position.life, message.position.seq = event.position
    elif isinstance(event, Held):
        held, paused = wire.held, event.paused
        held.token, held.round = event.token, event.round
        held.committed.life, held.committed.seq = event.committed
        held.paused.suspended_until, held.paused.retry_at = paused.suspended_until_ms, paused.retry_at_ms
        held.paused.attempts, held.paused.parked = paused.attempts, paused.parked
    else:
        wire.end.life, wire.end.seq = event.end
    return wire.SerializeToString()
