"""Fits a router's start and its drain to the web server's."""

from __future__ import annotations

import asyncio
import contextlib
import contextvars
import logging
import signal
import threading
from collections.abc import Callable, Iterator
from typing import Any

from fastapi import FastAPI

log = logging.getLogger("runnel")

_NO_LIFESPAN = (
    "the router's lifespan has not run, as in a mounted application, so it starts only now; to start it "
    "with the server, give the outermost one `lifespan=lambda _: inner.router.lifespan_context(inner)`"
)
# What starts each router's drain. They all start at the signal, even if one holds it back from the others.
_drains: list[Callable[[], None]] = []


@contextlib.contextmanager
def set_by_sigterm(stop: asyncio.Event, *, holds_server: bool = False) -> Iterator[None]:
    """A web server ends the lifespan only after its connections, and no turn may begin meanwhile.

    With `holds_server`, the server hears of the signal only at the block's end.
    """
    servers_handler, loop = signal.getsignal(signal.SIGTERM), asyncio.get_running_loop()
    if not callable(servers_handler) or threading.current_thread() is not threading.main_thread():
        yield
        return

    def set_stop() -> None:
        if not loop.is_closed():
            loop.call_soon_threadsafe(stop.set)

    def handle(number: int, frame: Any) -> None:
        for each in (*_drains, set_stop):
            each()
        if not holds_server:
            servers_handler(number, frame)

    if not holds_server:
        _drains.append(set_stop)
    signal.signal(signal.SIGTERM, handle)
    try:
        yield
    finally:
        if not holds_server:
            _drains.remove(set_stop)
        if signal.getsignal(signal.SIGTERM) is handle:
            signal.signal(signal.SIGTERM, servers_handler)
        # A later handler may have wrapped this one, and goes on calling it.
        is_owed, holds_server = holds_server and stop.is_set(), False
        if is_owed:
            servers_handler(signal.SIGTERM, None)


class LateLifespan:
    """Runs a router's lifespan from its first request on, since Starlette runs none of a mounted application.

    The web server would not wait for that lifespan's end, so it hears of SIGTERM only after the drain.
    """

    def __init__(self, lifespan: Callable[[FastAPI], contextlib.AbstractAsyncContextManager[object]]) -> None:
        self._lifespan = lifespan
        self._task: asyncio.Task[None] | None = None
        self._started = asyncio.Event()

    @property
    def is_left_behind(self) -> bool:
        """Whether it was started in another event loop. A test client may make one for each request."""
        return self._task is not None and self._task.get_loop() is not asyncio.get_running_loop()

    async def start(self, app: FastAPI) -> None:
        """Raises whatever keeps the lifespan from starting. The next request then tries again."""
        if self._task is None or self._task.done() or self.is_left_behind:
            log.warning(_NO_LIFESPAN)
            self._started = asyncio.Event()
            # The handlers of all users must not inherit the context of the first request.
            self._task = contextvars.Context().run(asyncio.create_task, self._run(app, self._started))
        task = self._task
        await self._started.wait()
        if task.done():
            task.result()

    async def _run(self, app: FastAPI, started: asyncio.Event) -> None:
        try:
            with set_by_sigterm(stop := asyncio.Event(), holds_server=True):
                async with self._lifespan(app):
                    started.set()
                    await stop.wait()
        finally:
            started.set()
