"""Turns and events as readers see them, and how they are made of the core's JSON."""

from __future__ import annotations

import json
import math
from collections.abc import Iterator
from typing import Any, Literal, TypedDict

Status = Literal[
    "queued", "running", "postponed", "waiting", "parked", "completed", "stopped", "interrupted", "failed"
]
# Both are JSON objects with a "type".
Event = dict[str, Any]
Part = dict[str, Any]


class _Optional(TypedDict, total=False):
    # Present only on the turn at which an operator has suspended the conversation.
    suspended: Literal[True]
    # Present once a turn with steps has been cut short. Each has a `name`, and whether it is `done`.
    steps: list[dict[str, Any]]


class TurnState(_Optional):
    """One message and its answer. docs/reference/turns-reference.md describes the fields."""

    id: str
    parent: str | None
    cursor: str
    content: Any
    status: Status
    text: str
    parts: list[Part]
    attempt: int
    resumed: Literal["continued", "restarted"] | None
    until: int | None
    stopping: bool
    wait: dict[str, Any] | None
    replies: dict[str, Any]
    usage: dict[str, float]
    error: dict[str, str] | None
    created_at: int
    started_at: int | None
    ended_at: int | None


class History(TypedDict):
    """Consecutive turns, oldest first, and whether there may be earlier ones."""

    turns: list[TurnState]
    more: bool


class Listed(TypedDict):
    """A conversation in the list of its folder."""

    name: str
    title: str | None
    # The time of its latest message, in milliseconds since the Unix epoch.
    updated_at: int
    # The `before` of the next page.
    cursor: str


def _float(text: str) -> float | None:
    """An infinity could not be sent on as JSON."""
    return number if math.isfinite(number := float(text)) else None


def _integer(text: str) -> int | None:
    """Python refuses thousands of digits, which must not make a conversation unreadable."""
    try:
        return int(text)
    except ValueError:
        return None


decode = json.JSONDecoder(parse_float=_float, parse_int=_integer).decode


def with_parts(state: Any) -> TurnState:
    """The core leaves out the parts of an answer that is only plain text."""
    if "parts" not in state:
        state["parts"] = [{"type": "text", "text": state["text"]}] if state["text"] else []
    complete: TurnState = state
    return complete


class Shared:
    """What never changes in one conversation, by the turns' cursors. Its watchers keep one copy of that."""

    def __init__(self) -> None:
        self._contents: dict[str, Any] = {}
        self._finished: dict[str, TurnState] = {}

    def events_in(self, lines: bytes, turns: list[TurnState]) -> Iterator[Event]:
        """An event's turns come ahead of it, and wait in `turns` meanwhile."""
        for line in lines.decode().split("\n")[:-1]:
            content, is_turn, rest = line.partition("\t")
            if is_turn:
                turns.append(self._turn_of(content, rest))
                continue
            event = decode(line)
            if event["type"] == "turn":
                event["turn"] = turns.pop()
            elif event["type"] == "snapshot":
                event["turns"] = turns.copy()
                turns.clear()
            yield event

    def _turn_of(self, content: str, rest: str) -> TurnState:
        state = with_parts(decode(rest))
        if (cursor := state["cursor"]) not in self._contents:
            self._contents[cursor] = decode(content)
        state["content"] = self._contents[cursor]
        known = self._finished.setdefault(cursor, state) if state["ended_at"] else state
        return known if known == state else state
