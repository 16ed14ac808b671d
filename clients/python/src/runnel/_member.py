"""A member of a pool: it is joined in every shard, counts its room across them, and answers their offers.

It never has more loans than room, counting those on their way and those that the application has not taken.
A shard that was turned down for want of room waits in a queue, so each has its turn.

A new member asks one random shard for its first loan before it joins the others. Otherwise the nearest shards
would always answer first, and workers that live for a few loans would serve no other.
"""

from __future__ import annotations

import asyncio
import random
from collections import deque
from itertools import islice

from ._calls import DONE, OVERLOAD_PAUSE, Call
from ._engine import Engine, decline
from ._errors import Error, refusal
from ._holding import Attach, Holding
from ._limits import MAX_UINT32
from ._nodes import Description
from ._session import Session
from .history import Tape, now
from .wire import runnel_pb2 as pb
from .wire.codes import Code

# A borrow or a join that is unanswered for this long stops counting against the room. Otherwise one shard
# whose leader has died would keep the member from all the others.
PATIENCE = 0.5

# An application may seed the shared generator alike in each of its workers.
_random = random.SystemRandom()


class Member:
    def __init__(self, engine: Engine, join: pb.Call, loan: pb.Loan, room: int) -> None:
        engine.last_member += 1
        self.engine = engine
        self.has_left = False
        # Why it has left, unless the application wanted it to.
        self.failure: Error | None = None
        # Loans that the application has not taken yet, each with the time of its offer.
        self.loans: deque[tuple[Holding, int]] = deque()
        self.changed = asyncio.Event()
        self._number = join.join.member = loan.member = engine.last_member
        self._join, self._loan = join, loan
        self._room = self._free = room
        self._sessions: dict[int, Session] = {}
        # The number of each session's unanswered join.
        self._joins: dict[Session, int] = {}
        # The joins among them that still count against the room.
        self._asking: dict[Session, asyncio.TimerHandle] = {}
        self._passed: dict[Session, None] = {}
        # No other shard is joined until this one has answered a borrow, has nothing to offer, or is late.
        self._first: Session | None = None
        if not engine.is_running:
            self.leave(Error(engine.closed_by))
            return
        if engine.settings.recorder is not None:
            engine.settings.recorder.join(join, loan, room)
        engine.pools[self._number] = (self._learn, self.leave)
        if engine.nodes.description is not None:
            self._learn(engine.nodes.description)

    def join(self, session: Session) -> None:
        if self.has_left or not session.is_open or self._first not in (None, session):
            return
        self._forget_join(session)
        self._passed.pop(session, None)
        call = _Join(pb.Call(), DONE)
        call.wire.CopyFrom(self._join)
        # Even without room, for only an offer can put the shard in the queue.
        call.wire.join.room = min(max(self._free, 1), MAX_UINT32)
        call.member = self
        call.enqueue(session)
        self._joins[session] = call.number
        self._asking[session] = self.engine.loop.call_later(PATIENCE, self._stop_counting, session)

    def handle_joined(self, session: Session, answer: pb.Answer) -> None:
        self._forget_join(session)
        kind = answer.WhichOneof("kind")
        if kind != "done":
            error = refusal(answer.refused) if kind == "refused" else Error(Code.BAD_FRAME)
            if not self._may_pass(error):
                return self.leave(error)
            self.engine.loop.call_later(OVERLOAD_PAUSE, self.join, session)
        # Offers come ahead of the answer, so any that were taken have taken room by now.
        if self._free == self._room:
            self.end_head_start()
        self.ask_for_more()

    def _may_pass(self, refused: Error) -> bool:
        """One node that has yet to hear of the group must not end a member that all the others serve."""
        description = self.engine.nodes.description
        if refused.code not in (Code.UNKNOWN_TOPIC, Code.UNKNOWN_GROUP) or description is None:
            return refused.code == Code.OVERLOADED
        wanted = (self._join.topic or b"default", self._join.group or b"default")
        topics = description.cluster.topics
        return wanted in ((it.name.encode(), group.name.encode()) for it in topics for group in it.groups)

    @property
    def keeps_alive(self) -> bool:
        return self._join.join.keeps_alive

    def handle_offer(self, session: Session, offer: pb.Offer) -> None:
        if self.engine.isolation.declines(offer):
            session.tell(decline(session.shard, self._number, offer, leave=False, has_isolated=True))
            return
        if not self.take_room():
            session.tell(decline(session.shard, self._number, offer, leave=False))
            self._passed.setdefault(session)
            return
        wire = pb.Call(
            topic=self._join.topic, group=self._join.group, channel=offer.channel, token=offer.token
        )
        wire.attach.loan.CopyFrom(self._loan)
        borrow = _Borrow(self, session, wire)
        if delay := self.engine.isolation.begin(borrow, offer, self.engine.loop.time()):
            self.engine.loop.call_later(delay, borrow.ask)
        else:
            borrow.ask()

    def take_room(self) -> bool:
        if not self._free:
            return False
        self._free -= 1
        return True

    def free_room(self) -> None:
        self._free += 1
        self.ask_for_more()

    def tape_for(self, loan: Holding, since: int) -> Tape | None:
        recorder = self.engine.settings.recorder
        return recorder.loan(loan.wire(), loan.held, self._number, since) if recorder else None

    def ask_for_more(self) -> None:
        """A shard's offers come ahead of its answer, so this asks one after another until one has work."""
        if not (self._passed and self._free and self.engine.is_running):
            return
        wanted = self._free - sum(session.is_open for session in self._asking)
        for session in list(islice((session for session in self._passed if session.is_open), max(wanted, 0))):
            self.join(session)

    def leave(self, failure: Error | None = None) -> None:
        if self.has_left:
            return
        self.has_left, self.failure = True, failure
        if self.engine.pools.pop(self._number, None) and self.engine.settings.recorder is not None:
            self.engine.settings.recorder.leave(self._number)
        for session in self._sessions.values():
            del session.members[self._number]
            self._forget_join(session)
            session.tell(decline(session.shard, self._number, None, leave=True))
        while self.loans:
            self.loans.popleft()[0].release()
        self.changed.set()

    def _learn(self, description: Description) -> None:
        shards = [shard for shard in description.data_shards if shard not in self._sessions]
        _random.shuffle(shards)
        if len(shards) > 1 and not self._sessions:
            self._first = self.engine.session(shards[0])
            self.engine.loop.call_later(PATIENCE, self.end_head_start)
        for shard in shards:
            session = self._sessions[shard] = self.engine.session(shard)
            session.members[self._number] = self
            self.join(session)
            session.seek_if_idle()

    def end_head_start(self) -> None:
        first, self._first = self._first, None
        if first is not None:
            for session in self._sessions.values():
                if session is not first:
                    self.join(session)

    def _forget_join(self, session: Session) -> None:
        session.withdraw(self._joins.pop(session, 0))
        if timer := self._asking.pop(session, None):
            timer.cancel()

    def _stop_counting(self, session: Session) -> None:
        del self._asking[session]
        self.ask_for_more()


