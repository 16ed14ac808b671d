"""Keeps what Pydantic AI's messages have beyond AG-UI's events, and gives that back to its later runs.

The events lack a response's signed reasoning, a result's outcome, and the content that comes with a result. A
message that has any of these is kept whole, in private parts. It replaces only what is still the same in the
agent's input, since a handler or a wrapper may have changed that.
"""

from __future__ import annotations

import dataclasses
import json
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

from pydantic_ai._tool_execution import tool_user_parts
from pydantic_ai.messages import (
    FunctionToolResultEvent,
    ModelMessage,
    ModelRequest,
    ModelResponse,
    TextPart,
    ToolCallPart,
    ToolReturnPart,
)

from ..turns import Part
from . import _content, _parts
from ._pydantic_steps import parts_of, unpacked
from ._step_log import texts_in


def parts_of_response(response: ModelResponse) -> list[Part]:
    is_plain = all(
        isinstance(it, TextPart | ToolCallPart)
        and not (it.provider_details or getattr(it, "tool_kind", None))
        for it in response.parts
    )
    return [] if is_plain else parts_of(response)


def parts_of_result(event: FunctionToolResultEvent, tools: Any) -> list[Part]:
    result = event.part
    if not (event.content or result.files or result.outcome in ("failed", "retried") or result.tool_kind):
        return []
    # No model is given the metadata, which may be any object.
    own: list[Any] = [dataclasses.replace(result, metadata=None)]
    if event.content:
        # A capability's tool may speak with less authority than a user.
        own += tool_user_parts(tools, ToolCallPart(result.tool_name), event.content)
    return parts_of(ModelRequest(parts=own))


def restored(
    messages: list[ModelMessage], given: Sequence[Any], parts: list[Part], owners: dict[int, str]
) -> list[ModelMessage]:
    """`messages` are what Pydantic AI has made of AG-UI's `given`, and `parts` what those were made of.

    `owners` gets the id of the call that each content has come with, by that part's own id.
    """
    responses: defaultdict[object, list[ModelResponse]] = defaultdict(list)
    results: defaultdict[object, list[ModelRequest | None]] = defaultdict(list)
    for result, message in _kept_in(parts):
        if isinstance(message, ModelResponse):
            responses[_gist(message)].append(message)
        elif result:
            results[_key(result["id"], _content.for_ag_ui(result["result"]))].append(message)
    # The kept result of each of the agent's, by their ids and in their order.
    kept: defaultdict[str, list[ModelRequest | None]] = defaultdict(list)
    for it in (
        it.model_dump(mode="json", by_alias=True, exclude_none=True) for it in given if it.role == "tool"
    ):
        kept[it["toolCallId"]].append(_take(results[_key(it["toolCallId"], it["content"])]))
    return [
        _take(responses[_gist(it)]) or it
        if isinstance(it, ModelResponse)
        else _with_results(it, kept, owners)
        for it in messages
    ]


def _kept_in(parts: list[Part]) -> Iterator[tuple[Part | None, Any]]:
    """Each result with its kept message or None, and each kept response."""
    result: Part | None = None
    pieces: list[Any] = []
    for part in [*parts, {"type": "tool_result"}]:
        match part:
            case {
                "type": _parts.OWN_MESSAGE,
                "of": "pydantic-ai",
                "result": [int(index), int(count), str()] as piece,
            }:
                pieces[index:] = [piece]
                if index + 1 == count == len(pieces):
                    message = unpacked(next(texts_in(pieces)))
                    yield (None if isinstance(message, ModelResponse) else result), message
                    result = result if isinstance(message, ModelResponse) else None
            case {"type": "tool_result"}:
                if result:
                    yield result, None
                result = part if _parts.kind_of(part) else None


def _with_results(
    request: ModelRequest, kept: dict[str, list[ModelRequest | None]], owners: dict[int, str]
) -> ModelRequest:
    parts: list[Any] = []
    # A result's content follows all the results of its response.
    content: list[Any] = []
    for part in request.parts:
        if not isinstance(part, ToolReturnPart):
            parts, content = [*parts, *content, part], []
        elif own := _take(kept[part.tool_call_id]):
            parts.append(own.parts[0])
            content += own.parts[1:]
            owners |= dict.fromkeys(map(id, own.parts[1:]), part.tool_call_id)
        else:
            parts.append(part)
    return dataclasses.replace(request, parts=parts + content)


def _take(queue: list[Any]) -> Any:
    return queue.pop(0) if queue else None


def _key(id: str, content: Any) -> object:
    return id, json.dumps(content, sort_keys=True)


def _gist(response: ModelResponse) -> object:
    """The parts put blank lines between texts."""
    return "".join((response.text or "").split()), tuple(it.tool_call_id for it in response.tool_calls)
