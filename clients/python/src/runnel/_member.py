"""A member of a pool. The core borrows its loans, and keeps each until the application takes it."""

from __future__ import annotations

import asyncio

from . import _records as records
from ._engine import Engine
from ._errors import Error
from ._holding import Holding
from ._values import Held
from .wire import runnel_pb2 as pb
from .wire.codes import Code


class Member:
    def __init__(self, engine: Engine, wire: pb.Call, loan: pb.Loan, room: int) -> None:
        self.engine = engine
        self.has_left = False
        # Why it has left, unless the application wanted it to.
        self.failure: Error | None = None
        self.changed = asyncio.Event()
        self._id = engine.last_member = engine.last_member + 1
        self._topic, self._group = wire.topic, wire.group
        # The core's answer to a `TakeLoan`, during that exchange.
        self._lent: Holding | None = None
        engine.abort_if_forked()
        engine.members[self._id] = self
        prefix, keeps_alive = wire.join.prefix, wire.join.keeps_alive
        engine.exchange(
            records.join(
                self._id, wire.topic, wire.group, prefix, room, loan.deadline, loan.turn, keeps_alive
            )
        )
        if self.has_left:
            self.failure = self.failure or Error(Code.CLOSED)

    def take(self) -> Holding | None:
        """The oldest loan that has not ended while it waited for the application."""
        self.engine.exchange(records.take_loan(self._id))
        loan, self._lent = self._lent, None
        return loan

    def leave(self) -> None:
        if not self.has_left:
            self.engine.exchange(records.leave(self._id))
            self.end(None)

    def handle_lent(self, hold: int, channel: bytes, held: Held) -> None:
        self._lent = Holding(self.engine, self._topic, channel, self._group, hold, held, is_loan=True)

    def end(self, failure: Error | None) -> None:
        self.has_left, self.failure = True, failure
        self.engine.members.pop(self._id, None)
        self.changed.set()
