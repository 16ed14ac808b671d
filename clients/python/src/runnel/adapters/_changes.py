"""Stores what a step has changed in the application's context, and changes that again in a replay.

A stored step does not run, so without this a later tool would act on a context that the framework alone would
never have given it (journal 4641).

A change is made again only if its place has the value that the step found. So an object that turns share is
never set back (journal 5135).
"""

from __future__ import annotations

import contextlib
import json
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from ..turns import Turn
from . import _objects, _values
from ._differences import Json, Snapshot, digest_of, outline_of
from ._objects import ABSENT, COLLECTIONS, Path


class Changes:
    def __init__(self, turn: Turn, context: Any) -> None:
        self._turn, self._context = turn, context
        # For each path, the `order` of the latest step whose change the context has.
        self._applied: dict[str, int] = {}

    def watch(self) -> Callable[[], Json]:
        """Call it when a step begins, and its result when that ends. That gives fields for the step's result.

        They have `lost` if a change can't be stored.
        """
        before = Snapshot(self._context)

        def end() -> Json:
            # Steps that run side by side are stored in the order of their ends.
            order = len(self._turn.steps) + len(self._turn._storing)
            changes = before.changes()
            self._applied |= {_key_of(it): order for it in changes}
            lost = {"lost": True} if any("lost" in it for it in changes) else {}
            return {"changes": changes, "order": order} | lost if changes else {}

        return end

    def restore(self, results: Iterable[Json]) -> None:
        """Takes stored results of steps. It does not matter how often it is given one."""
        for result in _in_order(results):
            links = []
            # All are judged first, since one place may hold an object that another's change edits.
            for change in [it for it in result["changes"] if self._is_due(it, result["order"])]:
                self._apply(change)
                self._applied[_key_of(change)] = result["order"]
                links += change.get("links", [])
            for path, source in links:
                self._link(_decoded(path), _decoded(source))

    def _is_due(self, change: Json, order: int) -> bool:
        if (applied := self._applied.get(_key_of(change))) is not None:
            return applied < order
        # Turns may share any other value than the step found, which then has their changes.
        return _is_as_found(self._context, change)

    def _apply(self, change: Json) -> None:
        path = _decoded(change["path"])
        *owners, current = _objects.along(self._context, path)
        if "last" in change:
            current = owners[-1]
            keys = _decoded(change["last"]) if isinstance(current, dict) else []
            for key in (it for it in keys if it in current):
                current[key] = current.pop(key)
            return
        if not _has_place(owners):
            raise _values.Unstorable(f"the run's context has no place for a stored change of {path}")
        if "lost" in change:
            place = ".".join(map(str, path)) or "it"
            raise _values.Unstorable(f"the run lacks its context: {place} has changed, and {change['lost']}")
        value: Any = _values.decode(change["value"]) if "value" in change else ABSENT
        is_alike = type(current) is type(value) and (
            type(value) is not deque or current.maxlen == value.maxlen
        )
        if is_alike and type(value) in COLLECTIONS and "rebinds" not in change:
            _keep_elements(current, value, change.get("kept", []))
            _objects.refill(current, value)
        else:
            _objects.put(self._context, path, value)

    def _link(self, path: Path, source: Path) -> None:
        copy, (*owners, original) = (
            _objects.along(self._context, path)[-1],
            _objects.along(self._context, source),
        )
        # A list may have another order in this attempt, so only equal data shows that an index is right.
        is_named = not any(isinstance(it, list | deque) for it in owners)
        is_alike = _objects.is_mutable(copy) and type(copy) is type(original)
        if is_alike and (is_named or _is_equal(copy, original)):
            _objects.put(self._context, path, original)
        elif owners and isinstance(owners[-1], list | deque) and _objects.is_mutable(copy):
            equal = [it for it in [*owners[-1]] if type(it) is type(copy) and _is_equal(copy, it)]
            if len(equal) == 1:
                _objects.put(self._context, path, equal[0])

    def has_applied(self, result: Json) -> bool:
        return any(self._applied.get(_key_of(it), -1) >= result["order"] for it in result["changes"])

    def keep(self, results: Iterable[Json]) -> Callable[[], None]:
        """Gives a function that undoes later changes in the places that these steps have changed."""
        changes = (it for result in results for it in result["changes"] if "last" not in it)
        paths = {json.dumps(it["path"]): it["path"] for it in changes}
        undoings = [_objects.keep(self._context, _decoded(it)) for it in paths.values()]

        def undo() -> None:
            for each in undoings:
                each()

        return undo


def stored_results(turn: Turn) -> Iterator[Json]:
    """Those of the adapters' steps that have changed a context."""
    for name, result in turn.steps.items():
        is_ours = name.startswith(("tool-", "verdict-", "shown-")) and isinstance(result, dict)
        if is_ours and type(result.get("order")) is int and isinstance(result.get("changes"), list):
            yield result


def without_lost(result: Json) -> Json:
    changes = [it for it in result.get("changes", []) if "lost" not in it]
    return (
        {name: it for name, it in result.items() if name != "lost"} | {"changes": changes} if changes else {}
    )


def _key_of(change: Json) -> str:
    """A dict's order is a place of its own."""
    return json.dumps(change["path"]) + ("order" if "last" in change else "")


def _in_order(results: Iterable[Json]) -> list[Json]:
    return sorted((it for it in results if "changes" in it), key=lambda it: it["order"])


def _has_place(owners: list[Any]) -> bool:
    return not owners or _objects.members_of(owners[-1]) is not None


def _is_as_found(context: Any, change: Json) -> bool:
    """An object that was saved, or outlasts the attempt, has the edits that the step made in it."""
    *owners, current = _objects.along(context, _decoded(change["path"]))
    if not _has_place(owners):
        return False
    if "last" in change:
        return isinstance(owners[-1], dict) and change["before"] == digest_of([*owners[-1]])
    return change.get("before") == digest_of(current) or (
        "found" in change and change["found"] == outline_of(current, context)
    )


def _keep_elements(current: Any, copies: Any, kept: list[int | None]) -> None:
    """No copy takes the place of an object that has its data already."""
    if kept and (kept[0], len(kept) - 1) == (len(current), len(copies)):
        for index, former in enumerate(kept[1:]):
            if former is not None and _is_equal(current[former], copies[index]):
                copies[index] = current[former]


def _is_equal(one: Any, other: Any) -> bool:
    with contextlib.suppress(_values.Unstorable):
        return json.dumps(_values.encode(one)) == json.dumps(_values.encode(other))
    return False


def _decoded(path: list[Any]) -> Path:
    return [*map(_values.decode, path)]
