"""Applies a Pydantic AI agent's stream filters to a response that has been held back for its judges.

The events that came through the filters are of the response as the model wrote it, and readers are to get the
one that was accepted. They must get neither what a filter nor what a judge has taken out (journal 5375).
"""

from __future__ import annotations

import dataclasses
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from typing import Any

from pydantic_ai import RunContext
from pydantic_ai.capabilities import AbstractCapability, CapabilityOrdering
from pydantic_ai.messages import (
    ModelResponse,
    ModelResponseRejectedEvent,
    PartDeltaEvent,
    PartEndEvent,
    PartStartEvent,
    TextPart,
    ThinkingPart,
    ToolCallPart,
)

from ._pydantic_replay import with_delta
from ._pydantic_steps import Tell


class Streamed:
    """The parts that one response's events add up to."""

    def __init__(self) -> None:
        self.parts: dict[int, Any] = {}

    def take(self, event: Any) -> None:
        if isinstance(event, PartStartEvent):
            # A filter or a hook may edit the part in place.
            self.parts[event.index] = dataclasses.replace(event.part)
        elif isinstance(event, PartDeltaEvent) and event.index in self.parts:
            self.parts[event.index] = event.delta.apply(self.parts[event.index])
        elif isinstance(event, ModelResponseRejectedEvent):
            self.parts.clear()


class Filters(AbstractCapability[Any]):
    """Sees one run's events before its filters do, if `is_held` says that its responses wait."""

    def __init__(self, tell: Tell, is_held: Callable[[], bool]) -> None:
        self._tell, self.is_held = tell, is_held
        self._context: RunContext[Any]
        self._is_repeating = False
        # The latest response before the filters, and after them. Whoever gets the run's events fills that.
        self._written, self.filtered = Streamed(), Streamed()

    def get_ordering(self) -> CapabilityOrdering:
        return CapabilityOrdering(position="innermost")

    async def wrap_run_event_stream(self, ctx: RunContext[Any], *, stream: Any) -> AsyncIterator[Any]:
        written = None
        async for event in stream:
            if (
                not written
                and isinstance(event, PartStartEvent)
                and self.is_held()
                and not self._is_repeating
            ):
                # The last response must have been shown.
                await self._tell([])
                self._context, self._written, self.filtered = ctx, (written := Streamed()), Streamed()
            if written:
                written.take(event)
            yield event

    async def shown(self, accepted: ModelResponse) -> ModelResponse:
        source, own = self.filtered, _gists(accepted.parts)
        raw, filtered = _gists(self._written.parts.values()), _gists(source.parts.values())
        # A call stays as it is, since a run that resumes makes it with the arguments that were shown.
        texts = (_kind_of(it) for it in accepted.parts if isinstance(it, TextPart | ThinkingPart))
        if not (changed := {it for it in texts if it in raw and raw[it] != filtered.get(it)}):
            return accepted
        if any(own[it] != raw[it] for it in changed):
            # A judge has changed it too, so only the filters can tell what is left of it.
            source = await self._filter(accepted)
        parts, replaced = list[Any](), set[object]()
        for part in accepted.parts:
            if (kind := _kind_of(part)) not in changed:
                parts.append(part)
            elif kind not in replaced:
                replaced.add(kind)
                parts += (it for it in source.parts.values() if _kind_of(it) == kind)
        return dataclasses.replace(accepted, parts=parts)

    async def _filter(self, response: ModelResponse) -> Streamed:
        ctx, filtered, self._is_repeating = self._context, Streamed(), True
        assert ctx.root_capability
        async for event in ctx.root_capability.wrap_run_event_stream(ctx, stream=_stream_of(response)):
            filtered.take(event)
        self._is_repeating = False
        return filtered


def events_of(response: ModelResponse) -> Iterator[Any]:
    kinds: list[Any] = [None, *(it.part_kind for it in response.parts), None]
    for index, part in enumerate(response.parts):
        yield PartStartEvent(index=index, part=part, previous_part_kind=kinds[index])
        yield PartEndEvent(index=index, part=part, next_part_kind=kinds[index + 2])


async def _stream_of(response: ModelResponse) -> AsyncIterator[Any]:
    for whole in events_of(response):
        for event in with_delta(whole):
            yield event


def _kind_of(part: Any) -> object:
    """A filter may split or join texts, so those count as one. Each call counts by itself."""
    return part.part_kind, getattr(part, "tool_call_id", None)


def _gists(parts: Iterable[Any]) -> dict[object, str]:
    gists: dict[object, str] = {}
    for part in parts:
        if isinstance(part, TextPart | ThinkingPart):
            gists[_kind_of(part)] = gists.get(_kind_of(part), "") + part.content
        else:
            gists[_kind_of(part)] = part.args_as_json_str() if isinstance(part, ToolCallPart) else ""
    return gists
