"""Decides what readers see of an AG-UI agent's state, activities and custom events.

Any of them can hold a tool's result, in any shape. So readers get only what the application has named.
"""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

import jsonpatch
from jsonpointer import JsonPointer, JsonPointerException

from ..turns._attempt import log

Json = dict[str, Any]

# The events that mean something by themselves, each with the fields that do. `rawEvent` is never among them.
FIELDS = {
    "STATE_SNAPSHOT": ("snapshot",),
    "STATE_DELTA": ("delta",),
    "ACTIVITY_SNAPSHOT": ("messageId", "activityType", "content", "replace"),
    "ACTIVITY_DELTA": ("messageId", "activityType", "patch"),
    "CUSTOM": ("name", "value"),
}
# LangGraph's state has the whole conversation under this key. The turns have that already.
MESSAGES = "messages"


@dataclass(frozen=True)
class Audience:
    """`names` are keys of the state, names of custom events and types of activity."""

    names: Collection[str]
    sees_all: bool

    def sees(self, name: str) -> bool:
        return self.sees_all or name in self.names

    def sees_key(self, key: str) -> bool:
        return key in self.names or (self.sees_all and key != MESSAGES)


class State:
    """Follows the agent's state through one run, as AG-UI's client does."""

    def __init__(self, value: Any, audience: Audience) -> None:
        self.value, self.audience = value, audience
        # What readers have had in a snapshot, if no delta has followed.
        self._shown: Json | None = None

    @property
    def to_keep(self) -> Any:
        """What the agent is given in its next run."""
        if isinstance(self.value, dict):
            return {key: value for key, value in self.value.items() if key != MESSAGES} or None
        return self.value

    def take(self, event: Json) -> Json | None:
        """Gives what readers are to see of an event, if anything."""
        event = {name: event[name] for name in ("type", *FIELDS[event["type"]]) if name in event}
        match event["type"]:
            case "STATE_SNAPSHOT":
                self.value = event.get("snapshot")
                return self._snapshot()
            case "STATE_DELTA":
                return self._apply(event["delta"])
        name = event["name" if event["type"] == "CUSTOM" else "activityType"]
        return event if self.audience.sees(name) else None

    def _apply(self, delta: list[Json]) -> Json | None:
        try:
            self.value = jsonpatch.apply_patch({} if self.value is None else self.value, delta)
        except (jsonpatch.JsonPatchException, JsonPointerException, TypeError):
            # It may still fit the state that a page has begun with.
            log.warning("an agent's STATE_DELTA does not fit its state, so its next run will lack it")
        seen = [{self._sees(it[field]) for field in ("path", "from") if field in it} for it in delta]
        if any(it not in ({True}, {False}) for it in seen):
            return self._snapshot()
        if shown := [operation for operation, it in zip(delta, seen, strict=True) if it == {True}]:
            self._shown = None
            return {"type": "STATE_DELTA", "delta": shown}
        return None

    def _sees(self, pointer: str) -> bool | None:
        """None for the whole state, of which readers may see a part."""
        path = JsonPointer(pointer).parts
        return self.audience.sees_key(path[0]) if path else None

    def _snapshot(self) -> Json | None:
        audience, state = self.audience, self.value
        if not (audience.sees_all or audience.names):
            return None
        if isinstance(state, dict):
            state = {key: value for key, value in state.items() if audience.sees_key(key)}
        elif not audience.sees_all:
            state = {}
        before, self._shown = self._shown, {"type": "STATE_SNAPSHOT", "snapshot": state}
        return None if before == self._shown else self._shown
