"""The client's access token: when to ask for the next, and when to stop hoping.

A provider is asked when half of a token's time is left, by the nodes' word and not by the client's clock,
and after a refusal. A refusal is final only if it is of the best token that there is, and the other
nodes have had time to accept it.
"""

from __future__ import annotations

import asyncio
import functools
import inspect
import logging
import math
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal

from .wire import runnel_pb2 as pb

Provider = Callable[[], str | Awaitable[str]]
# The token, the path of a file that something else keeps fresh, or a function that gives one.
TokenOption = str | os.PathLike[str] | Provider | None

# A provider that takes longer has failed, and is asked again.
PATIENCE = 10.0
# A provider whose tokens are refused is asked no more often than this.
REFUSED_PAUSE = 1.0
# 1.5 s: how long the client goes on trying before it believes that its token is bad. One node may have a
# wrong clock or old keys, and a load balancer may pick that node several times.
DOUBT_SWEEPS = 6
# 3 s: the same while another attempt is under way, which has that long to be welcomed.
LONGEST_DOUBT_SWEEPS = 12

log = logging.getLogger("runnel")


def source_of(option: TokenOption) -> str | Provider:
    if option is None:
        file = os.environ.get("RUNNEL_TOKEN_FILE")
        option = Path(file) if file else os.environ.get("RUNNEL_TOKEN", "")
    if isinstance(option, os.PathLike):
        return functools.partial(Path(option).read_text, encoding="utf-8-sig")
    return option.strip() if isinstance(option, str) else option


async def provide(source: str | Provider) -> str:
    token = source if isinstance(source, str) else source()
    if inspect.isawaitable(token):
        token = await asyncio.wait_for(token, PATIENCE)
    if not isinstance(token, str):
        raise TypeError("an access token must be text")
    return token.strip()


class Bearer:
    def __init__(self, source: str | Provider, on_answer: Callable[[], None]) -> None:
        # None until the provider has first answered.
        self.token = source if isinstance(source, str) else None
        # Why the provider gave no token when it was last asked.
        self.failure = ""
        self._source, self._on_answer = source, on_answer
        self._loop = asyncio.get_running_loop()
        self._asking: asyncio.Task[None] | None = None
        self._ask_at = self._expires_at = -math.inf
        self._standing: Literal["accepted", "refused", "last chance"] = "accepted"
        # The sweeps since a refusal first left the client without a connection, until it is welcomed.
        self._doubt_sweeps: int | None = None

    def ask_if_due(self) -> None:
        if callable(self._source) and self._asking is None and self._ask_at <= self._loop.time():
            self._asking = self._loop.create_task(self._ask())

    def welcomed(self, expires_in: int) -> None:
        self._standing, self._doubt_sweeps = "accepted", None
        # A connection that comes and goes must not put the renewal off.
        self._ask_at = min(self._ask_at, self._expires(expires_in))

    def renewed(self, renewed: pb.Renewed) -> None:
        if renewed.HasField("refused"):
            log.warning("a node has kept the old access token: %s", renewed.refused.message)
        self._ask_at = self._expires(renewed.expires_in)

    def refused(self) -> bool:
        """Says whether there is no better token to hope for."""
        if self._standing == "accepted":
            self._standing, self._ask_at = "refused", -math.inf
        return self._standing == "last chance" or not callable(self._source)

    def shut_out(self, is_trying: bool) -> bool:
        """A refusal has left the client without a connection. Says whether the other nodes have had time."""
        self._doubt_sweeps = self._doubt_sweeps or 0
        return self._doubt_sweeps >= (LONGEST_DOUBT_SWEEPS if is_trying else DOUBT_SWEEPS)

    def sweep(self) -> None:
        if self._doubt_sweeps is not None:
            self._doubt_sweeps += 1
        self.ask_if_due()

    def close(self) -> None:
        if self._asking is not None:
            self._asking.cancel()

    def _expires(self, expires_in: int) -> float:
        if expires_in:
            self._expires_at = self._loop.time() + expires_in / 1000
        return self._halfway()

    def _halfway(self) -> float:
        now = self._loop.time()
        return (now + self._expires_at) / 2 if now < self._expires_at else math.inf

    async def _ask(self) -> None:
        # An eager task would otherwise end before `_asking` is set, and the provider never be asked again.
        await asyncio.sleep(0)
        try:
            self.token, self.failure = await provide(self._source), ""
        except Exception as error:
            self.token, self.failure = self.token or "", f"{type(error).__name__}: {error}"
            log.warning("no access token was provided: %s", self.failure)
        finally:
            self._asking = None
        self._ask_at = self._halfway()
        if self._standing != "accepted":
            self._standing, self._ask_at = "last chance", self._loop.time() + REFUSED_PAUSE
        self._on_answer()
