"""Makes the OpenAI Agents SDK's input of a turn's history.

The parts say what was answered, since a handler may have changed them. A stored response adds what they lack,
such as its reasoning and its hosted calls.
"""

from __future__ import annotations

from typing import Any

from agents import ModelResponse, TResponseInputItem, Usage
from agents.models.fake_id import FAKE_RESPONSES_ID
from openai.types.responses import Response

from ..turns import Part, Turn
from . import _content, _parts
from ._records import digest

Json = dict[str, Any]

# The fields of an item that its part has, or that a model does not need.
_PLAIN_FIELDS = {"type", "id", "status", "role", "content", "call_id", "name", "arguments", "provider_data"}


def input_of(turn: Turn) -> list[TResponseInputItem]:
    """The turn's history and message, as a model's input. Other values than content become text."""
    items: list[Any] = []
    for earlier in turn.history:
        content, parts = _content.of_earlier_turn(earlier)
        items.append({"role": "user", "content": _content.for_openai(content)})
        items += _items_of(earlier["id"], [it for it in parts if not _parts.is_break(it)])
    return [*items, {"role": "user", "content": _content.for_openai(turn.content, is_current=True)}]


def is_more_than_its_parts(response: Json) -> bool:
    def is_plain(item: Json) -> bool:
        fields = {name for name, value in item.items() if value is not None}
        return (
            item["type"] in ("message", "function_call")
            and fields <= _PLAIN_FIELDS
            and set(item.get("provider_data") or ()) <= {"model", "response_id"}
            and not any(it.get("annotations") for it in item.get("content") or [])
        )

    # Chat Completions has a response's text and its calls in one message.
    is_joined = {it["type"] for it in response["output"] if it.get("id") == FAKE_RESPONSES_ID} > {"message"}
    return is_joined or not all(map(is_plain, response["output"]))


def text_of(message: Json) -> str:
    return "".join(it.get("text") or it.get("refusal") or "" for it in message["content"])


def output_of(response: Json) -> list[Any]:
    """A stored response's items, with the SDK's classes."""
    return list(Response.construct(output=response["output"]).output)


def reduced(items: Any) -> Any:
    """A model's input with only the texts and the calls of earlier turns, which any model takes."""
    if isinstance(items, str):
        return items
    asked = max((index for index, item in enumerate(items) if item.get("role") == "user"), default=0)
    is_own = any(it.get("type") == "reasoning" for it in items[:asked])
    earlier = [
        # The provider refuses an item's id without the reasoning that came with it.
        {name: value for name, value in item.items() if not (is_own and name == "id")}
        | {name: _content.without_media(item[name]) for name in ("content", "output") if name in item}
        for item in items[:asked]
        if item.get("type", "message") in ("message", "function_call", "function_call_output")
    ]
    return earlier + items[asked:]


def _items_of(turn_id: str, parts: list[Part]) -> list[Json]:
    # The SDK merges calls that have one id, and some models reuse theirs. Others want 9 characters.
    ids = {at: digest(f"{turn_id}/{pair[0]}")[:9] for pair in _parts.answered_calls(parts) for at in pair}
    items: list[Json] = []
    taken: set[int] = set()
    responses: set[str | None] = set()
    for index, part in enumerate(parts):
        match part:
            case {"type": _parts.OWN_MESSAGE, "result": {"output": list()} as response}:
                # A run that is retried yields its stored responses again.
                if part.get("result_step") not in responses:
                    responses.add(part.get("result_step"))
                    calls = _calls_after(index, parts)
                    taken.update(at for it in response["output"] if (at := calls.get(it.get("call_id"))))
                    _add_response(
                        items, response, {id: _item_of(parts[at], ids[at]) for id, at in calls.items()}
                    )
            case _ if part["type"] != _parts.OWN_MESSAGE and index not in taken:
                items.append(_item_of(part, ids.get(index)))
    return items


def _calls_after(start: int, parts: list[Part]) -> dict[str, int]:
    """The indexes of the calls that a response has made, by their ids."""
    calls: dict[str, int] = {}
    for index in range(start + 1, len(parts)):
        if parts[index]["type"] not in ("tool_call", "tool_result"):
            break
        if parts[index]["type"] == "tool_call":
            calls.setdefault(parts[index]["id"], index)
    return calls


def _add_response(items: list[Json], response: Json, calls: dict[str, Json]) -> None:
    """Replaces the response's texts, which `items` ends with, by its own items."""
    own: list[Any] = ModelResponse(output_of(response), Usage(), None).to_input_items()
    texts: list[Json] = []
    for _ in (it for it in own if it["type"] == "message" and text_of(it)):
        if items and items[-1].get("role") == "assistant" and "type" not in items[-1]:
            texts.insert(0, items.pop())
    # The provider refuses reasoning without the item that followed it.
    reasoning: list[Json] = []
    for item in own:
        if item["type"] == "reasoning":
            reasoning.append(item)
            continue
        if item["type"] == "message":
            text = texts.pop(0) if texts and text_of(item) else None
            if text and text["content"] == text_of(item):
                items += [*reasoning, item]
            elif text:
                items.append(text)
        elif item["type"] == "function_call":
            if call := calls.get(item["call_id"]):
                items += [*reasoning, item | {"call_id": call["call_id"]}]
        elif item["type"] != "mcp_approval_request":
            # The reply to such a request is no item of a response, and one without a reply is refused.
            items += [*reasoning, {it: value for it, value in item.items() if it != "approval_request_id"}]
        reasoning = []


def _item_of(part: Part, call_id: str | None) -> Json:
    if part["type"] == "text":
        return {"role": "assistant", "content": _parts.as_text(part["text"])}
    if part["type"] == _parts.USER_MESSAGE:
        return {"role": "user", "content": _content.for_openai(part["result"])}
    if part["type"] == "tool_result":
        output = _content.for_openai(part["result"])
        return {"type": "function_call_output", "call_id": call_id, "output": output}
    arguments = _parts.as_text(part["arguments"])
    return {"type": "function_call", "call_id": call_id, "name": part["name"], "arguments": arguments}