class _Borrow:
    """An offer that has been taken, and the room that is kept for it."""

    def __init__(self, member: Member, session: Session, wire: pb.Call) -> None:
        self._member, self._session, self._wire = member, session, wire
        self._since, self._has_room = now(), True

    def ask(self) -> None:
        engine = self._member.engine
        if self._member.has_left or not engine.is_running:
            return self._give_up_room()
        call = Attach(engine, self._wire)
        call.session = self._session
        self._timer = engine.loop.call_later(PATIENCE, self._give_up_room)
        # The shard bounds its offers, and none may go unanswered.
        engine.ask(call, None, is_bounded=False).add_done_callback(self.handle_ending)

    def handle_ending(self, future: asyncio.Future[Holding]) -> None:
        self._timer.cancel()
        self._member.end_head_start()
        if future.exception() is not None:
            return self._give_up_room()
        member, loan = self._member, future.result()
        # The answer may be late, or the channel may have become isolated since the offer.
        has_rival = loan.is_isolated and member.engine.isolation.has_rival(self)
        if member.has_left or has_rival or not (self._has_room or member.take_room()):
            loan.release()
            return self._give_up_room()
        member.engine.isolation.add(self, loan.is_isolated, loan.is_last_attempt)
        if member.keeps_alive and loan.lost is None:
            loan.session.neglect.watch(loan.held.token, loan.deadline)
        self._has_room, loan.on_let_go = True, self._give_up_room
        member.loans.append((loan, self._since))
        member.changed.set()

    def _give_up_room(self) -> None:
        self._member.engine.isolation.remove(self)
        if self._has_room:
            self._has_room = False
            self._member.free_room()


class _Join(Call[None]):
    __slots__ = ("member",)
    member: Member

    def handle_answer(self, answer: pb.Answer) -> None:
        assert self.session is not None
        self.member.handle_joined(self.session, answer)
