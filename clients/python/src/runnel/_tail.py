"""The application's side of a tail. The core keeps its position, and takes it through failovers."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable

from . import _records as records
from ._engine import Engine
from ._errors import Refused
from ._threads import callable_from_any_thread, is_on
from ._values import Message
from .wire import runnel_pb2 as pb


@callable_from_any_thread
class Tailing:
    """What the core has said of a tail."""

    __slots__ = ("_engine", "_id", "_waiters", "messages", "is_paused", "has_ended", "error")

    def __init__(self, engine: Engine) -> None:
        self._engine, self._id = engine, 0
        self._waiters: list[asyncio.Future[None]] = []
        # The core gives at most a window of them before it pauses.
        self.messages: deque[Message] = deque()
        self.is_paused = self.has_ended = False
        self.error: Refused | None = None

    def open(self, request: Callable[[], pb.Call]) -> None:
        """Makes the first call. If that is refused on the spot, the tail ends with the refusal."""
        engine = self._engine
        try:
            first = request().SerializeToString()
        except Refused as error:
            return self._end(error)
        engine.abort_if_forked()
        engine.last_call = self._id = engine.last_call + 1
        engine.tails[self._id] = self
        engine.queue(records.open_tail(self._id, engine.settings.timeout, first))

    def changed(self) -> asyncio.Future[None]:
        """A future that is done when there may be a message or an end."""
        return self._changed()

    def _changed(self) -> asyncio.Future[None]:
        engine, waiters = self._engine, self._waiters
        waiter = engine.loop.create_future()
        if self.messages or self.has_ended:
            waiter.set_result(None)
            return waiter
        if waiters:
            waiters[:] = [earlier for earlier in waiters if not earlier.done()]
        waiters.append(waiter)
        if self.is_paused:
            self.is_paused = False
            engine.queue(records.continue_tail(self._id))
        return waiter

    def _wake(self) -> None:
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)
        self._waiters.clear()

    def _end(self, error: Refused | None) -> None:
        self.has_ended, self.error = True, error
        self._wake()

    def _forget(self) -> None:
        """Any thread may call this, even from the garbage collector."""
        if self._engine.tails.pop(self._id, None) is not None:
            self._engine.notices.append(records.close_tail(self._id))

    def close(self) -> None:
        self._forget()
        self.messages.clear()
        self._end(None)


class Tail(AsyncIterator[Message]):
    """An iterator that loses nothing when a wait for its next message is cancelled or times out.

    An error is raised again by every later call. Dropping the iterator ends the tail.
    """

    __slots__ = ("_tailing",)

    def __init__(self, engine: Engine, request: Callable[[], pb.Call]) -> None:
        self._tailing = Tailing(engine)
        self._tailing.open(request)

    async def __anext__(self) -> Message:
        tailing = self._tailing
        while not tailing.messages:
            # Another thread may have added the last messages and the end since the line above.
            if tailing.has_ended and not tailing.messages:
                raise tailing.error or StopAsyncIteration
            await (tailing._changed() if is_on(tailing._engine.loop) else tailing.changed())
        return tailing.messages.popleft()

    async def aclose(self) -> None:
        """Ends the iteration, as it would a generator's."""
        self._tailing.close()

    def give_back(self, outcome: Message | BaseException) -> None:
        """Undoes a call whose outcome never reached the application."""
        if not isinstance(outcome, BaseException):
            self._tailing.messages.appendleft(outcome)

    def __del__(self) -> None:
        self._tailing._forget()
