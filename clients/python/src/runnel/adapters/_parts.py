"""The parts that the adapters of turns yield. They share these, so that any agent fits any front end."""

from __future__ import annotations

import json
from typing import Any

from ..turns import Part


def reasoning(text: str) -> Part:
    return {"type": "reasoning", "text": text}


def tool_call(id: str, name: str, arguments: str) -> Part:
    """A model's arguments are parsed, or stay text if they are not JSON."""
    try:
        parsed = json.loads(arguments or "{}")
        json.dumps(parsed, allow_nan=False)
    except ValueError:
        parsed = arguments
    return {"type": "tool_call", "id": id, "name": name, "arguments": parsed}


def tool_result(id: str, result: Any) -> Part:
    return {"type": "tool_result", "id": id, "result": result}


def as_text(value: Any) -> str:
    """Half of a surrogate pair becomes U+FFFD, since no model's client can send it."""
    text = value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def kind_of(part: Part) -> str | None:
    """The part's type, if it has that type's fields. A handler may have used the name for something else."""
    match part:
        case (
            {"type": "text" | "reasoning", "text": str()}
            | {"type": "tool_call", "id": str(), "name": str(), "arguments": _}
            | {"type": "tool_result", "id": str(), "result": _}
        ):
            return str(part["type"])
    return None


def for_model(parts: list[Part]) -> list[Part]:
    """An earlier answer's text and tool calls. Models refuse a call without a result, as a stop leaves."""
    calls, results = (
        {part["id"] for part in parts if kind_of(part) == kind} for kind in ("tool_call", "tool_result")
    )
    answered = calls & results
    given = [part for part in parts if kind_of(part) == "tool_result"]
    latest = {part["id"]: part["result"] for part in given}
    # Some models give a later call the same id.
    reused = {part["id"] for part in given if part["result"] != latest[part["id"]]}
    kept: list[Part] = []
    open_calls: list[str] = []
    for part in parts:
        kind = kind_of(part)
        # A run that is retried yields its stored calls again.
        if kind == "tool_call" and part["id"] in answered and (part["id"] in reused or part not in kept):
            open_calls.append(part["id"])
        elif kind == "tool_result" and part["id"] in open_calls:
            open_calls.remove(part["id"])
        elif kind != "text":
            continue
        kept.append(part)
    return kept
