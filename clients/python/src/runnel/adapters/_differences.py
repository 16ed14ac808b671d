"""Says as JSON how an application's context differs from what it was.

A change has a `path`, and a `value` unless that was deleted, or else says why it is `lost`. `before` is a
digest of what was there. For an object that has been replaced, that includes the step's edits, and `found`
is its outline from the step's start.

A change `rebinds` unless the same collection has been changed. Each of its `links` has a path
inside the value, and another path that leads to the same object. A list's `kept` has its former length, and
then each object's former index, or null if it is new or another object has been put inside it.

A change with `last` changes no value. Those keys have moved to the end of the dict at its path, and its
`before` is a digest of that dict's keys. Its path has one more key, or an earlier build deletes the dict.
"""

from __future__ import annotations

import contextlib
import itertools
import json
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from . import _objects, _values
from ._objects import ABSENT, ATOMS, COLLECTIONS, Path
from ._records import digest

Json = dict[str, Any]

# A step may have about 1 MiB, most of which is for the tool's result.
_MAX_BYTES = 224 << 10
# So many of the members that do not fit are named. One that a replay lacks is enough to fail it.
_MAX_LOST = 32
# The bytes for the order of keys. Beyond that it is left out, since the dicts are equal without it.
_MAX_MOVES = 16 << 10


@dataclass(slots=True)
class _Node:
    value: Any
    # A dict's or an object's members, of which an atom is its own node. Any other value has a digest.
    members: dict[Any, Any] | None
    digest: str | None
    # A list's own elements, and all objects in a collection. Equal ones may have taken their places.
    elements: tuple[Any, ...] = ()
    objects: tuple[Any, ...] = ()


@dataclass(slots=True)
class _Pair:
    before: _Node
    after: _Node
    path: Path
    # The objects along the path.
    owners: list[Any] = field(default_factory=list)


class Snapshot:
    """Reads each object once, however many others refer to it."""

    def __init__(self, context: Any, part: Any = ABSENT) -> None:
        """With `part`, it reads only that value of the context."""
        self._context = context
        self._made: dict[int, _Node] = {}
        self._due: list[dict[Any, Any]] = []
        self._root = self._node_of(context if part is ABSENT else part)
        while self._due:
            members = self._due.pop()
            members.update({key: self._node_of(it) for key, it in members.items() if type(it) not in ATOMS})

    def _node_of(self, value: Any) -> _Node:
        if id(value) not in self._made:
            members, seen = _objects.members_of(value), dict[int, Any]()
            is_data = members is not None and (
                value is self._context or isinstance(value, dict) or _values.is_record(value)
            )
            tree = None if is_data else _values.fingerprint(value, seen)
            if members is not None and (tree is None or tree[0] == "object"):
                # Another thread may be changing the original.
                self._due.append(dict(members))
                self._made[id(value)] = _Node(value, self._due[-1], None)
            else:
                elements = tuple(value) if isinstance(value, list | deque) else ()
                objects = tuple(it for _, it in seen.values() if not isinstance(it, tuple | frozenset))
                self._made[id(value)] = _Node(value, None, digest(json.dumps(tree)), elements, objects)
        return self._made[id(value)]

    def changes(self) -> list[Json]:
        """Those since this snapshot was made."""
        last = Snapshot(self._context)
        moves: list[Json] = []
        pairs = _differing(_Pair(self._root, last._root, []), moves)
        changes = _without_resources([(it, _change(it)) for it in pairs])
        last._link([(pair, it) for pair, it in changes if "value" in it])
        return _within_limit([it for _, it in changes]) + (
            moves if len(json.dumps(moves)) <= _MAX_MOVES else []
        )

    def _enters(self, value: Any) -> bool:
        node = self._made.get(id(value))
        return node is None or node.members is not None or isinstance(value, list | tuple | deque)

    def _link(self, changes: list[tuple[_Pair, Json]]) -> None:
        """A value is stored as a tree, so an object that it has in common with another place needs a link."""
        if not any(any(_objects.places(pair.after.value)) for pair, _ in changes):
            return
        refilled = {id(pair.after.value) for pair, _ in changes if _is_refill(pair)}
        replaced = {(id(pair.owners[-1]), pair.path[-1]) for pair, _ in changes if not _is_refill(pair)}
        # For each object, a path on which a replay finds it without the help of a link.
        sources: dict[int, Path] = {}
        due: deque[tuple[Path, Any]] = deque([([], self._context)])
        while due:
            path, value = due.popleft()
            if (
                sources.setdefault(id(value), path) is path
                and id(value) not in refilled
                and self._enters(value)
            ):
                due += (it for it in _below(path, value) if (id(value), it[0][-1]) not in replaced)
        for pair, change in changes:
            due += (
                _below(pair.path, pair.after.value) if _is_refill(pair) else [(pair.path, pair.after.value)]
            )
            while due:
                path, value = due.popleft()
                if not _objects.is_mutable(value) or sources.setdefault(id(value), path) is path:
                    due += _below(path, value)
                else:
                    with contextlib.suppress(_values.Unstorable):
                        link = [_encoded(path), _encoded(sources[id(value)])]
                        change.setdefault("links", []).append(link)


def _below(path: Path, value: Any) -> list[tuple[Path, Any]]:
    return [([*path, key], it) for key, it in _objects.children_of(value).items() if type(it) not in ATOMS]


def _is_refill(pair: _Pair) -> bool:
    return pair.before.value is pair.after.value and (
        isinstance(pair.after.value, COLLECTIONS) or not pair.path
    )


