"""Tells the core when the application has looked at a refused send, or no longer can.

A refused send blocks its channel until then. No timer may end that: an application can keep its futures for
any time, and would find a hole when it looked at them.
"""

from __future__ import annotations

import asyncio
import functools
import weakref
from collections.abc import Callable, Generator
from typing import Any, TypeVar

from . import _records as records
from ._driver import Driver
from ._errors import Error, Refused
from .wire.codes import Code

T = TypeVar("T")


class SendFuture(asyncio.Future[T]):
    """The future of a send. It notes when the application looks at its refusal."""

    # Set when the send is refused.
    on_seen: Callable[[], None] | None = None
    # The task that has made the send, if that is one of the client's loop.
    maker: weakref.ref[asyncio.Task[Any]] | None = None

    def result(self) -> T:
        self._report()
        return super().result()

    def exception(self) -> BaseException | None:
        self._report()
        return super().exception()

    def __await__(self) -> Generator[Any, None, T]:
        # A task that has to wait calls `result` when it wakes, but one that finds the future done does not.
        self._report()
        return super().__await__()

    def _report(self) -> None:
        if self.on_seen is not None:
            self.on_seen()


class Failures:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        # By the call's id.
        self.unseen: dict[int, weakref.ref[SendFuture[Any]]] = {}
        # The running tasks that have had refusals, each with those that are unseen.
        self._makers: weakref.WeakKeyDictionary[asyncio.Task[Any], set[int]] = weakref.WeakKeyDictionary()

    def watch(self, call: int, future: SendFuture[Any], error: Error) -> None:
        if not isinstance(error, Refused) or error.code in (Code.CLOSED, Code.CLIENT_COPIED):
            # No channel waits for these, and asyncio logs them by itself if nobody looks.
            self._driver.notices.append(records.seen(call))
        elif future.cancelled():
            self._driver.notices.append(records.dropped(call))
        else:
            calls = self._note_maker(call, future)
            self.unseen[call] = weakref.ref(future, lambda _: self._drop(call, calls))
            future.on_seen = functools.partial(self._see, call, calls, future.maker)

    def _note_maker(self, call: int, future: SendFuture[Any]) -> set[int]:
        """Tells the core when the send's task ends, since each send of a stream can come from a new task."""
        task = future.maker() if future.maker else None
        if task is None or task.done():
            if future.maker:
                self._driver.notices.append(records.orphaned(call))
            return set()
        if task not in self._makers:
            task.add_done_callback(self._orphan)
        (calls := self._makers.setdefault(task, set())).add(call)
        return calls

    def _orphan(self, task: asyncio.Task[Any]) -> None:
        self._driver.notices.extend(map(records.orphaned, list(self._makers.pop(task, ()))))

    def _see(self, call: int, calls: set[int], maker: weakref.ref[asyncio.Task[Any]] | None) -> None:
        if call not in self.unseen:
            return
        if maker and ((task := maker()) is None or task.done()):
            # Whoever has awaited a task may run before that task's other callbacks.
            for ended in [it for it in self._makers if it.done()]:
                self._orphan(ended)
        calls.discard(call)
        if self.unseen.pop(call, None):
            self._driver.notices.append(records.seen(call))

    def _drop(self, call: int, calls: set[int]) -> None:
        calls.discard(call)
        if self.unseen.pop(call, None):
            self._driver.notices.append(records.dropped(call))
