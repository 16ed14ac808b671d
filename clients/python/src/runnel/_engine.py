"""What a client's calls, holds and pools share: it routes calls to sessions, and events back to them.

Everything runs in callbacks of one event loop and never awaits, so cancelling a task can't leave it half way.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import os
import time
import weakref
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

from ._bearer import Bearer, Provider
from ._calls import AnyCall, Budget, Call, Detach
from ._connection import SWEEP, Connection, Dialer, new_client_id, until_sweep
from ._errors import Error, Refused, refusal
from ._isolation import Isolation
from ._limits import MAX_UINT32, seconds
from ._nodes import Description, Nodes, log
from ._pipelines import Pipelines, SendFuture
from ._session import Session
from ._values import Stats
from .history import Recorder, Tape
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster
from .wire.codes import Code

T = TypeVar("T")

# 2 s, which is longer than a failover. The nodes that are connected may be as out of date as the client.
STUCK_SWEEPS = 8
# How often a client that is closing looks whether its calls have ended.
CLOSING_POLL = 0.005


@dataclass(frozen=True)
class Settings:
    servers: list[str]
    dialer: Dialer
    timeout: float
    window: int
    budget: Budget
    # Follows may wait for long, so they take no room from other calls.
    follow_budget: Budget
    recorder: Recorder | None
    token: str | Provider = field(default="", repr=False)


class Engine:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.loop = asyncio.get_running_loop()
        self.nodes = Nodes(self, settings.dialer, settings.servers)
        self.is_running = True
        # Why calls are refused once the client is no longer running.
        self.closed_by = Code.CLOSED
        self._pid = os.getpid()
        _engines.add(self)
        # Set once the description has come, or never will.
        self.has_started = asyncio.Event()
        # Each pool that has been joined, as two callbacks: for a new description, and for the client's end.
        self.pools: dict[int, tuple[Callable[[Description], None], Callable[[Error | None], None]]] = {}
        self.last_member = 0
        self.isolation = Isolation()
        # Why no node would have the client, when that last happened.
        self.shut_out: Error | None = None
        # What undoes each blocking call whose thread was interrupted. Any thread may append to it.
        self.interrupted: deque[Callable[[], None]] = deque()
        self._bearer = Bearer(settings.token, self._show_token)
        self._bearer.ask_if_due()
        self._is_closed = False
        self._sessions: dict[int, Session] = {}
        # Calls that wait for the description.
        self._unrouted: dict[AnyCall, None] = {}
        self._pipelines = Pipelines(self.loop, lambda call: self._unrouted.pop(call, None))
        self._stuck_sweeps = 0
        self._wrong_cluster_refusals = 0
        # A node has been asked for a newer description since the last sweep.
        self._has_asked = False
        self._sweeper = self.loop.call_later(SWEEP, self._sweep)
        self.nodes.explore()

    def session(self, shard: int) -> Session:
        session = self._sessions.get(shard)
        if session is None:
            session = self._sessions[shard] = Session(shard, self.nodes)
        return session

    def ask(
        self, call: Call[T], timeout: float | None, *, tape: Tape | None = None, is_bounded: bool = True
    ) -> asyncio.Future[T]:
        """Makes a call, which takes its place in the order now and ends within the timeout."""
        budget = self.settings.budget if call.waits_until is None else self.settings.follow_budget
        self.abort_if_forked()
        kind = call.wire.WhichOneof("kind")
        key = (call.wire.topic, call.wire.channel) if kind in ("send", "append") else None
        if key and (refused := self._pipelines.refuse_if_blocked(key)):
            return refused
        try:
            timeout = None if timeout is None else seconds(timeout)
            if not self.is_running:
                raise Refused(self.closed_by)
            if is_bounded:
                budget.check(call.size)
        except Refused as error:
            return self.refuse_send(call.wire, error) if key else self.refuse(error)
        future: asyncio.Future[T]
        if key:
            future, call.pipelines = SendFuture(loop=self.loop), self._pipelines
            self._pipelines.add(key, call, future)
        else:
            future = self.loop.create_future()
            if kind == "delete":
                self._pipelines.keep_ahead_of_delete((call.wire.topic, call.wire.channel))
        timeout = self.settings.timeout if timeout is None else timeout
        if kind in ("read", "list", "follow"):
            call.wire.timeout = math.ceil(min(timeout * 1000, MAX_UINT32))
        timer = self.loop.call_later(timeout, self._expire, call)
        call.set_caller(future, timer, budget)
        if self.settings.recorder is not None:
            call.record = self.settings.recorder.begin(call.wire, tape)
        self._route(call)
        return future

    def stats(self) -> Stats:
        sessions = self._sessions.values()
        calls = [call for session in sessions if session.is_open for call in session.calls.values()]
        in_flight = sum(isinstance(call, Call) and call.is_sent and call.is_awaited() for call in calls)
        retries = sum(session.retries for session in sessions)
        return Stats(self.nodes.reconnects, retries, self.settings.budget.calls - in_flight, in_flight)

    def refuse(self, error: Error) -> asyncio.Future[T]:
        """The future of a call that is refused on the spot."""
        future: asyncio.Future[T] = self.loop.create_future()
        future.set_exception(Refused(error.code, error.message))
        return future

    def refuse_send(self, wire: pb.Call, error: Error) -> asyncio.Future[T]:
        """The future of a send or an append that is refused on the spot, which blocks its channel."""
        return self._pipelines.refuse((wire.topic, wire.channel), Refused(error.code, error.message))

    def take_back(self, call: AnyCall) -> None:
        """Ends a call that has not been sent."""
        self._unrouted.pop(call, None)
        if call.session is not None:
            call.session.withdraw(call.number)
        call.fail(Refused(Code.UNAVAILABLE, "the call was cancelled before it was sent"))

    def undo_interrupted(self) -> None:
        while self.interrupted:
            self.interrupted.popleft()()

    async def close(self) -> None:
        self.abort_if_forked()
        if self._is_closed:
            return
        deadline = self.loop.time() + self.settings.timeout
        try:
            if self.is_running:
                self._stop()
                for session in list(self._sessions.values()):
                    for hold in list(session.holds.values()):
                        hold.give_up(Error(Code.CLOSED))
                self._end_waiting_follows()
            while not self._is_settled() and self.loop.time() < deadline:
                await asyncio.sleep(CLOSING_POLL)
        finally:
            self.abort()

    def is_inherited(self) -> bool:
        """Whether this is the copy of a client in a forked child, where the loop's thread may not exist."""
        return self._pid != os.getpid() or self.closed_by == Code.CLIENT_COPIED

    def abort_if_forked(self) -> None:
        """Closes the copy of a client that a child process has inherited, whose sockets are the parent's.

        Python calls this in the child after a fork. Each call checks too, since C code can fork unseen.
        """
        if self._pid == os.getpid():
            return
        self._pid, self.closed_by = os.getpid(), Code.CLIENT_COPIED
        for connection in self.nodes.connections:
            connection.disown()
        # If the parent's event loop has been closed, nothing can be scheduled on it, and nothing needs to be.
        with contextlib.suppress(RuntimeError):
            self.abort()

    def abort(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self._stop()
        self._sweeper.cancel()
        self._pipelines.log_unseen()
        self._bearer.close()
        self.nodes.close()
        self._pipelines.give_up_waiting(self.closed_by)
        for call in list(self._unrouted):
            call.give_up(self.closed_by)
        self._unrouted.clear()
        for session in self._sessions.values():
            session.abort(self.closed_by)
        self.has_started.set()

    def learn_cluster(self, cluster: Cluster) -> None:
        if not self.nodes.learn(cluster):
            return
        description = self.nodes.description
        assert description is not None
        for session in self._sessions.values():
            for node in description.nodes.get(session.shard, []):
                self.nodes.want(node)
            # A shard none of whose nodes could be reached may have moved to some that are connected.
            session.seek_if_idle()
        for learn, _ in list(self.pools.values()):
            learn(description)

    def handle_connected(self, connection: Connection) -> None:
        description, token = self.nodes.description, self._bearer.token
        if token is not None:
            connection.first_token = connection.token = token
            relay_to = connection.node if connection.is_relayed else None
            hello = self.settings.dialer.hello(description.cluster if description else None, token, relay_to)
            connection.send(pb.Request(hello=hello))

    def handle_disconnected(self, connection: Connection, cause: Refused) -> None:
        if self._is_closed:
            return
        if connection.is_cluster_replaced:
            self.closed_by = Code.WRONG_CLUSTER
            self._end_everything(cause)
            return self.abort()
        self.nodes.forget(connection, cause)
        if cause.code == Code.WRONG_CLUSTER and self.nodes.description is None:
            # One node of another cluster proves little, since it may have been replaced itself.
            self._wrong_cluster_refusals += 1
            if self._wrong_cluster_refusals % len(self.settings.servers) == 0:
                self._end_everything(cause)
        if cause.code == Code.CLIENT_COPIED:
            self._start_afresh()
        for session in [session for session in self._sessions.values() if session.connection is connection]:
            session.seek()
        if cause.code in (Code.UNAUTHENTICATED, Code.TOKEN_EXPIRED):
            is_final = self._bearer.refused()
            is_shut_out = not self.nodes.is_connected() and self._bearer.shut_out(
                bool(self.nodes.connections)
            )
            is_verdict = not connection.is_welcomed and connection.first_token == self._bearer.token
            if is_final and is_shut_out and is_verdict:
                failure = self._bearer.failure and f"; the provider failed: {self._bearer.failure}"
                self._end_everything(Error(cause.code, cause.message + failure))

    def handle_event(self, connection: Connection, kind: str | None, event: pb.Event) -> None:
        if not connection.is_welcomed:
            if kind == "welcome":
                self._handle_welcome(connection, event.welcome)
        elif kind == "answer":
            answer = event.answer
            if session := self._open_on(connection, answer.shard):
                session.handle_answer(answer)
        elif kind == "delivery":
            delivery = event.delivery
            session = self._open_on(connection, delivery.shard)
            if session and (hold := session.holds.get(delivery.token)):
                hold.deliver(delivery.message)
        elif kind == "finished":
            session = self._open_on(connection, event.finished.shard)
            if session and (hold := session.holds.get(event.finished.token)):
                hold.finish(event.finished.end)
        elif kind == "interrupt":
            self._handle_interrupt(connection, event.interrupt)
        elif kind == "invite":
            if session := self._open_on(connection, event.invite.shard):
                session.handle_invite(event.invite)
        elif kind == "offer":
            self._handle_offer(connection, event.offer)
        elif kind == "rejoin":
            session = self._open_on(connection, event.rejoin.shard)
            if session and (member := session.members.get(event.rejoin.member)):
                member.join(session)
        elif kind == "opened":
            if session := self._sessions.get(event.opened.shard):
                if session.is_used_by_a_copy(connection, event.opened):
                    connection.close(Refused(Code.CLIENT_COPIED))
                else:
                    session.handle_opened(connection, event.opened)
        elif kind == "closed":
            if session := self._sessions.get(event.closed.shard):
                session.handle_closed(connection, event.closed)
            self._learn_route(event.closed)
        elif kind == "route":
            self._handle_route(event.route)
        elif kind == "placed":
            # A node that the description lacks comes with the newer one.
            for node in event.placed.nodes:
                self.nodes.want(node)
        elif kind == "renewed":
            self._bearer.renewed(event.renewed)
        elif kind == "cluster":
            self.learn_cluster(event.cluster)
        elif kind == "newest":
            connection.newest = event.newest
            # Every node tells of the same, so one is asked, and another only after a sweep.
            self._has_asked = self._has_asked or self.nodes.ask_for_newest()

    def _start_afresh(self) -> None:
        """Takes a new id, because a copy of this client is using the present one.

        The holds stay with the other copy. Calls that may have taken effect end as unknown, and the rest go
        on in new sessions.
        """
        log.warning("a copy of this client is using its sessions, so it starts new ones under a new id")
        self.settings.dialer.client = new_client_id()
        for connection in [connection for connection in self.nodes.connections if connection.is_established]:
            connection.close("the client has taken a new id")
        for session in self._sessions.values():
            session.forget(Code.CLIENT_COPIED)

    def _show_token(self) -> None:
        for connection in filter(lambda connection: connection.is_established, self.nodes.connections):
            if connection.token is None:
                self.handle_connected(connection)
            elif connection.token != self._bearer.token:
                connection.token = self._bearer.token
                connection.send(pb.Request(renew=connection.token))

    def _end_everything(self, why: Error) -> None:
        """The client goes on trying even so, and keeps its detaches for when it is let in again."""
        for _, leave in list(self.pools.values()):
            leave(Refused(why.code, why.message))
        self._pipelines.give_up_waiting(why.code, why.message)
        for session in self._sessions.values():
            for hold in list(session.holds.values()):
                hold.give_up(why)
            for call in session.unanswered():
                if isinstance(call, Call) and call.is_awaited() and not isinstance(call, Detach):
                    session.withdraw(call.number)
                    call.give_up(why.code, why.message)
        unrouted, self._unrouted = self._unrouted, {}
        for call in unrouted:
            call.give_up(why.code, why.message)
        self.shut_out = why
        if not self.has_started.is_set():
            # This wakes those who wait now, and no later ones.
            self.has_started.set()
            self.has_started.clear()

    def _end_waiting_follows(self) -> None:
        for session in self._sessions.values():
            for follow in [follow for follow in session.follows.values() if follow.wire.follow.wait]:
                session.withdraw(follow.number)
                follow.give_up(Code.CLOSED)
        for call in [call for call in self._unrouted if call.wire.follow.wait]:
            del self._unrouted[call]
            call.give_up(Code.CLOSED)

    def _open_on(self, connection: Connection, shard: int) -> Session | None:
        """Whatever another connection says about a shard is from before the session moved."""
        session = self._sessions.get(shard)
        return session if session and session.is_open and session.connection is connection else None

    def _handle_welcome(self, connection: Connection, welcome: pb.Welcome) -> None:
        if not self.nodes.welcome(connection, welcome):
            return
        self._bearer.welcomed(welcome.expires_in)
        if welcome.HasField("cluster"):
            self.learn_cluster(welcome.cluster)
        for route in welcome.routes:
            self._learn_route(route)
        for session in [session for session in self._sessions.values() if not session.is_open]:
            if self.nodes.leaders.get(session.shard, (0, 0))[1] == welcome.node:
                session.follow(welcome.node)
            else:
                session.seek_if_idle()
        unrouted, self._unrouted = self._unrouted, {}
        for call in unrouted:
            self._route(call)
        self.has_started.set()

    def _handle_interrupt(self, connection: Connection, interrupt: pb.Interrupt) -> None:
        session = self._open_on(connection, interrupt.shard)
        if session and (hold := session.holds.get(interrupt.token)):
            if interrupt.HasField("lost"):
                hold.lose(refusal(interrupt.lost))
            else:
                hold.restart()

    def _handle_offer(self, connection: Connection, offer: pb.Offer) -> None:
        if session := self._open_on(connection, offer.shard):
            if member := session.members.get(offer.member):
                member.handle_offer(session, offer)
            else:
                session.tell(decline(session.shard, offer.member, offer, leave=True))

    def _handle_route(self, route: pb.Route) -> None:
        """A node says that it leads. That is news even in a known term: it may have called off a handover."""
        session = self._sessions.get(route.shard)
        if (
            session
            and not session.is_open
            and self.nodes.leaders.get(route.shard) == (route.term, route.leader)
        ):
            session.follow(route.leader)
        else:
            self._learn_route(route)

    def _learn_route(self, route: pb.Route) -> None:
        known = self.nodes.leaders.get(route.shard)
        if route.leader and (known is None or known[0] < route.term):
            self.nodes.leaders[route.shard] = (route.term, route.leader)
            if session := self._sessions.get(route.shard):
                session.follow(route.leader, is_news=True)

    def _route(self, call: AnyCall) -> None:
        description, wire = self.nodes.description, call.wire
        if call.session is not None:
            call.enqueue(call.session)
        elif description is None:
            self._unrouted[call] = None
        else:
            channel = wire.channel
            shard = description.shard_of(wire.topic, channel) if channel else wire.shard
            if shard is None or shard not in description.nodes:
                call.fail(Refused(Code.WRONG_SHARD, "the cluster has no such shard"))
            else:
                call.enqueue(self.session(shard))

    def _expire(self, call: AnyCall) -> None:
        self._unrouted.pop(call, None)
        call.expire(self.nodes)

    def _sweep(self) -> None:
        self._sweeper = self.loop.call_later(until_sweep(time.time()), self._sweep)
        self._bearer.sweep()
        self._pipelines.sweep()
        is_stuck = False
        for session in self._sessions.values():
            if session.connection and (session.calls or session.follows or not session.is_open):
                session.connection.is_awaited = True
            is_stuck |= session.is_needed() and not session.is_open
        for connection in list(self.nodes.connections):
            connection.sweep()
        self.nodes.sweep_relays([shard for shard, session in self._sessions.items() if session.is_waiting()])
        self._stuck_sweeps = self._stuck_sweeps + 1 if is_stuck else 0
        if not self.nodes.is_connected() or self._stuck_sweeps >= STUCK_SWEEPS:
            self._stuck_sweeps = 0
            self.nodes.explore()
        self._has_asked = self.nodes.ask_for_newest()

    def _stop(self) -> None:
        if self.is_running and self.settings.recorder is not None:
            self.settings.recorder.gone()
        self.is_running = False
        for _, leave in list(self.pools.values()):
            leave(None if self.closed_by == Code.CLOSED else Refused(self.closed_by))

    def _is_settled(self) -> bool:
        """Detaches for a shard that can't be reached are not waited for: it will forget the session."""
        is_busy = any(session.is_open and session.calls for session in self._sessions.values())
        return self.settings.budget.calls + self.settings.follow_budget.calls == 0 and not is_busy


_engines: weakref.WeakSet[Engine] = weakref.WeakSet()


def _abort_inherited_clients() -> None:
    for engine in list(_engines):
        engine.abort_if_forked()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_abort_inherited_clients)


def decline(
    shard: int, member: int, offer: pb.Offer | None, leave: bool, has_isolated: bool = False
) -> pb.Request:
    wire = pb.Pass(shard=shard, member=member, leave=leave, has_isolated=has_isolated)
    if offer is not None:
        wire.channel, wire.offer = offer.channel, offer.offer
    request = pb.Request()
    # The field's name is a keyword in Python.
    getattr(request, "pass").CopyFrom(wire)
    return request
