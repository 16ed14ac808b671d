"""Gives a turn what Pydantic AI's AG-UI adapter leaves out of its events, whatever is wrapped around that.

The events tell neither which output was accepted, nor the usage of a run that is cut short. An answer can
only grow, so a response that may yet be rejected or rewritten is held back until the run has accepted it.

An agent is any function, so its adapter can't be looked up. `AGUIAdapter.run_stream_native` is wrapped
instead, and acts as before in every run that is not a turn's (journal 4642).
"""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import json
import types
import typing
from collections.abc import AsyncGenerator, AsyncIterator, Iterable, Iterator, Sequence
from typing import Any

from pydantic_ai import AgentRunResultEvent, BinaryContent, DeferredToolRequests
from pydantic_ai.messages import (
    FinalResultEvent,
    FunctionToolCallEvent,
    FunctionToolResultEvent,
    ModelResponse,
    ModelResponseRejectedEvent,
    NativeToolReturnPart,
    OutputToolCallEvent,
    OutputToolResultEvent,
    PartDeltaEvent,
    PartEndEvent,
    PartStartEvent,
    TextPart,
    ToolCallPart,
)
from pydantic_ai.ui.ag_ui import AGUIAdapter

from ..turns import Part, Turn
from . import _parts
from ._json import as_json
from ._pydantic_filters import Filters, events_of
from ._pydantic_history import parts_of_response, parts_of_result, restored
from ._pydantic_requests import Answered, Requests, with_requests
from ._pydantic_steps import Json, Steps

# The runs in progress, by their threads' ids and by their own, since a wrapper may change either.
_runs: dict[str, PydanticRun] = {}
_OF_A_RESPONSE = (PartStartEvent, PartDeltaEvent, PartEndEvent, FinalResultEvent, ModelResponseRejectedEvent)


class PydanticRun:
    """One run of any agent. It changes nothing unless that has an `AGUIAdapter` make the run."""

    def __init__(self, turn: Turn, step: str, earlier: Sequence[str], history: list[Answered]) -> None:
        """`earlier` are the steps of the runs that it resumes, and `history` has its messages' parts."""
        self._turn, self._step, self._earlier, self._history = turn, step, earlier, history
        self._request: Json = {}
        # A wrapper may run several agents.
        self._steps: list[Steps] = []
        # What the run has raised. Its event has only the text.
        self.error: Exception | None = None
        self._parts: list[Part] = []

    @property
    def is_used(self) -> bool:
        return bool(self._steps)

    @property
    def would_repeat_tools(self) -> bool:
        return any(it.would_repeat_tools for it in self._steps)

    async def events(self, events: AsyncGenerator[Any, None], request: Json) -> AsyncGenerator[Any, None]:
        """Passes the agent's events on. Meanwhile an adapter that is given the request finds this run."""
        self._request = request
        _runs.update(dict.fromkeys(ids := (request["threadId"], request["runId"]), self))
        try:
            async with contextlib.aclosing(events):
                async for event in events:
                    yield event
        finally:
            for id in ids:
                if _runs.get(id) is self:
                    del _runs[id]

    def take_parts(self) -> list[Part]:
        """The parts that follow the events so far, and that no event stands for."""
        parts, self._parts = self._parts, []
        return parts

    def _add(self, parts: list[Part]) -> Iterator[Any]:
        """Gives the events of an empty message, so that the parts are taken before a stop can come."""
        self._parts += parts
        return events_of(ModelResponse(parts=[TextPart("")] if parts else []))

    def _taking_back(self, calls: list[str]) -> Iterator[Any]:
        yield from self._add([_parts.unshown_call(it, []) for it in calls])

    def begin(self, original: Any, adapter: Any, options: dict[str, Any]) -> AsyncIterator[Any]:
        name, *earlier = (f"{it}/{len(self._steps)}" for it in (self._step, *self._earlier))
        stream = _Stream()
        self._steps.append(steps := Steps(self._turn, name, earlier, tell=stream.put))
        is_text = _is_text(options.get("output_type") or adapter.agent.output_type)
        filters = Filters(stream.put, lambda: steps.has_judges or not is_text)
        users = [it.id for it in reversed(adapter.run_input.messages) if it.role == "user"]
        added = users.index(self._turn.id) if self._turn.id in users else len(users)
        requests, sanitize = Requests(stream.put, steps.output_tools, added), adapter.sanitize_messages
        adapter.sanitize_messages = lambda *given, **more: self._restored(
            sanitize(*given, **more), adapter.run_input.messages
        )
        try:
            events = original(
                adapter,
                **options
                | {"capabilities": [*(options.get("capabilities") or []), steps, requests, filters]},
            )
        finally:
            del adapter.sanitize_messages
        return self._accepted(stream.beside(events), steps, requests, filters)

    def _restored(self, messages: list[Any], given: Sequence[Any]) -> list[Any]:
        parts, owners = (
            [part for it in self._history if not it.is_suspect for part in it.parts],
            dict[int, str](),
        )
        messages = restored(messages, given, parts, owners)
        return with_requests(messages, given, self._request, self._history, owners)

    async def _accepted(
        self, events: Any, steps: Steps, requests: Requests, filters: Filters
    ) -> AsyncIterator[Any]:
        # The calls of output tools and their results, any of which may be rejected.
        output_events: list[Any] = []
        try:
            async for event in events:
                is_held = filters.is_held()
                response = None
                after: Iterable[Any] = ()
                if isinstance(event, list):
                    for own in self._add(event):
                        yield own
                    continue
                if isinstance(event, OutputToolCallEvent | OutputToolResultEvent):
                    output_events.append(event)
                    continue
                if is_held and isinstance(event, _OF_A_RESPONSE):
                    filters.filtered.take(event)
                    continue
                if isinstance(event, FunctionToolCallEvent) and (given := _take_caller(steps, event.part)):
                    response = _with_parts(given, [it for it in given.parts if not _is_output(it, steps)])
                elif isinstance(event, AgentRunResultEvent):
                    response = steps.responses[-1] if steps.responses else None
                    if is_held:
                        response, after = _with_output(response, event.result.output, output_events, steps)
                    if isinstance(event.result.output, DeferredToolRequests):
                        for own in self._add(requests.at_pause(event.result.all_messages())):
                            yield own
                if response:
                    if is_held:
                        for own in events_of(await filters.shown(response)):
                            yield own
                    for own in self._add([*_files_of(response), *parts_of_response(response)]):
                        yield own
                if isinstance(event, AgentRunResultEvent) and steps.has_judges:
                    # The answer may have only their output, and they have not been cut short.
                    after = itertools.chain(after, self._taking_back(steps.announced))
                for own in after:
                    yield own
                yield event
                if isinstance(event, FunctionToolResultEvent):
                    for own in self._add(parts_of_result(event, steps.tools)):
                        yield own
        except Exception as error:
            self.error = error
            raise
        finally:
            await events.aclose()


