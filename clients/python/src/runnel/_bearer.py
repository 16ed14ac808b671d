"""Where a client's access token comes from. The core decides when to ask for one."""

from __future__ import annotations

import asyncio
import contextvars
import functools
import inspect
import os
from collections.abc import Awaitable, Callable
from pathlib import Path

from ._spawning import DaemonThread, patching_gevent, reporting_to_loop

Provider = Callable[[], str | Awaitable[str]]
# The token, the path of a file that something else keeps fresh, or a function that gives one.
TokenOption = str | os.PathLike[str] | Provider | None

# A provider that takes longer has failed, and is asked again.
PATIENCE = 10.0
# A plain function cannot be cancelled, so its call is awaited so many times before another runs beside it.
# That doubles with each call that is given up, so few threads are lost and a slow function can end.
FIRST_WAITS = 3


def source_of(option: TokenOption) -> str | Provider:
    if option is None:
        file = os.environ.get("RUNNEL_TOKEN_FILE")
        option = Path(file) if file else os.environ.get("RUNNEL_TOKEN", "")
    if isinstance(option, os.PathLike):
        return functools.partial(Path(option).read_text, encoding="utf-8-sig")
    return option.strip() if isinstance(option, str) else option


class Bearer:
    """Asks for tokens, in such a way that no provider can hold up the client."""

    def __init__(self, source: str | Provider) -> None:
        self._source = source
        # The call of a plain function whose answer has not been taken.
        self._call: asyncio.Future[object] | None = None
        self._thread: DaemonThread | None = None
        self._waits, self._most_waits = 0, FIRST_WAITS

    async def provide(self) -> str:
        source = self._source
        token: object
        if isinstance(source, str):
            token = source
        else:
            token = source() if inspect.iscoroutinefunction(source) else await self._call_in_thread(source)
        if inspect.isawaitable(token):
            asking = asyncio.ensure_future(token)
            try:
                token = await _answer_of(asking)
            finally:
                asking.cancel()
        if not isinstance(token, str):
            raise TypeError("an access token must be text")
        return token.strip()

    async def _call_in_thread(self, source: Provider) -> object:
        if self._call and not self._call.done() and self._waits >= self._most_waits:
            self._call, self._thread, self._most_waits = None, None, 2 * self._most_waits
        if self._call is None:
            run, outcome = reporting_to_loop(functools.partial(contextvars.copy_context().run, source), "it")
            # The error of a call that has been given up is of no interest.
            outcome.add_done_callback(asyncio.Future.exception)
            thread = self._thread or DaemonThread("runnel-token")
            thread.run(run)
            # Only gevent's sockets need the same thread again, so no other client keeps one idle.
            self._call, self._waits, self._thread = outcome, 0, thread if patching_gevent() else None
        call, self._waits = self._call, self._waits + 1
        try:
            return await _answer_of(call)
        finally:
            if call.done():
                self._call = None


async def _answer_of(call: asyncio.Future[object]) -> object:
    await asyncio.wait([call], timeout=PATIENCE)
    if not call.done():
        raise TimeoutError("the function has not returned")
    if call.cancelled():
        raise RuntimeError("it was cancelled")
    return call.result()
