"""Keeps a graph's untracked counts through a takeover, such as those of LangChain's `run_limit`.

LangGraph stores no `UntrackedValue`, since it lasts for one call of the graph. A turn's next attempt goes on
with that call, and must not get a fresh allowance. Other untracked values may be secrets or connections, and
are not stored. The channel is wrapped, and acts as before unless it is given a `_Kept` (journal 5376).
"""

from __future__ import annotations

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from langgraph.channels import UntrackedValue


@dataclass(frozen=True)
class _Kept:
    value: Any


class Counts:
    def __init__(self) -> None:
        # The counts that each task has written, by its id, until its writes are stored.
        self._written: dict[str, dict[str, Any]] = {}
        # The stored ones by their graphs' namespaces, and those that a graph which goes on has yet to take.
        self._stored: dict[str, dict[str, Any]] = {}
        self._due: dict[str, dict[str, Any]] = {}

    def note(self, task: str, writes: Sequence[tuple[str, Any]]) -> None:
        """Takes all writes of a task that has ended. None stands for any other value than a count."""
        if counts := {channel: it if _is_count(it) else None for channel, it in writes}:
            self._written[task] = counts

    def untracked(self, task: str, tracked: set[str]) -> dict[str, Any]:
        return {channel: it for channel, it in self._written.pop(task, {}).items() if channel not in tracked}

    def store(self, namespace: str, counts: dict[str, Any]) -> None:
        self._stored.setdefault(namespace, {}).update(counts)

    def clear(self) -> None:
        """An interrupt ends the graph's call."""
        self._stored.clear()

    def go_on(self) -> None:
        """Each graph gets its counts with the next checkpoint that it reads."""
        self._due = {namespace: dict(it) for namespace, it in self._stored.items()}

    def take(self, namespace: str) -> dict[str, Any]:
        return {channel: _Kept(it) for channel, it in self._due.pop(namespace, {}).items() if it is not None}


def _is_count(value: Any) -> bool:
    items = value.items() if type(value) is dict else [("", value)]
    return all(type(key) is str and type(it) is int for key, it in items)


def _wrap(original: Any) -> Any:
    @functools.wraps(original)
    def from_checkpoint(self: Any, checkpoint: Any) -> Any:
        channel = original(self, checkpoint)
        if isinstance(checkpoint, _Kept):
            channel.update([checkpoint.value])
        return channel

    return from_checkpoint


UntrackedValue.from_checkpoint = _wrap(UntrackedValue.from_checkpoint)  # type: ignore[method-assign]
