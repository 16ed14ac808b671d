"""Stores what a step has changed in the application's context, and changes that again in a replay.

A stored step does not run, so without this a later tool would act on a context that the framework alone would
never have given it (journal 4641).
"""

from __future__ import annotations

import functools
import json
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from ..turns import Turn
from . import _values
from ._records import digest

Json = dict[str, Any]

_ABSENT = object()
_ATOMS = {type(None), bool, int, float, str}
# A change to an object that a context has in many places is stored for so many of them, the nearest first.
_MAX_PLACES = 8
# A step may have about 1 MiB, most of which is for the tool's result.
_MAX_BYTES = 224 << 10


class Changes:
    def __init__(self, turn: Turn, context: Any) -> None:
        self._turn, self._context = turn, context
        # For each path, the `order` of the latest step whose change the context has.
        self._applied: dict[str, int] = {}

    def watch(self) -> Callable[[], Json]:
        """Call it when a step begins, and its result when that ends. That gives fields for the step's result.

        They have `lost` if a change can't be stored.
        """
        before = _snapshot(self._context)

        def end() -> Json:
            # Steps that run side by side are stored in the order of their ends.
            order = len(self._turn.steps) + len(self._turn._storing)
            changes = [*_differences(before, _snapshot(self._context))]
            if len(json.dumps(changes)) > _MAX_BYTES:
                changes = [_as_lost(changes[0], "the step's changes are too large to be stored")]
            self._applied |= {json.dumps(it["path"]): order for it in changes}
            lost = {"lost": True} if any("lost" in it for it in changes) else {}
            return {"changes": changes, "order": order} | lost if changes else {}

        return end

    def restore(self, results: Iterable[Json]) -> None:
        """Takes stored results of steps. It does not matter how often it is given one."""
        for result in sorted(results, key=lambda it: it.get("order", 0)):
            for change in result.get("changes", []):
                if self._applied.get(path := json.dumps(change["path"]), -1) < result["order"]:
                    self._apply(change, is_first=path not in self._applied, order=result["order"])

    def _apply(self, change: Json, is_first: bool, order: int) -> None:
        path = [*map(_values.decode, change["path"])]
        owner, current = None, self._context
        for key in path:
            if (members := _members_of(current)) is None:
                raise _values.Unstorable(f"the run's context has no place for a stored change of {path}")
            owner, current = current, members.get(key, _ABSENT)
        if is_first and change["before"] != _digest(current):
            # The step found another value. Turns may share this one, which then has their changes.
            return
        if "lost" in change:
            place = ".".join(map(str, path)) or "it"
            raise _values.Unstorable(f"the run lacks its context: {place} has changed, and {change['lost']}")
        self._applied[json.dumps(change["path"])] = order
        value = _values.decode(change["value"]) if "value" in change else _ABSENT
        if type(current) is type(value) is list:
            current[:] = value
        elif type(current) is type(value) is deque and current.maxlen == value.maxlen:
            current.clear()
            current.extend(value)
        elif type(current) is type(value) is set:
            current.intersection_update(value)
            current.update(value)
        elif value is not _ABSENT:
            (owner.__setitem__ if isinstance(owner, dict) else _setter_of(owner))(path[-1], value)
        elif current is not _ABSENT:
            owner.pop(path[-1]) if isinstance(owner, dict) else object.__delattr__(owner, path[-1])


@dataclass(slots=True)
class _Snapshot:
    value: Any
    # A dict's or an object's members, of which an atom is its own snapshot. Any other value has a digest.
    members: dict[Any, Any] | None
    digest: str | None


def _snapshot(context: Any) -> _Snapshot:
    """Reads each object once, however many others refer to it."""
    made: dict[int, _Snapshot] = {}
    due: list[dict[Any, Any]] = []

    def of(value: Any) -> _Snapshot:
        if id(value) not in made:
            members = _members_of(value)
            is_data = value is context or isinstance(value, dict) or _values.is_record(value)
            if members is None or not (is_data or _values.fingerprint(value)[0] == "object"):
                made[id(value)] = _Snapshot(value, None, _digest(value))
            else:
                # Another thread may be changing the original.
                due.append(dict(members))
                made[id(value)] = _Snapshot(value, due[-1], None)
        return made[id(value)]

    root = of(context)
    while due:
        members = due.pop()
        members.update({key: of(it) for key, it in members.items() if type(it) not in _ATOMS})
    return root


def _differences(first: _Snapshot, last: _Snapshot) -> Iterator[Json]:
    # Each has two snapshots, their path, and the objects along that.
    due: deque[tuple[_Snapshot, _Snapshot, list[Any], list[Any]]] = deque([(first, last, [], [])])
    visits: Counter[int] = Counter()
    while due:
        before, after, path, owners = due.popleft()
        if before.value is not after.value or before.members is None or after.members is None:
            if before.digest != after.digest or after.digest is None:
                yield from _change(before, after, owners[-1] if owners else None, path)
        elif visits[id(after)] < _MAX_PLACES and not any(it is after.value for it in owners):
            visits[id(after)] += 1
            for key in before.members | after.members:
                pair = before.members.get(key, _ABSENT), after.members.get(key, _ABSENT)
                if pair[0] is not pair[1]:
                    old, new = (
                        it if type(it) is _Snapshot else _Snapshot(it, None, _digest(it)) for it in pair
                    )
                    due.append((old, new, [*path, key], [*owners, after.value]))


def _change(before: _Snapshot, after: _Snapshot, owner: Any, path: list[Any]) -> Iterator[Json]:
    change: Json = {"path": [], "before": before.digest or _digest(before.value)}
    try:
        change["path"] = [*map(_values.encode, path)]
        yield change if after.value is _ABSENT else change | {"value": _values.encode(after.value)}
    except _values.Unstorable as error:
        is_new_attribute = before.value is _ABSENT and not isinstance(owner, dict)
        # A replay makes a cached property again when it needs that.
        if not (
            is_new_attribute and isinstance(getattr(type(owner), path[-1], None), functools.cached_property)
        ):
            yield _as_lost(change, str(error))


def _as_lost(change: Json, why: str) -> Json:
    return {name: it for name, it in change.items() if name != "value"} | {"lost": why}


def _members_of(value: Any) -> dict[Any, Any] | None:
    return value if isinstance(value, dict) else _values.attributes_of(value)


def _setter_of(owner: Any) -> Callable[[str, Any], None]:
    """The attribute has passed the class's own checks when the step set it."""
    return lambda name, value: object.__setattr__(owner, name, value)


def _digest(value: Any) -> str:
    return "absent" if value is _ABSENT else digest(json.dumps(_values.fingerprint(value)))
