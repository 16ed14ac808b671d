"""The application's side of a pool: loans, one after another or each in a task of its own."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import sys
from collections.abc import Awaitable, Callable

from ._calls import DONE
from ._errors import Error, Refused
from ._hold import Hold
from ._holding import Holding
from ._limits import MAX_UINT32, Duration, millis
from ._member import Member
from ._refusals import refuses_through_future
from ._threads import callable_from_any_thread
from .wire.codes import Code

log = logging.getLogger("runnel")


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
        holding = self._holding
        wire = holding.wire()
        wire.extend = holding.deadline if deadline is None else loan_deadline(deadline)
        future = holding.ask(wire, DONE, timeout)
        if not future.done():
            holding.deadline = wire.extend
        return future

    def release(self) -> None:
        """Like `detach`, but it neither waits nor fails. Leaving an `async with` does this.

        While a handler of `Pool.run` is raising, the loan is left to `run`, which has to fail it first.
        """
        if not self._is_left_to_run():
            super().release()

    def _is_left_to_run(self) -> bool:
        return self._has_handler and sys.exc_info()[1] is not None

    def _note_freeze(self) -> None:
        """Says that a freeze has cost this loan, so that opening its shard again does not pass for a cut."""
        session = self._holding.session
        session.frozen_up_to = max(session.frozen_up_to, self.token)

    def _is_ordinary_end(self, code: Code) -> bool:
        return code == Code.LOAN_ENDED


@callable_from_any_thread
class Pool:
    """A membership of a pool. Iterate over it for loans, or `run` a handler. `async with` closes it."""

    def __init__(self, member: Member) -> None:
        self._member = member
        self._engine = member.engine

    async def run(self, handler: Callable[[Loan], Awaitable[object]]) -> None:
        """Calls the handler with each loan, in a task of its own, and lets go of the loan when it returns.

        If it raises, that is logged and the loan is failed with the exception as the reason, so its first
        uncommitted message comes again after a back-off. Once the pool is closed this waits for the handlers
        and returns. Cancelling it cancels them, and closes the pool.
        """
        tasks: set[asyncio.Task[None]] = set()
        stopping = asyncio.Event()

        def start(loan: Loan) -> None:
            loan._has_handler = True
            task = asyncio.create_task(_handle(handler, loan, stopping), name=f"loan of {loan.channel}")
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
            while member.loans:
                holding, since = member.loans.popleft()
                if holding.lost is None:
                    holding.tape = member.tape_for(holding, since)
                    return Loan(holding)
                holding.release()
            member.changed.clear()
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


async def _handle(handler: Callable[[Loan], Awaitable[object]], loan: Loan, stopping: asyncio.Event) -> None:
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
        if isinstance(error, Error) and loan.lost is not None:
            log.warning("the loan of %r ended before its handler did: %s", loan.channel, loan.lost)
            return
        log.exception("the handler of %r failed", loan.channel)
        reason = type(error).__name__
        with contextlib.suppress(Exception):
            reason += f": {error}"
        # Whatever becomes of this, the uncommitted messages come again.
        with contextlib.suppress(Error):
            await loan.fail(reason)
