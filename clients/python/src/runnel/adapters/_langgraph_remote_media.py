"""Keeps the images and files in the tools' results of a graph in another process.

LangGraph's adapter reports them as text, but its `RAW` events and its state have them. It also makes text of
any that it is given in a result, so they go back in a user's message after the results (journal 3722).
"""

from __future__ import annotations

import itertools
import json
from typing import Any

from ag_ui.core import (
    BaseEvent,
    MessagesSnapshotEvent,
    RawEvent,
    StateSnapshotEvent,
    ToolCallResultEvent,
    ToolMessage,
)

from . import _content
from ._ag_ui_state import MESSAGES, Json

# In the `metadata` of an item of a result that is to go back in a user's message.
_MOVES = "followsResult"


class RemoteResults:
    """Follows one run. A result that a wrapper has changed stays as it is."""

    def __init__(self) -> None:
        # The content of each tool's result by the call's id, and of each in the state by the message's id.
        self._returned: dict[str, Any] = {}
        self._in_state: dict[str, Any] = {}

    def mend(self, event: BaseEvent) -> None:
        match event:
            case RawEvent(event={"event": "on_tool_end", "data": {"output": output}}):
                update = output.get("update") if isinstance(output, dict) else None
                found = update.get(MESSAGES) if isinstance(update, dict) else output
                self._returned |= _contents(found if isinstance(found, list) else [found], "tool_call_id")
            case StateSnapshotEvent(snapshot={"messages": list(messages)}):
                self._in_state = _contents(messages, "id")
            case ToolCallResultEvent() if blocks := self._returned.get(event.tool_call_id):
                if event.content == "".join(map(_as_text, blocks)):
                    _restore(event, blocks)
            case MessagesSnapshotEvent():
                for message in event.messages:
                    if blocks := self._in_state.get(message.id):
                        texts = (it for it in blocks if isinstance(it, dict) and it.get("type") == "text")
                        if message.content == next((it.get("text") for it in texts), ""):
                            _restore(message, blocks)


def with_media_after_results(messages: list[Json]) -> list[Json]:
    """The results of calls that were made together stay together, as models demand."""
    given: list[Json] = []
    for are_results, group in itertools.groupby(messages, lambda it: it["role"] == "tool"):
        moved: list[Json] = []
        for message in group:
            items = message["content"] if are_results and isinstance(message["content"], list) else []
            if media := [it for it in items if it.get("metadata", {}).pop(_MOVES, False)]:
                moved += [{"type": "text", "text": f"From the tool call {message['toolCallId']}:"}, *media]
                message["content"] = "\n".join(it.get("text", f"[The {it['type']} follows.]") for it in items)
            given.append(message)
        if moved:
            given.append({"id": f"{given[-1]['id']}-media", "role": "user", "content": moved})
    return given


def _contents(messages: list[Any], key: str) -> dict[str, Any]:
    results = (it for it in messages if isinstance(it, dict) and it.get("type") == "tool" and it.get(key))
    return {it[key]: it["content"] if isinstance(it.get("content"), list) else None for it in results}


def _as_text(block: Any) -> str:
    match block:
        case str(text) | {"type": "text", "text": str(text)}:
            return text
    return json.dumps(block)


def _restore(result: Any, blocks: list[Any]) -> None:
    items = _content.for_ag_ui([*map(_known_form, blocks)])
    if isinstance(items, list) and (media := [it for it in items if it["type"] != "text"]):
        for item in media:
            item["metadata"] = item.get("metadata", {}) | {_MOVES: True}
        result.content = ToolMessage(id="", tool_call_id="", content=items).content


def _known_form(block: Any) -> Any:
    """Converts the blocks of LangChain and of Anthropic."""
    match block:
        case (
            {"source": {"type": "base64", "media_type": str(mime), "data": str(data)}}
            | {"base64": str(data), "mime_type": str(mime)}
            | {"source_type": "base64", "data": str(data), "mime_type": str(mime)}
        ):
            return {"type": "binary", "mimeType": mime, "data": data, "filename": block.get("filename")}
        case {"type": "image" | "audio" | "video" | "file" as kind, "url": str(url)} | {
            "type": "image" | "document" as kind,
            "source": {"type": "url", "url": str(url)},
        }:
            return {"type": "document" if kind == "file" else kind, "source": {"type": "url", "value": url}}
    return block
