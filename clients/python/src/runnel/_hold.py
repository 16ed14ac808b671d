"""The application's side of a hold. Whichever way it is let go of, the channel is detached."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Generator
from datetime import datetime
from time import monotonic
from typing import Any, TypeVar

from . import _records as records
from ._calls import as_done, as_paused
from ._engine import Engine
from ._errors import EndOfChannel, HoldLost
from ._holding import Holding
from ._limits import DEFAULT, Duration, failure, position_of, put_position, suspension
from ._refusals import refuses_through_future
from ._streams import put_generation
from ._threads import callable_from_any_thread
from ._values import Finished, Held, Message, Paused, Position, generation_of
from .wire import runnel_pb2 as pb
from .wire.codes import Code

_Self = TypeVar("_Self", bound="Hold")

# A task that works through a backlog without ever waiting lets the others run after this long.
TIME_SLICE = 0.001


@callable_from_any_thread
class Hold:
    """A channel that this client holds: iterate over it for the messages after the committed position.

    It lasts through failovers and reconnects unnoticed. Messages come again only after a suspension or a
    `fail`, and then with a higher `round`. An application that stops taking messages pauses this channel
    and no other. Once another attach has taken the channel, iterating raises `HoldLost`, and calls are
    refused and change nothing.

    Iterating ends after the last message of a closed channel. The hold can still commit, and iterating
    again waits for what is handed back, or for the name's next life.
    """

    __slots__ = ("_holding", "_slice_end")

    def __init__(self, holding: Holding) -> None:
        self._holding = holding
        self._slice_end = 0.0

    @property
    def channel(self) -> str:
        return self._holding.channel.decode()

    @property
    def topic(self) -> str:
        return self._holding.topic.decode() or DEFAULT

    @property
    def held(self) -> Held:
        """The answer to the attach."""
        return self._holding.held

    @property
    def token(self) -> int:
        """Higher for each attach of the channel, so it can fence writes to other systems."""
        return self._holding.held.token

    @property
    def committed(self) -> Position:
        """The committed position at the time of the attach."""
        return self._holding.held.committed

    @property
    def lost(self) -> HoldLost | None:
        """Why the hold is over, if the client has heard that it is."""
        reason = self._holding.lost
        return HoldLost(reason.code, reason.message) if reason else None

    @property
    def finished(self) -> Position | None:
        """The last position of a closed channel, once iterating has reached it and until the hold goes on."""
        return self._holding.finished

    async def next(self) -> Message:
        """The next message. Cancelling it loses nothing.

        Raises `HoldLost` if the hold is over, and `EndOfChannel` once after a closed channel's last message.
        """
        while True:
            event = await self.next_event()
            if isinstance(event, Message):
                return event
            if isinstance(event, Finished):
                raise EndOfChannel

    async def next_event(self) -> Message | Held | Finished:
        """Like `next`, but gives `Finished` at the end, and a `Held` when messages have been handed back."""
        holding = self._holding
        if holding.is_readable() and monotonic() >= self._slice_end:
            await asyncio.sleep(0)
            self._slice_end = monotonic() + TIME_SLICE
        while (event := holding.take()) is None:
            if holding.lost is not None:
                raise HoldLost(holding.lost.code, holding.lost.message)
            await holding.changed()
            self._slice_end = monotonic() + TIME_SLICE
        return event

    @refuses_through_future
    def commit(
        self, through: Message | Position, *, generation: int | None = None, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """Records that everything up to here has been dealt with, so that the next holder starts after it.

        A lower position than before changes nothing. There is no need to await it before the next message.
        Until it is awaited, or has a callback, it may wait up to 250 ms to be merged with the next ones.
        Beyond what the hold has given, a position needs its `generation` as in `Client.read`.
        """
        life, seq = position_of(through)
        position = through.position if isinstance(through, Message) else through
        if generation is None and not generation_of(position):
            return self._holding.commit(life, seq, timeout)
        wire = pb.Call()
        put_position(wire.commit, position)
        put_generation(wire, generation, position)
        return self._holding.ask(wire, as_done, timeout)

    @refuses_through_future
    def suspend(
        self,
        end: Duration | datetime,
        *,
        commit: Message | Position | None = None,
        generation: int | None = None,
        timeout: float | None = None,
    ) -> asyncio.Future[Paused]:
        """Stops delivery on any server, for so many seconds or until a time, and hands back the uncommitted.

        No message comes out of the hold from this moment until then. `math.inf` means until a resume.
        `commit` takes effect together with the suspension, or not at all.
        """
        wire = pb.Call(suspend=suspension(end))
        if commit is not None:
            put_position(wire.suspend.commit, commit)
            put_generation(wire, generation, commit)
        return self._holding.ask(wire, as_paused, timeout)

    def resume(self, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Ends a suspension or a back-off, and forgets earlier failures. Parking needs an operator."""
        return self._holding.ask(pb.Call(resume=pb.Empty()), as_done, timeout)

    def fail(self, reason: str = "", *, timeout: float | None = None) -> asyncio.Future[Paused]:
        """Says that the first uncommitted message could not be handled.

        It comes again after a back-off, with all that follow it. After the topic's `max_attempts` the
        channel is parked until a resume. `inspect` shows the first 256 bytes of the reason to an operator.
        It is refused with `WRONG_POSITION` if an operator has skipped the message meanwhile, and
        with `NOTHING_UNREAD` if the channel was deleted.
        """
        return self._holding.ask(pb.Call(fail=failure(reason)), as_paused, timeout)

    def detach(self, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Ends the hold, after the calls made before. If that is unknown, the client goes on trying."""
        future = self._holding.ask(pb.Call(detach=pb.Empty()), as_done, timeout)
        # One that is refused on the spot has ended nothing, but a loan that is over still has its room.
        if self._holding.lost is not None:
            self.release()
        return future

    def release(self) -> None:
        """Like `detach`, but it neither waits nor fails. Leaving an `async with` does this."""
        self._holding.release()

    def __aiter__(self: _Self) -> _Self:
        return self

    async def __anext__(self) -> Message:
        holding = self._holding
        # A token finds its reader waiting. This spares it the three coroutines below `next`.
        if holding.is_idle():
            waiter = holding.add_waiter()
            try:
                await waiter
            finally:
                holding.waiters.remove(waiter)
            self._slice_end = monotonic() + TIME_SLICE
            if message := holding.take_copy():
                return message
        try:
            return await self.next()
        except EndOfChannel:
            raise StopAsyncIteration from None
        except HoldLost as error:
            if self._holding.is_let_go or self._is_ordinary_end(error.code):
                raise StopAsyncIteration from None
            raise

    async def __aenter__(self: _Self) -> _Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.release()

    def __del__(self) -> None:
        # The collector may run on any thread, in the middle of anything, or after the loop has closed.
        if not self._holding.is_let_go:
            with contextlib.suppress(RuntimeError):
                self._holding.engine.loop.call_soon_threadsafe(self._holding.release)

    @property
    def _engine(self) -> Engine:
        return self._holding.engine

    def _is_ordinary_end(self, code: Code) -> bool:
        return False


class Attaching:
    """An attach that has been made. Await it for the `Hold`, or use it in `async with`."""

    __slots__ = ("_engine", "_call", "_future", "_hold")

    def __init__(self, engine: Engine, call: int | None, future: asyncio.Future[Holding]) -> None:
        self._engine, self._call, self._future = engine, call, future
        self._hold: Hold | None = None

    def __await__(self) -> Generator[Any, None, Hold]:
        try:
            holding = yield from self._future.__await__()
        except asyncio.CancelledError:
            self._abandon()
            raise
        self._hold = self._hold or Hold(holding)
        return self._hold

    async def __aenter__(self) -> Hold:
        return await self

    async def __aexit__(self, *_: object) -> None:
        assert self._hold is not None
        self._hold.release()

    def __del__(self) -> None:
        if self._hold is None and self._call is not None:
            with contextlib.suppress(RuntimeError):
                self._engine.loop.call_soon_threadsafe(_abandon, self._engine, self._call, self._future)

    def _abandon(self) -> None:
        if self._hold is None and self._call is not None:
            _abandon(self._engine, self._call, self._future)
            self._call = None


def _abandon(engine: Engine, call: int, future: asyncio.Future[Holding]) -> None:
    future.cancel()
    if not future.cancelled():
        if future.exception() is None:
            future.result().release()
    else:
        # An unsent attach would only take the channel from its holder, and give it back.
        engine.queue(records.withdraw(call))
