"""One hold, from its attach until it is lost or let go of: what is buffered, and how far the application is.

A message counts only once it is taken. Until then it can be dropped at any moment, because a reattach asks
for everything after the last one taken. So a failover shows neither a gap nor a repeat, and a suspension
holds back even what has already arrived. An idle hold has no timer and no task.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable
from typing import TypeVar

from ._calls import DONE, OVERLOAD_PAUSE, Call, Detach, Reply
from ._engine import Engine
from ._errors import Error, Refused, Unknown, refusal
from ._limits import MAX_UINT32, MESSAGE_OVERHEAD
from ._nodes import Nodes
from ._session import Session
from ._values import Finished, Held, Message, Position, held_from, message_from, position_from
from .history import Tape
from .wire import runnel_pb2 as pb
from .wire.codes import Code

T = TypeVar("T")

# A refusal with one of these says that the shard no longer has the hold.
_ENDINGS = frozenset({Code.DISPLACED, Code.HOLD_LOST, Code.LOAN_ENDED, Code.LOAN_OVERRUN})
_START = Position()


class Holding:
    __slots__ = (
        *("engine", "session", "topic", "channel", "group", "held", "tape", "lost", "is_let_go", "deadline"),
        *("on_let_go", "_renewed", "_renewals", "finished", "_coming_end", "is_isolated", "_given_back"),
        *("known_round", "is_last_attempt", "_committed", "is_leaving", "is_untaken"),
        *("_round", "_taken", "_uncredited", "_messages", "_handed_back", "_reattach", "_waiters"),
    )

    def __init__(self, engine: Engine, session: Session, attach: pb.Call, held: Held, tape: Tape | None):
        self.engine, self.session, self.held, self.tape = engine, session, held, tape
        self.topic, self.channel, self.group = attach.topic, attach.channel, attach.group
        self.lost: Error | None = None
        self.is_let_go = False
        # For a loan: whether the application has released it, although that may not have taken effect yet.
        self.is_leaving = False
        # Whether this is a loan that the application has not got. Its detach says so, whatever causes that.
        self.is_untaken = attach.attach.HasField("loan")
        # For a loan: its latest deadline, and what frees its room.
        self.deadline = attach.attach.loan.deadline
        self.on_let_go: Callable[[], None] | None = None
        # How far this loan has to be kept apart from the client's others.
        self.is_isolated = self.is_last_attempt = False
        # For a loan: when it was granted or its last commit or extend ended, and how many are awaited.
        self._renewed, self._renewals = engine.loop.time() if self.deadline else 0.0, 0
        # For a loan: the highest commit that was asked for, or None once it has been failed or suspended.
        self._committed: Position | None = held.committed
        self._round = held.round
        # The newest round that the application has heard of, which is the one that its `fail` is about.
        self.known_round = held.round
        # The last position that the application took in this round.
        self._taken = _START
        self._uncredited = 0
        # None while it is empty, for an empty deque is most of what an idle hold would cost.
        self._messages: deque[Message] | None = None
        # What was taken for a thread that a signal kept from receiving it. It comes before all else.
        self._given_back: tuple[Message | Held | Finished, ...] = ()
        # The start of a round that the application has not heard of. It comes before the messages.
        self._handed_back: Held | None = None
        # The last position of a closed channel, which comes behind the messages up to it.
        self._coming_end: Position | None = None
        # The same once the application has taken it, until it takes more. A reattach brings it again.
        self.finished: Position | None = None
        # Deliveries are dropped until the reattach with this number is answered.
        self._reattach = 0
        self._waiters: list[asyncio.Future[None]] = []
        session.holds[held.token] = self

    def wire(self) -> pb.Call:
        """A call on the hold's behalf, which has no kind yet."""
        return pb.Call(topic=self.topic, channel=self.channel, group=self.group, token=self.held.token)

    def ask(self, wire: pb.Call, reply: Reply[T], timeout: float | None) -> asyncio.Future[T]:
        # A commit would pass over the message that the release was to give back.
        if self.is_leaving and (wire.HasField("commit") or wire.suspend.HasField("commit")):
            self.release()
        if self.lost is not None:
            return self.engine.refuse(self.lost)
        if self.deadline:
            wire.elapsed = self._elapsed()
        call = _HoldCall(wire, reply)
        call.session, call.hold = self.session, self
        future = self.engine.ask(call, timeout, tape=self.tape)
        if self.deadline and not future.done():
            kind = wire.WhichOneof("kind")
            if kind in ("commit", "extend"):
                self._renewals += 1
                self.session.neglect.renew(self.held.token, self.deadline)
                future.add_done_callback(self._end_renewal)
            if kind in ("fail", "suspend"):
                self._committed = None
            elif kind == "commit" and self._committed is not None:
                self._committed = max(self._committed, position_from(wire.commit))
        return future

    def given_up_after(self) -> Position | None:
        """The committed position, if the application has let go of this loan with the next message undone."""
        if self.lost is None or self.lost.code != Code.HOLD_LOST or self._committed is None:
            return None
        is_undone = self._committed == self.held.committed or self._taken > self._committed
        return self._committed if is_undone else None

    def detach(self, timeout: float | None) -> asyncio.Future[None]:
        if self.lost is not None:
            return self.engine.refuse(self.lost)
        call = Detach(self.wire())
        call.session = self.session
        # There is one detach at most for each hold, and refusing it would free nothing.
        future = self.engine.ask(call, timeout, tape=self.tape, is_bounded=False)
        if not future.done():
            self._end(Error(Code.HOLD_LOST))
        return future

    def release(self) -> None:
        """Like `detach`, but with nothing to report."""
        self.is_let_go = True
        self.give_up(Error(Code.HOLD_LOST))
        on_let_go, self.on_let_go = self.on_let_go, None
        if on_let_go is not None:
            on_let_go()

    def give_up(self, reason: Error) -> None:
        """Ends a hold that the shard may still have."""
        if self.lost is None:
            if self.tape is not None:
                self.tape.end(None if self.is_let_go else reason.code)
            wire = self.wire()
            wire.untaken = self.is_untaken
            Detach(wire).enqueue(self.session)
            self._end(reason)

    def lose(self, reason: Error) -> None:
        """Ends a hold that the shard no longer has."""
        if self.lost is None:
            if self.tape is not None:
                self.tape.end(reason.code)
            self._end(reason)

    def deliver(self, message: pb.Message) -> None:
        if not self._reattach:
            if self._messages is None:
                self._messages = deque()
            self._messages.append(message_from(message, self._round))
            self._wake()

    def finish(self, end: pb.Position) -> None:
        if not self._reattach and position_from(end) != self.finished:
            self._coming_end = position_from(end)
            self._wake()

    def is_readable(self) -> bool:
        return self._messages is not None

    def take(self) -> Message | Held | Finished | None:
        """Only now does a message count as received by the application."""
        # Until a reattach is answered, the channel may have been suspended.
        if self._given_back and not self._reattach:
            event, self._given_back = self._given_back[0], self._given_back[1:]
            return event
        if held := self._handed_back:
            self._handed_back, self.known_round = None, held.round
            if self.tape is not None:
                self.tape.hand_back()
            return held
        end = self._coming_end
        if end is not None and (self._messages is None or self._messages[0].position > end):
            self._coming_end, self.finished = None, end
            return Finished(end)
        if self._messages is None:
            return None
        message, self.finished = self._consume(self._messages), None
        if self.tape is not None:
            self.tape.delivery(message)
        return message

    def give_back(self, event: Message | Held | Finished) -> None:
        """Has `take` give an event again, unless a new round has begun and will bring it anyway."""
        is_current = self.finished is not None if isinstance(event, Finished) else event.round == self._round
        if self.lost is None and is_current:
            self._given_back = (event, *self._given_back)
            self._wake()

    async def changed(self) -> None:
        waiter = self.engine.loop.create_future()
        self._waiters.append(waiter)
        try:
            await waiter
        finally:
            self._waiters.remove(waiter)

    def skip_through(self, committed: pb.Position) -> None:
        """A commit can cross a redelivery on the wire. What it covers is not passed on again."""
        if self._given_back:
            self._given_back = tuple(
                event
                for event in self._given_back
                if not isinstance(event, Message) or event.position > position_from(committed)
            )
        while self._messages and self._messages[0].position <= position_from(committed):
            self._consume(self._messages)

    def take_credit(self) -> pb.Credit | None:
        cost, self._uncredited = self._uncredited, 0
        if not cost:
            return None
        shard, token = self.session.shard, self.held.token
        return pb.Credit(shard=shard, topic=self.topic, channel=self.channel, token=token, cost=cost)

    def is_idle(self) -> bool:
        """Whether its reattach can be deferred. A loan's cannot, since the leader must learn its deadline."""
        has_events = self._given_back or self._messages or self._coming_end is not None
        return not (has_events or self._reattach or self.deadline)

    def restart(self) -> None:
        """Drops what is buffered, and asks for it again behind every call made so far."""
        if self.lost is not None:
            return
        self._withdraw_reattach()
        self._messages, self._coming_end, self._uncredited = None, None, 0
        wire = self.wire()
        reattach = wire.reattach
        reattach.window, reattach.round = self.engine.settings.window, self._round
        reattach.deadline, reattach.elapsed = self.deadline, self._elapsed()
        reattach.taken.life, reattach.taken.seq = self._taken
        call = _Reattach(wire, DONE)
        call.hold = self
        call.enqueue(self.session)
        self._reattach = call.number

    def handle_reattached(self, answer: pb.Answer) -> None:
        """Only the latest reattach is awaited, so this is the answer to that one."""
        kind = answer.WhichOneof("kind")
        if kind == "held":
            self._reattach = 0
            if answer.held.round != self._round:
                self._handed_back = held_from(answer.held)
                self._round, self._taken, self.finished = answer.held.round, _START, None
                self._given_back = ()
            self._wake()
            return
        error = refusal(answer.refused) if kind == "refused" else Error(Code.BAD_FRAME)
        if error.code in _ENDINGS:
            self.handle_disowned(error)
        elif error.code == Code.OVERLOADED:
            self.engine.loop.call_later(OVERLOAD_PAUSE, self._repeat_reattach, self._reattach)
        else:
            self.give_up(error)

    def handle_disowned(self, error: Error) -> None:
        """One of its calls has been refused because the hold is over."""
        if self.deadline and error.code in (Code.HOLD_LOST, Code.DISPLACED):
            # A failover has swallowed the news that the loan ended.
            self.lose(Error(Code.LOAN_ENDED))
        else:
            self.lose(Error(error.code, error.message))

    def _withdraw_reattach(self) -> None:
        """Gives up its reattach, whether that has been made or deferred."""
        self.session.withdraw(self._reattach)
        self.session.deferred.pop(self.held.token, None)

    def _elapsed(self) -> int:
        """The milliseconds of a loan's deadline that have certainly passed."""
        if not self.deadline or self._renewals:
            return 0
        return min(int((self.engine.loop.time() - self._renewed) * 1000), MAX_UINT32)

    def _end_renewal(self, _: object) -> None:
        self._renewed, self._renewals = self.engine.loop.time(), self._renewals - 1

    def _repeat_reattach(self, refused: int) -> None:
        if self._reattach == refused:
            self.restart()

    def _consume(self, messages: deque[Message]) -> Message:
        message = messages.popleft()
        if not messages:
            self._messages = None
        self._taken = message.position
        self._uncredited += MESSAGE_OVERHEAD + len(message.body)
        for name, value in message.headers:
            self._uncredited += len(name.encode()) + len(value)
        if 2 * self._uncredited >= self.engine.settings.window:
            self.session.credit(self)
        return message

    def _end(self, reason: Error) -> None:
        self._withdraw_reattach()
        del self.session.holds[self.held.token]
        self.session.neglect.end(self.held.token)
        self.lost, self._messages, self._handed_back, self._uncredited = reason, None, None, 0
        self._coming_end, self._given_back = None, ()
        self._wake()

    def _wake(self) -> None:
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)


