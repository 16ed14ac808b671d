"""The application's side of a writer. The core keeps its order, its room and its outcome."""

from __future__ import annotations

import asyncio
from collections.abc import Iterable, Mapping
from time import monotonic
from typing import Any

from . import _limits as limits
from . import _records as records
from ._engine import Engine, Progress, WriterFuture
from ._errors import Refused
from ._threads import callable_from_any_thread
from ._values import Position
from .wire import runnel_pb2 as pb


@callable_from_any_thread
class Writer:
    """Streams messages to one channel, with one outcome for all of them. Leaving an `async with` flushes.

    What is stored is always the start of what was written. Once a message has failed the writer sends no
    more, and its calls raise that message's error. `stored` then says where a new writer can go on.

    Dropping it calls off nothing. A failure that nobody has looked at for a second is logged.
    """

    __slots__ = ("_engine", "_id", "_timeout", "_progress", "_has_room")

    def __init__(self, engine: Engine, topic: bytes, channel: bytes, timeout: float, interval: float) -> None:
        self._engine, self._timeout = engine, timeout
        engine.last_call = self._id = engine.last_call + 1
        engine.writers[self._id] = self._progress = Progress()
        self._has_room: asyncio.Future[None] = engine.loop.create_future()
        self._has_room.set_result(None)
        engine.queue(records.open_writer(self._id, topic, channel), is_urgent=False)
        if interval:
            engine.queue(records.set_flush_interval(self._id, interval), is_urgent=False)

    @property
    def stored(self) -> int:
        """How many of the first messages were known to be stored at the last `flush` or failure.

        After `Refused` no others are stored, and after `Unknown` some of the next may be.
        """
        return self._progress.stored

    def write(
        self,
        body: bytes | str,
        *,
        headers: Mapping[str, bytes | str] | Iterable[tuple[str, bytes | str]] = (),
    ) -> asyncio.Future[None]:
        """Sends a message. The future waits only until there is room for the next, usually not at all.

        So its success does not mean stored, and its error may be an earlier message's.
        """
        engine = self._engine
        try:
            body, encoded = limits.message(body, headers)
        except Refused as error:
            cause = pb.Error(code=error.code.name, message=error.message).SerializeToString()
            engine.last_call += 1
            engine.queue(records.refuse_put(engine.last_call, self._id, cause))
            return self._wait(until_stored=False)
        engine.last_call = call = engine.last_call + 1
        engine.queue(records.put(call, monotonic(), self._timeout, self._id, body, encoded))
        if self._progress.is_crowded or engine.is_closed:
            return self._wait(until_stored=False)
        return self._has_room

    def flush(self) -> asyncio.Future[Position]:
        """Answers once all that has been written is synced on 2 of 3 replicas, with the last position.

        That is `Position()` if nothing was written.
        """
        return self._wait(until_stored=True)

    async def __aenter__(self) -> Writer:
        return self

    async def __aexit__(self, raising: type[BaseException] | None, *_: object) -> None:
        if raising is None:
            await self.flush()

    def __del__(self) -> None:
        # The collector may run on any thread, and in the middle of anything.
        self._engine.writers.pop(self._id, None)
        self._engine.notices.append(records.release_writer(self._id))

    def _wait(self, until_stored: bool) -> asyncio.Future[Any]:
        future = WriterFuture(loop=self._engine.loop)
        # The engine keeps the converter, and so this writer, until the call has ended.
        return self._engine.call(
            future, lambda: self, None, lambda call, *_: records.await_writer(call, self._id, until_stored)
        )
