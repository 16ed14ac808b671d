"""The application's side of a pool: loans, one after another or each in a task of its own."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import sys
from collections.abc import Awaitable, Callable
from typing import Protocol

from ._calls import as_done
from ._engine import Engine
from ._errors import Error, Refused, Unknown
from ._hold import Hold
from ._holding import Holding
from ._lease import Lease
from ._limits import DEFAULT, MAX_UINT32, Duration, millis, put_position
from ._member import Member
from ._refusals import refuses_through_future
from ._threads import callable_from_any_thread
from ._transient import is_transient
from ._values import ChannelInfo, Finished, Held, Message
from .wire import runnel_pb2 as pb
from .wire.codes import Code

log = logging.getLogger("runnel")

# How long the release of a handler that is raising waits for the exception to reach `Pool.run`.
RELEASE_DELAY = 0.5
# If a worker dies while it counts an attempt through a lease, the channel waits this long.
LEASE_SECONDS = 5.0
# A channel waits this long if the cluster has failed its handler.
OUTAGE_PAUSE = 1.0


class PoolClient(Protocol):
    """What a pool asks of the client that has joined it, in order to count a failed attempt."""

    _engine: Engine

    def inspect(self, channel: str, *, topic: str) -> Awaitable[ChannelInfo]: ...
    def lease(
        self, channel: str, span: Duration, *, topic: str, group: str, _condition: pb.LeaseCondition
    ) -> Awaitable[Lease]: ...


def loan_deadline(deadline: Duration) -> int:
    return min(max(millis(deadline), 1), MAX_UINT32)


@callable_from_any_thread
class Loan(Hold):
    """A hold that a pool has lent. Its room is free again once it is let go of, as by `async with`.

    Iterating ends by itself when a commit has caught up with the channel or used up its turn, or when the
    channel is suspended or failed. It raises `HoldLost` if the deadline was overrun or the channel taken.
    To commit and then suspend, use `suspend(..., commit=message)`, for a commit of its own may end the loan.
    """

    __slots__ = ("_has_handler",)

    def __init__(self, holding: Holding) -> None:
        super().__init__(holding)
        # Whether `Pool.run` has given the loan to a handler, and will let go of it when that ends.
        self._has_handler = False

    @property
    def attempt(self) -> int:
        """Which attempt at its first message this loan is: 1, plus each `fail` and worker's death so far."""
        return self._holding.held.paused.attempts + 1

    @refuses_through_future
    def extend(
        self, deadline: Duration | None = None, *, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """Starts the deadline afresh, as a commit does. If one is given, that is the deadline from now on."""
        wire = pb.Call(extend=0 if deadline is None else loan_deadline(deadline))
        return self._holding.ask(wire, as_done, timeout)

    def release(self) -> None:
        """Like `detach`, but it neither waits nor fails. Leaving an `async with` does this.

        While a handler of `Pool.run` is raising, it waits for up to 0.5 s, so that `run` can fail the loan.
        """
        self._release(sys.exc_info()[1] is not None)

    async def next_event(self) -> Message | Held | Finished:
        """See `Hold.next_event`."""
        # The handler has caught its exception. Committing a later message would pass over the failed one.
        if self._holding.is_leaving:
            self._holding.release()
        return await super().next_event()

    def _release(self, is_raising: bool) -> None:
        self._holding.is_leaving = True
        if is_raising and self._has_handler and self._holding.lost is None:
            self._engine.loop.call_later(RELEASE_DELAY, self._holding.release)
        else:
            self._holding.release()

    def _is_ordinary_end(self, code: Code) -> bool:
        return code == Code.LOAN_ENDED


@callable_from_any_thread
class Pool:
    """A membership of a pool. Iterate over it for loans, or `run` a handler. `async with` closes it."""

    def __init__(self, client: PoolClient, member: Member) -> None:
        self._client, self._member = client, member
        self._engine = member.engine

    async def run(self, handler: Callable[[Loan], Awaitable[object]]) -> None:
        """Calls the handler with each loan, in a task of its own, and lets go of the loan when it returns.

        If it raises, that is logged and the loan is failed with the exception as the reason, so its first
        uncommitted message comes again after a back-off. An error that comes from an outage of the cluster
        counts as no attempt. Once the pool is closed this waits for the handlers and returns.
        Cancelling it cancels them, and closes the pool.
        """
        tasks: set[asyncio.Task[None]] = set()
        stopping = asyncio.Event()

        def start(loan: Loan) -> None:
            loan._has_handler = True
            handling = _handle(self._client, handler, loan, stopping)
            task = asyncio.create_task(handling, name=f"loan of {loan.channel}")
            tasks.add(task)
            task.add_done_callback(tasks.discard)
            # Not in the task, which may be cancelled before it starts.
            task.add_done_callback(lambda _: loan._holding.release())

        try:
            async for loan in self:
                start(loan)
            if tasks:
                await asyncio.wait(tasks)
        finally:
            stopping.set()
            self.close()
            for task in tasks:
                task.cancel()
            if tasks:
                await asyncio.wait(tasks)

    def close(self) -> None:
        """Takes no more loans. Those that the application has stay its own."""
        self._member.leave()

    def __aiter__(self) -> Pool:
        return self

    async def __anext__(self) -> Loan:
        member = self._member
        while not member.has_left:
            member.changed.clear()
            if holding := member.take():
                return Loan(holding)
            await member.changed.wait()
        if member.failure is not None:
            raise Refused(member.failure.code, member.failure.message)
        raise StopAsyncIteration

    async def __aenter__(self) -> Pool:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __del__(self) -> None:
        if not self._member.has_left:
            with contextlib.suppress(RuntimeError):
                self._member.engine.loop.call_soon_threadsafe(self._member.leave)


async def _handle(
    client: PoolClient, handler: Callable[[Loan], Awaitable[object]], loan: Loan, stopping: asyncio.Event
) -> None:
    try:
        await handler(loan)
    except (KeyboardInterrupt, SystemExit, GeneratorExit):
        raise
    except BaseException as error:
        if not isinstance(error, Exception):
            # A cancellation is the handler's own failure unless `run` is ending too. When a loop shuts down
            # it cancels both at once, and `run` may hear of that second.
            await asyncio.sleep(0)
            if stopping.is_set():
                raise
        if isinstance(error, Error) and loan.lost is not None and loan._holding.given_up_after is None:
            log.warning("the loan of %r ended before its handler did: %s", loan.channel, loan.lost)
            return
        if _is_outage(client, error):
            log.warning("putting off %r, since the cluster has failed its handler: %s", loan.channel, error)
            with contextlib.suppress(Error):
                await loan.suspend(OUTAGE_PAUSE)
            return
        log.exception("the handler of %r failed", loan.channel)
        reason = type(error).__name__
        with contextlib.suppress(Exception):
            reason += f": {error}"
        # Whatever becomes of this, the uncommitted messages come again.
        with contextlib.suppress(Error):
            await _fail(client, loan, reason)


def _is_outage(client: PoolClient, error: BaseException) -> bool:
    """Whether the client's cluster is to blame. A quota or a pace may be the job's own doing."""
    errors, seen = [error], set()
    while errors:
        it = errors.pop()
        if id(it) in seen:
            continue
        seen.add(id(it))
        if isinstance(it, (Refused, Unknown)) and it._origin == id(client._engine):
            code = it._caused_by or it.code
            if is_transient(Unknown(code)) and code != Code.QUOTA_EXCEEDED:
                return True
        # Python 3.10 has exception groups only from other packages.
        members = getattr(it, "exceptions", None)
        causes = (it.__cause__, *(members if isinstance(members, tuple) else ()))
        errors += [cause for cause in causes if isinstance(cause, BaseException)]
    return False


async def _fail(client: PoolClient, loan: Loan, reason: str) -> None:
    """Counts an attempt. If the handler has let go of its loan, that takes a lease.

    The lease displaces a worker that has been lent the same message since. Waiting for the channel to be free
    would count nothing for a message that is failed and lent again without a pause. Any other holder keeps
    the channel, and so does a worker that has committed the message. The lease is then refused.
    """
    committed = loan._holding.given_up_after
    if committed is None:
        await loan.fail(reason)
        return
    channel, topic, name = loan.channel, loan.topic, loan._holding.group.decode() or DEFAULT
    group = (await client.inspect(channel, topic=topic)).groups.get(name)
    if group is None or group.committed != committed or group.paused.parked or group.paused.retry_at_ms:
        return
    condition = pb.LeaseCondition(spares_attach=True, spares_lease=True)
    put_position(condition.committed, committed)
    lease = await client.lease(channel, LEASE_SECONDS, topic=topic, group=name, _condition=condition)
    try:
        if lease.held and lease.held.committed == committed and not lease.held.paused.parked:
            await lease.fail(reason, round=lease.held.round)
    finally:
        await lease.detach()
