"""A call's life, from the moment it is made to its one ending.

A call is refused only if the shard says so, if it changes nothing or has never been written to a socket, or
if it is a send behind one that was refused. Once it has ended it is never sent again, but for a detach, which
is never reported refused while it may be.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from ._errors import Error, Refused, Unknown, refusal
from ._nodes import Nodes
from ._pipelines import Pipelines
from ._session import Session
from ._values import channel_from, page_from, paused_from, position_from
from .wire import runnel_pb2 as pb
from .wire.codes import Code

T = TypeVar("T")

# How long to wait before repeating a call of the library's own that an overloaded node refused.
OVERLOAD_PAUSE = 0.1
_ONLY_LOOK = frozenset({"read", "follow", "inspect", "list", "describe", "reattach", "join"})
# `EARLIER_SEND_REFUSED` can overtake the earlier send's own answer, which decides what becomes of both.
_REPEATABLE = frozenset({pb.OVERLOADED, pb.EARLIER_SEND_REFUSED})


@dataclass(frozen=True)
class Reply(Generic[T]):
    """The kind of answer that a call expects, and what the application gets of it."""

    kind: str
    convert: Callable[[pb.Answer], T]


SENT = Reply("sent", lambda answer: position_from(answer.sent))
DONE: Reply[None] = Reply("done", lambda _: None)
PAUSED = Reply("paused", lambda answer: paused_from(answer.paused))
PAGE = Reply("page", lambda answer: page_from(answer.page))
CHANNEL = Reply("channel", lambda answer: channel_from(answer.channel))
LISTING = Reply(
    "listing", lambda answer: ([*map(channel_from, answer.listing.channels)], answer.listing.next)
)


class Budget:
    """Bounds the application's unanswered calls."""

    def __init__(self, max_calls: int, max_bytes: int) -> None:
        self.calls, self.bytes = 0, 0
        self._max_calls, self._max_bytes = max_calls, max_bytes

    def check(self, size: int) -> None:
        if self.calls >= self._max_calls or (size and self.bytes >= self._max_bytes):
            message = "the client has too many unanswered calls; wait for some, or raise its bounds"
            raise Refused(Code.OVERLOADED, message)


class Call(Generic[T]):
    """Until it is given a caller it is the library's own, which has no deadline and tells nobody."""

    __slots__ = (
        "wire",
        "reply",
        "size",
        "number",
        "is_sent",
        "waits_until",
        "session",
        "record",
        "pipelines",
        "_caller",
    )

    def __init__(self, wire: pb.Call, reply: Reply[T], size: int = 0) -> None:
        self.wire, self.reply, self.size = wire, reply, size
        self.number = 0
        self.is_sent = False
        # For a follow: when its wait is over, however often it is sent.
        self.waits_until: float | None = None
        # None until the cluster's description has come.
        self.session: Session | None = None
        # Writes the ending to a history.
        self.record: Callable[[pb.Answer | Error], None] | None = None
        # Set for a send or an append.
        self.pipelines: Pipelines | None = None
        self._caller: tuple[asyncio.Future[T], asyncio.TimerHandle, Budget] | None = None

    def set_caller(self, future: asyncio.Future[T], timer: asyncio.TimerHandle, budget: Budget) -> None:
        self._caller = (future, timer, budget)
        budget.calls += 1
        budget.bytes += self.size

    def enqueue(self, session: Session) -> None:
        self.session = session
        if self.pipelines is None:
            session.push(self)
        else:
            self.pipelines.enqueue(self, session)

    def may_have_taken_effect(self) -> bool:
        return self.is_sent and self.wire.WhichOneof("kind") not in _ONLY_LOOK

    def handle_answer(self, answer: pb.Answer) -> None:
        kind = answer.WhichOneof("kind")
        if kind == self.reply.kind:
            self.succeed(answer)
        elif kind == "refused" and self.pipelines is not None and answer.refused.code in _REPEATABLE:
            self.pipelines.repeat_later(self, refusal(answer.refused))
        elif kind == "unknown":
            cause = refusal(answer.unknown)
            self.fail(Unknown(cause.code, cause.message))
        else:
            self.fail(refusal(answer.refused) if kind == "refused" else Unknown(Code.BAD_FRAME))

    def expire(self, nodes: Nodes) -> None:
        """The deadline has passed."""
        if self.pipelines is not None and self.pipelines.expire_if_waiting(self):
            return
        if self.session is not None:
            self.session.withdraw(self.number)
        if self.may_have_taken_effect():
            self.fail(Unknown(Code.DEADLINE))
        else:
            self.fail(Refused(Code.UNAVAILABLE, nodes.unavailable()))

    def is_awaited(self) -> bool:
        return self._caller is not None

    def give_up(self, code: Code, message: str = "") -> None:
        """Ends a call that will never be sent again."""
        self.fail(Unknown(code, message) if self.may_have_taken_effect() else Refused(code, message))

    def succeed(self, answer: pb.Answer) -> None:
        if future := self._end(answer):
            future.set_result(self.reply.convert(answer))
        if self.pipelines is not None:
            self.pipelines.end(self, None)

    def fail(self, error: Error) -> None:
        if future := self._end(error):
            future.set_exception(error)
        if self.pipelines is not None:
            self.pipelines.end(self, error)

    def _end(self, outcome: pb.Answer | Error) -> asyncio.Future[T] | None:
        """Frees what the call counted for, and returns its future unless that has been cancelled."""
        if self._caller is None:
            return None
        (future, timer, budget), self._caller = self._caller, None
        timer.cancel()
        budget.calls -= 1
        budget.bytes -= self.size
        if self.record is not None:
            self.record(outcome)
        return None if future.done() else future


class Detach(Call[None]):
    """The shard keeps a token until it is detached, so this goes on trying when its caller has gone."""

    __slots__ = ()

    def __init__(self, wire: pb.Call) -> None:
        wire.detach.SetInParent()
        super().__init__(wire, DONE)

    def expire(self, nodes: Nodes) -> None:
        self.fail(Unknown(Code.DEADLINE))

    def fail(self, error: Error) -> None:
        if error.code == Code.OVERLOADED and self.session is not None:
            error = Unknown(error.code, error.message)
            asyncio.get_running_loop().call_later(OVERLOAD_PAUSE, Detach(self.wire).enqueue, self.session)
        super().fail(error)


AnyCall = Call[Any]
