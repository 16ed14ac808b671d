"""Iterates over what the client fetches page by page."""

from __future__ import annotations

import asyncio
import functools
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class Paged(AsyncIterator[T]):
    """An iterator that loses nothing when a wait for its next item is cancelled or times out.

    An asynchronous generator would end there, and its next call would pass for the end of the channel. So
    the pages are fetched in a task that outlasts the wait. An error is raised again by every later call.
    """

    def __init__(self, pages: AsyncGenerator[Iterable[T], None]) -> None:
        self._pages = pages
        self._items: deque[T] = deque()
        self._fetch: asyncio.Task[None] | None = None

    async def __anext__(self) -> T:
        while not self._items:
            if self._fetch is None:
                self._fetch = asyncio.create_task(_fetch_page(self._pages, self._items))
                # Whoever waited for it may have stopped iterating, and then its error is of no interest.
                self._fetch.add_done_callback(lambda task: task.cancelled() or task.exception())
            fetch = self._fetch
            await asyncio.wait([fetch])
            fetch.result()
            if self._fetch is fetch:
                self._fetch = None
        return self._items.popleft()

    async def aclose(self) -> None:
        """Ends the iteration, as it would a generator's."""
        if self._fetch is not None and self._fetch.cancel():
            await asyncio.wait([self._fetch])
        self._fetch = None
        self._items.clear()
        await self._pages.aclose()

    def give_back(self, outcome: T | BaseException) -> None:
        """Undoes a call whose outcome never reached the application."""
        if not isinstance(outcome, BaseException):
            self._items.appendleft(outcome)


async def _fetch_page(pages: AsyncGenerator[Iterable[T], None], items: deque[T]) -> None:
    items.extend(await anext(pages))


def paged(pages: Callable[P, AsyncGenerator[Iterable[T], None]]) -> Callable[P, AsyncIterator[T]]:
    """Turns a generator of pages into a function that returns an iterator over their items."""

    @functools.wraps(pages, assigned=("__module__", "__name__", "__qualname__", "__doc__"))
    def iterate(*args: P.args, **kwargs: P.kwargs) -> AsyncIterator[T]:
        return Paged(pages(*args, **kwargs))

    return iterate
