"""Stores what a step has changed in the application's context, and changes that again in a replay.

A stored step does not run, so without this a later tool would act on a context that the framework alone would
never have given it (journal 4641).
"""

from __future__ import annotations

import json
import uuid
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from ..turns import Turn
from . import _values
from ._records import digest

Json = dict[str, Any]

# With an object's `id`, this tells whether a replay has the very object that the step has changed.
_PROCESS = uuid.uuid4().hex
_ABSENT = object()


class Changes:
    def __init__(self, turn: Turn, context: Any) -> None:
        self._turn, self._context = turn, context
        # For each path, the `order` of the latest step whose change the context has.
        self._applied: dict[str, int] = {}

    def watch(self) -> Callable[[], Json]:
        """Call it when a step begins, and its result when that ends. That gives fields for the step's result.

        They have `lost` if a change can't be stored.
        """
        before = _Snapshot.of(self._context, is_root=True)

        def end() -> Json:
            # Steps that run side by side are stored in the order of their ends.
            order = len(self._turn.steps) + len(self._turn._storing)
            try:
                changes = [*_differences(before, _Snapshot.of(self._context, is_root=True), None, [])]
            except _values.Unstorable as error:
                return {"lost": str(error)}
            self._applied |= {json.dumps(it["path"]): order for it in changes}
            return {"changes": changes, "order": order} if changes else {}

        return end

    def restore(self, results: Iterable[Json]) -> None:
        """Takes stored results of steps. It does not matter how often it is given one."""
        for result in sorted(results, key=lambda it: it.get("order", 0)):
            if "lost" in result:
                raise _values.Unstorable(
                    f"the run can't go on with the context that it had: {result['lost']}"
                )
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
        is_same_object = change["object"] == _identity(owner, current)
        if is_first and is_same_object and change["before"] != _digest(current):
            # It is shared between attempts, so it has the change, and perhaps those of other turns.
            return
        self._applied[json.dumps(change["path"])] = order
        value = _values.decode(change["value"]) if "value" in change else _ABSENT
        if type(current) is type(value) is list:
            current[:] = value
        elif type(current) is type(value) is set:
            current.intersection_update(value)
            current.update(value)
        elif value is not _ABSENT:
            (owner.__setitem__ if isinstance(owner, dict) else _setter_of(owner))(path[-1], value)
        elif current is not _ABSENT:
            owner.pop(path[-1]) if isinstance(owner, dict) else object.__delattr__(owner, path[-1])


@dataclass(frozen=True)
class _Snapshot:
    value: Any
    # A dict's or an object's members. Any other value has a digest.
    members: dict[Any, _Snapshot] | None
    digest: str | None

    @staticmethod
    def of(value: Any, around: tuple[int, ...] = (), is_root: bool = False) -> _Snapshot:
        members = None if id(value) in around else _members_of(value)
        is_data = is_root or isinstance(value, dict) or _values.is_record(value)
        if members is None or not (is_data or _values.fingerprint(value)[0] == "object"):
            return _Snapshot(value, None, _digest(value))
        around = (*around, id(value))
        return _Snapshot(value, {key: _Snapshot.of(it, around) for key, it in members.items()}, None)


_MISSING = _Snapshot(_ABSENT, None, "absent")


def _differences(before: _Snapshot, after: _Snapshot, owner: Any, path: list[Any]) -> Iterator[Json]:
    if before.value is after.value and before.members is not None and after.members is not None:
        for key in before.members | after.members:
            old, new = before.members.get(key, _MISSING), after.members.get(key, _MISSING)
            yield from _differences(old, new, after.value, [*path, key])
    elif before.digest != after.digest or after.digest is None:
        try:
            value = {} if after is _MISSING else {"value": _values.encode(after.value)}
            keys = [*map(_values.encode, path)]
        except _values.Unstorable as error:
            raise _values.Unstorable(f"{'.'.join(map(str, path))} has changed, and {error}") from None
        place = {"path": keys, "object": _identity(owner, after.value)}
        yield place | {"before": before.digest or _digest(before.value)} | value


def _members_of(value: Any) -> dict[Any, Any] | None:
    return value if isinstance(value, dict) else _values.attributes_of(value)


def _setter_of(owner: Any) -> Callable[[str, Any], None]:
    """The attribute has passed the class's own checks when the step set it."""
    return lambda name, value: object.__setattr__(owner, name, value)


def _identity(owner: Any, value: Any) -> str:
    return f"{_PROCESS}-{id(value if type(value) in (list, set) else owner)}"


def _digest(value: Any) -> str:
    return "absent" if value is _ABSENT else digest(json.dumps(_values.fingerprint(value)))
