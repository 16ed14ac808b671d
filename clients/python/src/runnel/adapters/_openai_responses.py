"""Asks a model of the OpenAI Agents SDK, bills the turn, and converts the response to and from JSON."""

from __future__ import annotations

import contextlib
from collections.abc import AsyncGenerator, Callable, Iterator
from typing import Any
from weakref import WeakValueDictionary

from agents import Model, ModelResponse, Usage, UserError
from agents.usage import _span_usage_scopes, deserialize_usage, serialize_usage
from openai.types.responses import ResponseCompletedEvent

from ..turns import Turn
from ..turns._attempt import log
from . import _content
from ._openai_history import Json, output_of, reduced


async def stream(turn: Turn, model: Model, args: Any, options: Any) -> AsyncGenerator[Any, None]:
    """Asks again with a reduced history if the input is refused, or that would fail every later turn."""
    has_begun = False
    try:
        async for event in _billed(turn, lambda: model.stream_response(*args, **options)):
            has_begun = True
            yield event
    except Exception as error:
        is_refusal = isinstance(error, UserError) or _content.is_refusal(error)
        instructions, items, *rest = args
        if has_begun or not is_refusal or (fewer := reduced(items)) == items:
            raise
        log.warning("a model has refused its input, and is asked again without earlier images: %s", error)
        async for event in _billed(
            turn, lambda: model.stream_response(instructions, fewer, *rest, **options)
        ):
            yield event


async def get(turn: Turn, model: Model, args: Any, options: Any) -> ModelResponse:
    try:
        response = await model.get_response(*args, **options)
    except Exception as error:
        bill(turn, getattr(error, "_terminal_usage", None))
        raise
    bill(turn, response.usage)
    return response


def bill(turn: Turn, usage: Any) -> None:
    if usage:
        turn.add_usage(input_tokens=usage.input_tokens or 0, output_tokens=usage.output_tokens or 0)


async def _billed(turn: Turn, events: Callable[[], Any]) -> AsyncGenerator[Any, None]:
    is_billed = False
    try:
        async for event in events():
            if event.type in ("response.completed", "response.incomplete", "response.failed"):
                usage = getattr(getattr(event, "response", None), "usage", None)
                is_billed = bool(usage)
                bill(turn, usage)
            yield event
    except Exception as error:
        # A response that has ended at its limit of tokens is an error to the SDK.
        bill(turn, None if is_billed else getattr(error, "_terminal_usage", None))
        raise


def stored_event(completed: Any) -> Json:
    end_turn = getattr(getattr(completed, "_agents_control", None), "end_turn", None)
    # These two only repeat the request.
    stored = dump(completed.response, exclude={"instructions", "tools"})
    return stored if end_turn is None else stored | {"end_turn": end_turn}


def event_of(stored: Json) -> Any:
    event = ResponseCompletedEvent.construct(type="response.completed", response=stored)
    return Model.with_turn_decision(event, end_turn=stored["end_turn"]) if "end_turn" in stored else event


def stored_response(response: ModelResponse) -> Json:
    usage = {it: getattr(response.usage, it) for it in ("input_tokens", "output_tokens", "total_tokens")}
    output = [*map(dump, response.output)]
    return {"id": response.response_id, "output": output, "usage": usage, "end_turn": response.end_turn}


def response_of(stored: Json) -> ModelResponse:
    usage = Usage(requests=1, **stored["usage"])
    return ModelResponse(output_of(stored), usage, stored["id"], end_turn=stored["end_turn"])


def dump(value: Any, **options: Any) -> Json:
    return dict(value.model_dump(mode="json", by_alias=True, exclude_unset=True, warnings=False, **options))


@contextlib.contextmanager
def additions_to(usage: Usage) -> Iterator[Json]:
    """Gives fields for a tool's outcome, which say at the end what the tool has added to the run's usage.

    An agent that is a tool adds its own. The SDK tells that from what the tools beside it add.
    """
    added, fields = Usage(), Json()
    outside = _span_usage_scopes.set((*_span_usage_scopes.get(), WeakValueDictionary({id(usage): added})))
    try:
        yield fields
    finally:
        _span_usage_scopes.reset(outside)
    if added.requests or added.total_tokens:
        fields["usage"] = serialize_usage(added)


def add_again(usage: Usage, outcome: Json) -> None:
    if "usage" in outcome:
        usage.add(deserialize_usage(outcome["usage"]))
