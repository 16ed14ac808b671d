"""Passes the feed's batches to a sink. `crates/turns/src/feed` has the rules."""

from __future__ import annotations

import asyncio
import contextlib
import inspect
import logging
from collections.abc import Callable
from typing import Any, Literal, TypedDict

from .._errors import Error
from ..wire.codes import Code
from ._link import Link
from ._states import decode

log = logging.getLogger("runnel")

# After a sink has failed, its events come again this much later.
RETRY_SECONDS = 1.0


class _Event(TypedDict):
    key: str
    conversation: str
    life: int
    seq: int


class Ended(_Event):
    """A turn has ended. docs/build/turns-feed.md describes the fields."""

    type: Literal["ended"]
    id: str
    parent: str | None
    status: Literal["completed", "stopped", "interrupted", "failed"]
    error: str | None
    attempt: int
    usage: dict[str, float]
    created_at: int
    started_at: int | None
    ended_at: int


class Removed(_Event):
    """The conversation's turns that have this `life`, and a `seq` up to this one, are being removed."""

    type: Literal["trimmed", "deleted"]


FeedEvent = Ended | Removed
Sink = Callable[[list[FeedEvent]], object]


async def consume(
    link: Link,
    group: str,
    sink: Callable[[list[Any]], object],
    linger_ms: int,
    stop: asyncio.Event,
    follows: bool = False,
) -> None:
    """With `follows` the sink gets the lines of an export in place of the events."""
    was_open = not link.engine.is_closed
    while not stop.is_set():
        try:
            # Asking for the next batch commits the last, and leaving gives it back.
            batches = link.watch("consume", group=group, linger=linger_ms, follows=follows)
            async with contextlib.aclosing(batches):
                async for batch in batches:
                    events = decode(batch.decode())
                    if not events and stop.is_set():
                        return
                    if events and not await _stores(sink, events, group):
                        break
        except Error as error:
            if was_open and error.code == Code.CLOSED:
                return
            raise
        await asyncio.sleep(RETRY_SECONDS)


async def _stores(sink: Sink, events: list[FeedEvent], group: str) -> bool:
    try:
        if inspect.isawaitable(storing := sink(events)):
            await storing
    except Exception:
        log.exception("the sink of the group %r failed, so its events will come again", group)
        return False
    return True