class _Stream:
    """A run's events, with lists of parts between them. Its own events wait for its model's first chunk."""

    def __init__(self) -> None:
        self._queue: asyncio.Queue[Any] = asyncio.Queue()

    async def put(self, item: Any) -> None:
        """Returns once that has been passed on."""
        self._queue.put_nowait(item)
        await self._queue.join()

    async def beside(self, events: Any) -> AsyncGenerator[Any, None]:
        async def pass_on() -> None:
            async with contextlib.aclosing(events):
                async for event in events:
                    await self.put(event)

        task = asyncio.create_task(pass_on())
        task.add_done_callback(lambda _: self._queue.put_nowait(None))
        try:
            while (item := await self._queue.get()) is not None:
                yield item
                self._queue.task_done()
            task.result()
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)


def _is_text(output_type: Any) -> bool:
    """Whether the output is the model's text as it is."""
    members = output_type if isinstance(output_type, list | tuple) else typing.get_args(output_type)
    if members and typing.get_origin(output_type) in (None, typing.Union, types.UnionType):
        return all(map(_is_text, members))
    return output_type in (str, DeferredToolRequests)


def _take_caller(steps: Steps, call: ToolCallPart) -> ModelResponse | None:
    """The response that has made a call, unless that has been taken. Any before it has been rejected."""
    for index, response in enumerate(steps.responses):
        if any(it.tool_call_id == call.tool_call_id for it in response.tool_calls):
            del steps.responses[: index + 1]
            return response
    return None


def _is_output(part: Any, steps: Steps) -> bool:
    return isinstance(part, ToolCallPart) and part.tool_name in steps.output_tools


def _with_parts(response: ModelResponse | None, parts: list[Any]) -> ModelResponse:
    return dataclasses.replace(response, parts=parts) if response else ModelResponse(parts=parts)


def _with_output(
    last: ModelResponse | None, output: Any, events: list[Any], steps: Steps
) -> tuple[ModelResponse, list[Any]]:
    """The run's last response with the output that was accepted, and the events that follow its parts."""
    parts = [it for it in (last.parts if last else []) if not _is_output(it, steps)]
    if isinstance(output, DeferredToolRequests | BinaryContent):
        return _with_parts(last, parts), []
    value = as_json(output)
    text = [] if output is None else [TextPart(_parts.as_text(value))]
    results = (it for it in reversed(events) if isinstance(it, OutputToolResultEvent))
    if result := next((it for it in results if it.part.outcome == "success"), None):
        calls = (it.part for it in reversed(events) if isinstance(it, OutputToolCallEvent))
        call = next(it for it in calls if it.tool_call_id == result.part.tool_call_id)
        arguments = call.args_as_dict()
        if value in (arguments, *arguments.values()) and not isinstance(output, str):
            return _with_parts(last, [*parts, call]), [result]
        if isinstance(value, dict) and (steps.has_judges or value.keys() >= arguments.keys()):
            return _with_parts(last, [*parts, dataclasses.replace(call, args=json.dumps(value))]), [result]
        if steps.has_judges:
            # The arguments may have what a validator has taken out.
            return _with_parts(last, [*parts, *text]), []
        # An output function has made the answer of the arguments.
        return _with_parts(last, [*parts, call]), [result, *events_of(_with_parts(None, text))]
    # The output is made of the text that follows the provider's own calls.
    start = max((at + 1 for at, it in enumerate(parts) if isinstance(it, NativeToolReturnPart)), default=0)
    written = "".join(it.content for it in parts[start:] if isinstance(it, TextPart))
    with contextlib.suppress(ValueError):
        if value == (written if isinstance(output, str) else json.loads(written)):
            return _with_parts(last, parts), []
    kept = [it for at, it in enumerate(parts) if at < start or not isinstance(it, TextPart)]
    return _with_parts(last, [*kept, *text]), []


def _files_of(response: ModelResponse) -> Iterator[Part]:
    for file in response.files:
        kind = it if (it := file.media_type.partition("/")[0]) in ("image", "audio", "video") else "document"
        source = {"type": "data", "value": file.base64, "mimeType": file.media_type}
        yield _parts.media([{"type": kind, "source": source}])


def _wrap(original: Any) -> Any:
    @functools.wraps(original)
    def run_stream_native(self: Any, **options: Any) -> Any:
        if run := _runs.get(self.run_input.thread_id) or _runs.get(self.run_input.run_id):
            return run.begin(original, self, options)
        return original(self, **options)

    return run_stream_native


AGUIAdapter.run_stream_native = _wrap(AGUIAdapter.run_stream_native)  # type: ignore[method-assign]
