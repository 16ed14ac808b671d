"""Where a client's access token comes from. The core decides when to ask for one."""

from __future__ import annotations

import asyncio
import contextvars
import functools
import inspect
import os
from collections.abc import Awaitable, Callable
from pathlib import Path

from ._spawning import reporting_to_loop, start_daemon

Provider = Callable[[], str | Awaitable[str]]
# The token, the path of a file that something else keeps fresh, or a function that gives one.
TokenOption = str | os.PathLike[str] | Provider | None

# A provider that takes longer has failed, and is asked again.
PATIENCE = 10.0
# A plain function that hangs gets at most so many threads.
MAX_CALLS = 32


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
        # The calls of a plain function since its last answer. They cannot be ended, so a late one counts too.
        self._calls: list[asyncio.Future[object]] = []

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
                token = _result(await _first_of([asking]))
            finally:
                asking.cancel()
        if not isinstance(token, str):
            raise TypeError("an access token must be text")
        return token.strip()

    async def _call_in_thread(self, source: Provider) -> object:
        if len(self._calls) < MAX_CALLS and not any(call.done() for call in self._calls):
            run, outcome = reporting_to_loop(functools.partial(contextvars.copy_context().run, source), "it")
            # The error of a call that has been given up is of no interest.
            outcome.add_done_callback(asyncio.Future.exception)
            start_daemon(run, "runnel-token")
            self._calls.append(outcome)
        first = await _first_of(self._calls)
        self._calls.clear()
        return _result(first)


async def _first_of(calls: list[asyncio.Future[object]]) -> asyncio.Future[object]:
    done, _ = await asyncio.wait(calls, timeout=PATIENCE, return_when=asyncio.FIRST_COMPLETED)
    if not done:
        raise TimeoutError("it did not answer")
    return done.pop()


def _result(call: asyncio.Future[object]) -> object:
    if call.cancelled():
        raise RuntimeError("it was cancelled")
    return call.result()
