"""The client's side of its session in one shard: its calls in order, and the search for its leader.

Calls leave in the order of their numbers, from the lowest unanswered one each time the shard is opened, and
never further than `MAX_AWAITED` above that one. Failover is driven by news: the client is connected to all of
the shard's nodes, and follows the winner's `route` at once. Asking the nodes in turn is only the fallback.
The shard keeps no outcome for a follow, so one that waits holds nothing back.
"""

from __future__ import annotations

import asyncio
import time
from collections import OrderedDict
from typing import Protocol

from ._connection import SWEEP, Connection
from ._errors import Error
from ._limits import MAX_AWAITED, RESERVED_OUTCOMES, millis
from ._neglect import Neglect
from ._nodes import Nodes
from .wire import runnel_pb2 as pb
from .wire.codes import Code

# The pause after a node refuses to open a shard. It doubles with each refusal, up to the longest.
FIRST_PAUSE = 0.01
LONGEST_PAUSE = 0.25
# A node that answers pings but not an `Open` is given up after 3 s. They are counted in steps,
# so that a client whose event loop was blocked does not blame the node.
OPEN_PATIENCE_SWEEPS = 12
# More than a request takes in a frame beside its message.
REQUEST_BYTES = 1 << 10
# 2^32 divided by the golden ratio, the usual multiplier for hashing.
SALT_MULTIPLIER = 0x9E3779B1


class Queued(Protocol):
    """A call, as its session sees it."""

    wire: pb.Call
    size: int
    number: int
    is_sent: bool
    waits_until: float | None

    def may_have_taken_effect(self) -> bool: ...
    def handle_answer(self, answer: pb.Answer) -> None: ...
    def give_up(self, code: Code) -> None: ...


class Holding(Protocol):
    """A hold, as its session sees it."""

    def deliver(self, message: pb.Message) -> None: ...
    def finish(self, end: pb.Position) -> None: ...
    def is_idle(self) -> bool: ...
    def restart(self) -> None: ...
    def lose(self, reason: Error) -> None: ...
    def give_up(self, reason: Error) -> None: ...
    def take_credit(self) -> pb.Credit | None: ...


class Borrowing(Protocol):
    """A member of a pool, as each of its sessions sees it."""

    def join(self, session: Session) -> None: ...
    def handle_offer(self, session: Session, offer: pb.Offer) -> None: ...
    def ask_for_more(self) -> None: ...


class Release:
    """Tells a shard to drop the outcomes of a finished burst of calls, which count against a budget.

    Nobody awaits it. If it fails, the session's next call does the same job.
    """

    def __init__(self) -> None:
        self.wire = pb.Call(release=pb.Empty())
        self.size = self.number = 0
        self.is_sent = False
        self.waits_until: float | None = None

    def may_have_taken_effect(self) -> bool:
        return self.is_sent

    def handle_answer(self, answer: pb.Answer) -> None:
        pass

    def give_up(self, code: Code) -> None:
        pass


