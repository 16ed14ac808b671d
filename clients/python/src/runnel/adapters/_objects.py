"""Finds, reads and sets the objects that an application's context is made of.

A path is a list of keys, attributes' names and indexes, from the context on.
"""

from __future__ import annotations

import dis
import functools
import inspect
import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from . import _values

Path = list[Any]

ABSENT = object()
ATOMS = {type(None), bool, int, float, str}
# A change inside one of these is stored as its whole new content.
COLLECTIONS = (list, deque, set)


def members_of(value: Any) -> dict[Any, Any] | None:
    return value if isinstance(value, dict) else _values.attributes_of(value)


def children_of(value: Any) -> dict[Any, Any]:
    """Its members or its elements. A copy, since another thread may be changing the original."""
    is_sequence = isinstance(value, list | tuple | deque)
    return dict(enumerate([*value]) if is_sequence else members_of(value) or {})


def is_mutable(value: Any) -> bool:
    return isinstance(value, COLLECTIONS) or (type(value) not in ATOMS and members_of(value) is not None)


def along(context: Any, path: Path) -> list[Any]:
    """The context, and the value at each key of the path. Those that it lacks are `ABSENT`."""
    found = [context]
    for key in path:
        owner = found[-1]
        found.append((owner if isinstance(owner, dict) else children_of(owner)).get(key, ABSENT))
    return found


def places(root: Any) -> Iterator[tuple[Path, Any]]:
    """Each reference to a mutable object, the nearest first. It looks into an object only once."""
    due: deque[tuple[Path, Any]] = deque([([], root)])
    seen: dict[int, Any] = {}
    while due:
        path, value = due.popleft()
        if is_mutable(value):
            yield path, value
        if id(value) not in seen:
            seen[id(value)] = value
            due += (([*path, key], it) for key, it in children_of(value).items() if type(it) not in ATOMS)


def put(context: Any, path: Path, value: Any) -> None:
    """Makes the path lead to the value, or to nothing if that is `ABSENT`."""
    *_, owner, current = along(context, path)
    key = path[-1]
    if current is value or owner is ABSENT:
        return
    if isinstance(owner, tuple):
        put(context, path[:-1], tuple.__new__(type(owner), (*owner[:key], value, *owner[key + 1 :])))
    elif isinstance(owner, dict | list | deque):
        owner.__delitem__(key) if value is ABSENT else owner.__setitem__(key, value)
    else:
        # The attribute has passed the class's own checks when the step set it.
        object.__delattr__(owner, key) if value is ABSENT else object.__setattr__(owner, key, value)


def refill(collection: Any, items: Iterable[Any]) -> None:
    if isinstance(collection, list):
        collection[:] = items
    elif isinstance(collection, set):
        collection.intersection_update(items)
        collection.update(items)
    else:
        collection.clear()
        collection.extend(items)


def keep(context: Any, path: Path) -> Callable[[], None]:
    """Gives a function that undoes all changes at the path and below it."""
    value = along(context, path)[-1]
    kept = [(it, _content_of(it)) for _, it in places(value)]

    def undo() -> None:
        if path:
            put(context, path, value)
        for owner, content in kept:
            if isinstance(content, list):
                if [*map(id, owner)] != [*map(id, content)]:
                    refill(owner, content)
            else:
                for key in children_of(owner) | content:
                    put(owner, [key], content.get(key, ABSENT))

    return undo


def _content_of(value: Any) -> list[Any] | dict[Any, Any]:
    return [*value] if isinstance(value, COLLECTIONS) else children_of(value)


def opened_with(owner: Any, name: Any) -> set[str]:
    """The attributes that the owner's class sets when it finds this one empty, as a `cached_property` does.

    That is a property or a method without arguments, which looks at the attribute, sets it and returns it.
    """
    if isinstance(getattr(type(owner), str(name), None), functools.cached_property):
        return {name}
    for member in (it for base in type(owner).__mro__ for it in vars(base).values()):
        function = member.fget if isinstance(member, property) else member
        if inspect.isfunction(function) and function.__code__.co_argcount == 1:
            code = [(it.opname, it.argval) for it in dis.get_instructions(function)]
            uses = [operation for operation, subject in code if subject == name]
            returns = (("LOAD_ATTR", name), ("RETURN_VALUE", None)) in itertools.pairwise(code)
            if returns and uses[0] != "STORE_ATTR" and "STORE_ATTR" in uses:
                return {subject for operation, subject in code if operation == "STORE_ATTR"}
    return set()