class _HoldCall(Call[T]):
    __slots__ = ("hold",)
    hold: Holding

    def succeed(self, answer: pb.Answer) -> None:
        if self.wire.HasField("commit"):
            self.hold.skip_through(self.wire.commit)
        super().succeed(answer)

    def fail(self, error: Error) -> None:
        super().fail(error)
        if isinstance(error, Refused) and error.code in _ENDINGS:
            self.hold.handle_disowned(error)


class _Reattach(Call[None]):
    __slots__ = ("hold",)
    hold: Holding

    def handle_answer(self, answer: pb.Answer) -> None:
        self.hold.handle_reattached(answer)


class Attach(Call[Holding]):
    """A hold that is granted when nobody awaits it any more is given back."""

    __slots__ = ("_engine", "tape")

    def __init__(self, engine: Engine, wire: pb.Call) -> None:
        wire.attach.window = engine.settings.window
        super().__init__(wire, Reply("held", self._hold))
        self._engine = engine
        recorder = engine.settings.recorder
        self.tape = recorder.tape(wire) if recorder and not wire.attach.HasField("loan") else None

    def succeed(self, answer: pb.Answer) -> None:
        if self._caller is None:
            # The history has it as unknown.
            self.tape = None
        future, hold = self._end(answer), self._hold(answer)
        if future is None:
            return hold.release()
        future.set_result(hold)
        if not self._engine.is_running:
            hold.give_up(Error(Code.CLOSED))

    def expire(self, nodes: Nodes) -> None:
        if self.wire.attach.HasField("loan"):
            # The shard counts an offer against the member until it is answered, so this must still be sent.
            return self.fail(Unknown(Code.DEADLINE))
        super().expire(nodes)
        if self.is_sent and self.session is not None:
            self.session.watch_for_answer(self)

    def _hold(self, answer: pb.Answer) -> Holding:
        assert self.session is not None
        holding = Holding(self._engine, self.session, self.wire, held_from(answer.held), self.tape)
        holding.is_isolated, holding.is_last_attempt = answer.held.isolated, answer.held.last_attempt
        return holding