class Session:
    def __init__(self, shard: int, nodes: Nodes) -> None:
        self.shard = shard
        # Where the shard is open or opening.
        self.connection: Connection | None = None
        self.is_open = False
        self.calls: OrderedDict[int, Queued] = OrderedDict()
        self.follows: dict[int, Queued] = {}
        # By token, the holds that are not lost. Invitations that name no hold take them from the end.
        self.holds: OrderedDict[int, Holding] = OrderedDict()
        # By token, the holds that wait for the leader's invitation to reattach.
        self.deferred: dict[int, Holding] = {}
        self.members: dict[int, Borrowing] = {}
        self.neglect = Neglect()
        # How often a call has had to be sent again.
        self.retries = 0
        self._nodes = nodes
        # The calls that have not been sent since the shard was opened.
        self._unsent: OrderedDict[int, Queued] = OrderedDict()
        self._credits: dict[Holding, None] = {}
        # Attaches that are past their deadline but may yet be answered, with a token to give back.
        self._abandoned: OrderedDict[int, Queued] = OrderedDict()
        self._is_blocked = False
        # Whether the shard may remember more outcomes for this session than it reserves for each.
        self._needs_release = False
        self._last_number = 0
        # The highest number of a call that has been written to a socket.
        self._last_sent = 0
        # A running hash of the times of all calls, which soon differs between two copies of the client.
        self._salt = 0
        self._id: int | None = None
        self._term = 0
        self._attempt = 0
        # Whether the last node that was asked gave reason to doubt the known leader.
        self._doubt = False
        self._pause = FIRST_PAUSE
        self._turn = 0
        self._timer: asyncio.TimerHandle | None = None

    def is_needed(self) -> bool:
        return bool(self.calls or self.follows or self.holds or self.members)

    def unanswered(self) -> list[Queued]:
        """Calls and follows, in order."""
        return sorted([*self.calls.values(), *self.follows.values()], key=lambda call: call.number)

    def push(self, call: Queued) -> None:
        """Gives a call its number."""
        self._last_number = number = self._last_number + 1
        call.number = call.wire.number = number
        call.wire.shard = self.shard
        call.wire.salt = self._salt = (self._salt * SALT_MULTIPLIER + time.time_ns()) & 0xFFFFFFFF
        (self.calls if call.waits_until is None else self.follows)[number] = call
        if self.is_open and self.connection:
            self._unsent[number] = call
            self.connection.enlist(self)
        else:
            self.seek_if_idle()

    def withdraw(self, number: int) -> Queued | None:
        """Stops awaiting a call, which may make room for later ones."""
        self._unsent.pop(number, None)
        if self._is_blocked and self.connection:
            self._is_blocked = False
            self.connection.enlist(self)
        return self.calls.pop(number, None) or self.follows.pop(number, None)

    def watch_for_answer(self, call: Queued) -> None:
        """Passes on the answer to a call that has been withdrawn, if that comes after all."""
        if self.is_open:
            self._abandoned[call.number] = call
            if len(self._abandoned) > MAX_AWAITED:
                self._abandoned.popitem(last=False)

    def credit(self, hold: Holding) -> None:
        if self.is_open and self.connection:
            self._credits[hold] = None
            self.connection.enlist(self)

    def tell(self, request: pb.Request) -> None:
        """Sends what means something only while the shard is open."""
        if self.is_open and self.connection:
            self.connection.send(request)

    def fill(self, connection: Connection, frame: pb.ClientFrame, room: int) -> int:
        if not self.is_open or connection is not self.connection:
            return room
        add = frame.requests.add
        while self._credits and room > 0:
            if credit := self._credits.popitem()[0].take_credit():
                add(credit=credit)
                room -= REQUEST_BYTES
        lowest = next(iter(self.calls), self._last_number + 1)
        while self._unsent and room > 0:
            number = next(iter(self._unsent))
            if number - lowest > MAX_AWAITED:
                self._is_blocked = True
                break
            call = self._unsent.pop(number)
            self._last_sent = max(self._last_sent, number)
            self.retries += call.is_sent
            call.is_sent, call.wire.awaited = True, max(number - lowest, 0)
            self._needs_release |= number - lowest >= RESERVED_OUTCOMES
            if call.waits_until is not None:
                left = millis(max(call.waits_until - asyncio.get_running_loop().time(), 0))
                call.wire.follow.wait = min(call.wire.follow.wait, left)
            add().call.CopyFrom(call.wire)
            room -= REQUEST_BYTES + call.size
        return room

    def handle_answer(self, answer: pb.Answer) -> None:
        number = answer.number
        if call := self.withdraw(number) or self._abandoned.pop(number, None):
            call.handle_answer(answer)
        if self._needs_release and self.is_open and not self.calls:
            self._needs_release = False
            self.push(Release())

    def is_used_by_a_copy(self, connection: Connection, opened: pb.Opened) -> bool:
        """Whether the shard has seen a call that this client never sent, which only a copy can have made."""
        return self._expects(connection, opened) and opened.last_call > self._last_sent

    def handle_opened(self, connection: Connection, opened: pb.Opened) -> None:
        if not self._expects(connection, opened):
            return
        if self._known_term() > opened.term:
            # It has been replaced, and does not know yet.
            return self._seek_later(doubt=False)
        assert connection.node is not None
        self._nodes.leaders[self.shard] = (opened.term, connection.node)
        self._set_timer(None)
        self._doubt, self._pause = False, FIRST_PAUSE
        self.is_open, self._term = True, max(self._term, opened.term)
        is_forgotten, self._id = self._id not in (None, opened.session), opened.session
        self._unsent = OrderedDict((call.number, call) for call in self.unanswered())
        if is_forgotten:
            reason = "the client was away for so long that the hold has ended; attach again"
            self.forget(Code.SESSION_FORGOTTEN, reason)
        for token, hold in list(self.holds.items()):
            if opened.invites and hold.is_idle():
                self.deferred[token] = hold
            else:
                hold.restart()
        for member in list(self.members.values()):
            member.join(self)
        connection.enlist(self)

    def handle_invite(self, invite: pb.Invite) -> None:
        for token in invite.tokens:
            if hold := self.deferred.get(token):
                hold.restart()
        for _ in range(min(invite.others, len(self.deferred))):
            token, hold = self.deferred.popitem()
            # The next leader invites this hold last, so that repeated handovers starve no hold.
            self.holds.move_to_end(token, last=False)
            hold.restart()
        if invite.wants_report:
            self.tell(pb.Request(deferred=pb.Deferred(shard=self.shard, holds=len(self.deferred))))

    def handle_closed(self, connection: Connection, route: pb.Route) -> None:
        if connection is self.connection:
            self._seek_later(doubt=route.leader == 0 or route.term < self._known_term())

    def follow(self, leader: int, is_news: bool = False) -> None:
        """Goes to the known leader, unless an `Open` is already on its way there."""
        self._doubt = False
        if is_news:
            self._pause = FIRST_PAUSE
            self._nodes.connect_to_leader(leader)
        if self.is_open or self.connection is None or self.connection is not self._nodes.welcomed(leader):
            self.seek()

    def is_waiting(self) -> bool:
        """Whether the shard is needed, and is not open on a responsive connection."""
        return self.is_needed() and not (self.is_open and self.connection and self.connection.is_responsive())

    def seek_if_idle(self) -> None:
        """Starts the search for the leader, unless it is under way or over."""
        if self.connection is None and self._timer is None:
            self.seek()

    def seek(self) -> None:
        """Opens the shard at the likeliest node that is connected. With none, a `Welcome` comes back here."""
        self._close()
        if self.is_needed() and (connection := self._likeliest()):
            self._attempt += 1
            self.connection = connection
            request = pb.Open(shard=self.shard, term=self._term, attempt=self._attempt, holds=len(self.holds))
            request.frozen_up_to = self.neglect.highest_token()
            request.makes_room = any(
                call.wire.WhichOneof("kind") in ("delete", "admin") for call in self.calls.values()
            )
            connection.send(pb.Request(open=request))
            self._await_opened(OPEN_PATIENCE_SWEEPS)

    def abort(self, code: Code) -> None:
        """The client has closed."""
        self._close()
        for hold in list(self.holds.values()):
            hold.lose(Error(code))
        for call in self.unanswered():
            self.withdraw(call.number)
            call.give_up(code)

    def forget(self, code: Code, hold_message: str = "") -> None:
        """Ends what can't go on in a new session: the holds, and the calls that may have taken effect."""
        for call in [call for call in self.calls.values() if call.may_have_taken_effect()]:
            self.withdraw(call.number)
            call.give_up(code)
        for hold in list(self.holds.values()):
            hold.lose(Error(code, hold_message))

    def _expects(self, connection: Connection, opened: pb.Opened) -> bool:
        """Whether this answers the latest `Open`."""
        return not self.is_open and connection is self.connection and opened.attempt == self._attempt

    def _known_term(self) -> int:
        return self._nodes.leaders.get(self.shard, (0, 0))[0]

    def _likeliest(self) -> Connection | None:
        """The known leader's connection, or else that of the shard's next node in turn."""
        assert self._nodes.description is not None
        nodes = self._nodes.description.nodes.get(self.shard, [])
        _, leader = self._nodes.leaders.get(self.shard, (0, 0))
        for node in [leader, *nodes]:
            self._nodes.want(node)
        if not self._doubt and (connection := self._nodes.welcomed(leader)):
            return connection
        for _ in nodes:
            turn = self._turn % len(nodes)
            self._turn = turn + 1
            if connection := self._nodes.welcomed(nodes[turn]):
                return connection
        return None

    def _close(self) -> None:
        was_open = self.is_open
        self.connection, self.is_open, self._is_blocked = None, False, False
        self.deferred.clear()
        self._unsent.clear()
        self._credits.clear()
        self._abandoned.clear()
        self._set_timer(None)
        if was_open:
            # A member that was waiting for this shard's answer can ask another.
            for member in list(self.members.values()):
                member.ask_for_more()

    def _seek_later(self, doubt: bool) -> None:
        self._close()
        self._set_timer(self._pause)
        self._doubt, self._pause = doubt, min(2 * self._pause, LONGEST_PAUSE)

    def _await_opened(self, sweeps_left: int) -> None:
        if sweeps_left == 0:
            return self._seek_again()
        self._timer = asyncio.get_running_loop().call_later(SWEEP, self._await_opened, sweeps_left - 1)

    def _seek_again(self) -> None:
        self._doubt |= self.connection is not None
        self.seek()

    def _set_timer(self, delay: float | None) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = (
            None if delay is None else asyncio.get_running_loop().call_later(delay, self._seek_again)
        )
