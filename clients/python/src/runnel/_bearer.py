"""Where a client's access token comes from. The core decides when to ask for one."""

from __future__ import annotations

import asyncio
import functools
import inspect
import os
from collections.abc import Awaitable, Callable
from pathlib import Path

Provider = Callable[[], str | Awaitable[str]]
# The token, the path of a file that something else keeps fresh, or a function that gives one.
TokenOption = str | os.PathLike[str] | Provider | None

# A provider that takes longer has failed, and is asked again.
PATIENCE = 10.0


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
