"""Streams a finished Pydantic AI response again, so that a filter of deltas gets its texts (journal 5391)."""

from __future__ import annotations

import dataclasses
from collections.abc import AsyncIterator, Iterator
from typing import Any

from pydantic_ai.messages import (
    PartDeltaEvent,
    PartStartEvent,
    TextPart,
    TextPartDelta,
    ThinkingPart,
    ThinkingPartDelta,
)
from pydantic_ai.models import CompletedStreamedResponse


class Replayed(CompletedStreamedResponse):
    async def _get_event_iterator(self) -> AsyncIterator[Any]:
        async for whole in super()._get_event_iterator():
            for event in with_delta(whole):
                yield event


def with_delta(event: Any) -> Iterator[Any]:
    """Turns the start of a text or of reasoning into an empty start and one delta. Other events pass."""
    part = event.part if isinstance(event, PartStartEvent) else None
    if isinstance(part, TextPart | ThinkingPart) and part.content:
        kind = TextPartDelta if isinstance(part, TextPart) else ThinkingPartDelta
        yield dataclasses.replace(event, part=dataclasses.replace(part, content=""))
        yield PartDeltaEvent(index=event.index, delta=kind(content_delta=part.content))
    else:
        yield event