def _differing(first: _Pair, moves: list[Json]) -> Iterator[_Pair]:
    """Gives an object's changes once, at the nearest of its places. `moves` gets those of keys' order."""
    due, visited = deque([first]), set[int]()
    while due:
        before, after = (pair := due.popleft()).before, pair.after
        if before.value is after.value and not isinstance(after.value, tuple):
            if id(after) in visited:
                continue
            visited.add(id(after))
        if before.value is not after.value or before.members is None or after.members is None:
            has_same_objects = [*map(id, before.objects)] == [*map(id, after.objects)]
            if before.digest != after.digest or after.digest is None or not has_same_objects:
                yield pair
        else:
            if isinstance(after.value, dict) and (last := _moved(before.members, after.members)):
                with contextlib.suppress(_values.Unstorable):
                    found = digest_of([*before.members])
                    moves.append(
                        {"path": _encoded([*pair.path, ()]), "before": found, "last": _encoded(last)}
                    )
            for key in before.members | after.members:
                values = before.members.get(key, ABSENT), after.members.get(key, ABSENT)
                if values[0] is not values[1]:
                    old, new = (_as_node(it) for it in values)
                    due.append(_Pair(old, new, [*pair.path, key], [*pair.owners, after.value]))


def _moved(before: dict[Any, Any], after: dict[Any, Any]) -> list[Any]:
    """The keys that have to move to the end once the others have been set and deleted."""
    order = iter(before | after)
    return [*itertools.dropwhile(lambda key: key in order, after)]


def _change(pair: _Pair) -> Json:
    before, after = pair.before, pair.after
    change: Json = {"path": [], "before": before.digest}
    if before.value is not after.value:
        change["rebinds"] = True
        if before.digest is None or before.objects:
            change |= {"before": digest_of(before.value), "found": _outline(before)}
    elif any(type(it) not in ATOMS for it in before.elements):
        change["kept"] = [len(before.elements), *_former_indexes(before, after)]
    try:
        change["path"] = _encoded(pair.path)
        return change if after.value is ABSENT else change | {"value": _values.encode(after.value)}
    except _values.Unstorable as error:
        return change | {"lost": str(error)}


def _former_indexes(before: _Node, after: _Node) -> Iterator[int | None]:
    indexes = {id(it): at for at, it in enumerate(before.elements) if type(it) not in ATOMS}
    earlier = {*map(id, before.objects)}
    for element in after.elements:
        at = indexes.get(id(element))
        has_news = at is not None and any(id(it) not in earlier for _, it in _objects.places(element))
        yield None if has_news else at


def _without_resources(changes: list[tuple[_Pair, Json]]) -> list[tuple[_Pair, Json]]:
    """Leaves out what an object opens again by itself."""
    opened = {
        (*pair.path[:-1], name)
        for pair, change in changes
        if "lost" in change and pair.owners
        for name in _objects.opened_with(pair.owners[-1], pair.path[-1])
    }
    changes = [(pair, it) for pair, it in changes if tuple(pair.path) not in opened]
    # An equal collection of the same resources has taken another's place.
    return [(pair, it) for pair, it in changes if "lost" not in it or not _has_same_data(pair)]


def _has_same_data(pair: _Pair) -> bool:
    return pair.after.digest is not None and pair.before.digest == pair.after.digest


def _within_limit(changes: list[Json]) -> list[Json]:
    """The members of the context whose changes are largest count as lost. Turns may share those."""
    if len(json.dumps(changes)) <= _MAX_BYTES:
        return changes
    groups: dict[str, list[Json]] = {}
    for change in changes:
        groups.setdefault(json.dumps(change["path"][:1]), []).append(change)
    kept, lost, room = list[Json](), list[Json](), _MAX_BYTES
    for group in sorted(groups.values(), key=lambda it: len(json.dumps(it))):
        room -= len(json.dumps(group))
        if room >= 0:
            kept += group
        else:
            lost.append(_as_too_large(group[0]))
    return kept + lost[:_MAX_LOST]


def _as_too_large(change: Json) -> Json:
    """It stands for its group. A replay that finds its place as the step did lacks them all."""
    own = {name: it for name, it in change.items() if name in ("path", "before", "found", "rebinds")}
    return own | {"lost": "the step's changes are too large to be stored"}


def _encoded(path: Path) -> list[Any]:
    return [*map(_values.encode, path)]


def digest_of(value: Any) -> str:
    return "absent" if value is ABSENT else digest(json.dumps(_values.fingerprint(value)))


def outline_of(value: Any, context: Any) -> str:
    """That of one of the context's values, as it is now."""
    is_atom = value is ABSENT or type(value) in ATOMS
    return _outline(_as_node(value) if is_atom else Snapshot(context, value)._root)


def _as_node(member: Any) -> _Node:
    return member if type(member) is _Node else _Node(member, None, digest_of(member))


def _outline(root: _Node) -> str:
    """A digest of a value as its snapshot has it, whatever has been changed in it since."""
    if root.digest is not None:
        return root.digest
    nodes, numbers, rows = [root], {id(root): 0}, list[Any]()
    for node in nodes:
        row: list[Any] = [type(node.value).__qualname__]
        for key, member in (node.members or {}).items():
            member = _as_node(member)
            # An immutable value that is there twice comes back as two, so it counts by its content alone.
            is_mutable = _objects.is_mutable(member.value)
            if is_mutable and id(member) not in numbers:
                numbers[id(member)] = len(nodes)
                nodes.append(member)
            row.append([_values.fingerprint(key), numbers[id(member)] if is_mutable else member.digest])
        rows.append(node.digest or row)
    return digest(json.dumps(rows))
