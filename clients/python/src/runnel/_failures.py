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

    def watch(self, call: int, future: SendFuture[Any], error: Error) -> None:
        if not isinstance(error, Refused) or error.code in (Code.CLOSED, Code.CLIENT_COPIED):
            # No channel waits for these, and asyncio logs them by itself if nobody looks.
            self._driver.notices.append(records.seen(call))
        elif future.cancelled():
            self._driver.notices.append(records.dropped(call))
        else:
            self.unseen[call] = weakref.ref(future, lambda _: self._drop(call))
            future.on_seen = functools.partial(self._see, call)

    def _see(self, call: int) -> None:
        if self.unseen.pop(call, None):
            self._driver.notices.append(records.seen(call))

    def _drop(self, call: int) -> None:
        if self.unseen.pop(call, None):
            self._driver.notices.append(records.dropped(call))
