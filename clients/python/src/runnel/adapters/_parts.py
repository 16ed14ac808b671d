"""The parts that the adapters of turns yield. They share these, so that any agent fits any front end."""

from __future__ import annotations

import functools
import hashlib
import itertools
import json
import re
from collections.abc import Callable, Iterator
from typing import Any

from ..turns import Part, TurnState

# The type of the part that keeps an AG-UI agent's state for its next turn. Readers do not get that `result`.
STATE = "agent_state"
# The same for a message that the agent has added in the user's role, such as the reply to an interrupt.
USER_MESSAGE = "agent_user_message"
# The same for the state of a graph that `langgraph.run` runs.
GRAPH_STATE = "langgraph_state"
# The same for a framework's own message, where that has more than the other parts can say.
OWN_MESSAGE = "agent_message"
PRIVATE = (STATE, USER_MESSAGE, GRAPH_STATE, OWN_MESSAGE)
# The fields that mark a call which the provider has made itself, and an answer that no model has written.
HOSTED, FROM_TOOL = "hosted", "from_tool"
# What a model is given for a call that has no result.
NOT_RUN = "The tool was not run."
CUT_SHORT = "The call was cut short, and may have had its effect."


def approves(reply: Any) -> bool:
    return (reply.get("approved") if isinstance(reply, dict) else reply) is True


def reasoning(text: str) -> Part:
    return {"type": "reasoning", "text": text}


def message_break(kind: str, text: str) -> Part:
    """Lies between two messages of this type. Its further field keeps it from being merged with them."""
    return {"type": kind, "text": text, "break": True}


def is_break(part: Part) -> bool:
    return part.get("break") is True and kind_of(part) in ("text", "reasoning")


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


def unshown_call(id: str, parts: list[Part]) -> Part:
    """The parts of a call that readers must not get yet. They count if its turn ends without showing it.

    The latest for an id stands, and one without parts takes the call back.
    """
    return {"type": OWN_MESSAGE, "of": "unshown-call", "result": [id, parts]}


def media(content: list[Any]) -> Part:
    """Images or files of the answer itself, as AG-UI's content."""
    return {"type": "media", "content": content}


def call_digest(id: str) -> str:
    """Ends the names of a call's steps. Some providers' ids are longer than a name may be."""
    return hashlib.sha256(id.encode()).hexdigest()[:24]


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
            | {"type": "tool_result" | "agent_user_message", "id": str(), "result": _}
        ):
            return str(part["type"])
    return None


def with_cut_calls(turn: TurnState, may_have_run: Callable[[str], bool] | None = None) -> list[Part]:
    """An earlier answer's parts, with a result for each call that lacks one and may have had its effect."""
    parts, may_have_run = _with_unshown_calls(turn), may_have_run or functools.partial(_may_have_run, turn)
    latest = {part["id"]: part for part in parts if kind_of(part) in ("tool_call", "tool_result")}
    for id, call in latest.items():
        if call["type"] == "tool_call" and may_have_run(id):
            after = next(index for index, it in enumerate(parts) if it is call)
            # Models want the results of calls that were made together right after those.
            later = (at for at in range(after, len(parts)) if kind_of(parts[at]) in ("text", USER_MESSAGE))
            parts.insert(next(later, len(parts)), tool_result(id, CUT_SHORT))
    return parts


def _with_unshown_calls(turn: TurnState) -> list[Part]:
    parts, later = list[Part](), set[str]()
    for part in reversed(turn["parts"]):
        match part:
            case {"of": "unshown-call", "result": [str(id), list(own)]} if part["type"] == OWN_MESSAGE:
                parts += reversed(own if id not in later and turn["status"] != "completed" else [])
                later.add(id)
            case _:
                parts.append(part)
                later.update([part["id"]] if kind_of(part) == "tool_call" else [])
    return parts[::-1]


def _may_have_run(turn: TurnState, id: str) -> bool:
    steps = [it["name"] for it in turn.get("steps", [])]
    if turn["status"] == "completed":
        return False
    if any(it.startswith("model-") for it in steps):
        # Where responses are steps, so are calls.
        return any(it.startswith("tool-") and it.endswith(call_digest(id)) for it in steps)
    # Any other agent runs its tools unseen, unless its last run has ended and has not been resumed.
    runs = [it.removeprefix("run-") for it in steps if re.fullmatch(r"run-([0-9a-f]{16}-)?[0-9]+", it)]
    return all(f"interrupt-{it}-1" in turn["replies"] for it in runs)


def for_model(parts: list[Part]) -> list[Part]:
    """An earlier answer's messages and calls. Models refuse a call without a result, as a stop leaves."""
    parts = [part for part in parts if not (part.get(HOSTED) is True or part.get(FROM_TOOL) is True)]
    kept = {index for index, part in enumerate(parts) if kind_of(part) in ("text", USER_MESSAGE)}
    kept.update(index for index, part in enumerate(parts) if part["type"] == OWN_MESSAGE)
    kept.update(itertools.chain.from_iterable(answered_calls(parts)))
    return [parts[index] for index in sorted(kept)]


def answered_calls(parts: list[Part]) -> Iterator[tuple[int, int]]:
    """The indexes of each call and its result. Some models give a later call the same id."""
    by_id: dict[str, list[int]] = {}
    for index, part in enumerate(parts):
        if kind_of(part) in ("tool_call", "tool_result"):
            by_id.setdefault(part["id"], []).append(index)
    for indexes in by_id.values():
        pairs: list[tuple[int, int]] = []
        calls: list[int] = []
        for kind, group in itertools.groupby(indexes, lambda index: parts[index]["type"]):
            if kind == "tool_call":
                calls = list(group)
            else:
                # If there are fewer results, the earlier calls were cut short.
                results = list(group)
                pairs += zip(calls[-len(results) :], results, strict=False)
        has_one_result = all(parts[result]["result"] == parts[pairs[0][1]]["result"] for _, result in pairs)
        for number, (call, result) in enumerate(pairs):
            # A run that is retried yields its stored calls again.
            if not (has_one_result and any(parts[it] == parts[call] for it, _ in pairs[:number])):
                yield call, result
