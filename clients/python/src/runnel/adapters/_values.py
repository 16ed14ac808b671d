"""Stores an application's values as JSON, with their types.

A value becomes a tree in which every list begins with a tag. Reading one imports nothing and calls no
constructor of the application's: an object is rebuilt from its attributes.
"""

from __future__ import annotations

import base64
import dataclasses
import datetime
import decimal
import enum
import math
import pathlib
import sys
import types
import uuid
import zoneinfo
from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from typing import Any

from pydantic import BaseModel, TypeAdapter

Tree = Any

_COLLECTIONS: dict[str, type] = {it.__name__: it for it in (list, tuple, set, frozenset)}
_MAPPINGS: dict[str, type] = {it.__name__: it for it in (dict, Counter, OrderedDict)}
_DATES = (datetime.datetime, datetime.date, datetime.time, datetime.timedelta)
_SCALARS: dict[type, TypeAdapter[Any]] = {it: TypeAdapter(it) for it in (*_DATES, decimal.Decimal, uuid.UUID)}
_SCALARS[type(pathlib.Path())] = TypeAdapter(pathlib.Path)
# The classes, by their packages and names, whose objects look like data. Secrets are not to be stored.
_RESOURCES = {
    ("runnel", "Turn"),
    ("pydantic", "_SecretBase"),
    *(("agents", it) for it in ("AgentBase", "FunctionTool", "Model", "RunConfig", "RunContextWrapper")),
    *(("pydantic_ai", it) for it in ("AbstractAgent", "AbstractToolset", "Model", "RunContext", "Tool")),
}
# The slots in which a Pydantic model keeps what is no field.
_MODEL_SLOTS = ("__pydantic_fields_set__", "__pydantic_extra__", "__pydantic_private__")
# A step's JSON may be nested 128 deep, and a tree has two levels for each of its value's.
_MAX_DEPTH = 56


class Unstorable(TypeError):
    """The value would not come back equal on another server."""


def encode(value: Any) -> Tree:
    try:
        return _tree(value, (), _importable_name, _refuse, None)
    except RuntimeError as error:
        # It is nested too deeply, or another thread is changing it.
        raise Unstorable(str(error)) from None


def fingerprint(value: Any, seen: dict[int, Any] | None = None) -> Tree:
    """Differs once the value has changed. A resource, such as a connection, counts by its identity.

    `seen` gets the value's objects, each after its number.
    """
    try:
        return _tree(value, (), _name, lambda it: ["resource", id(it)], {} if seen is None else seen)
    except RuntimeError:
        return ["resource", id(value)]


def data_in(value: Any) -> Tree:
    """Is the same on every server for equal data. All resources count as equal."""
    try:
        return _tree(value, (), _name, lambda _: None, {})
    except RuntimeError:
        return None


def attributes_of(value: Any) -> dict[str, Any] | None:
    """All that makes up an object. None for a value that has state elsewhere, as a socket has."""
    kind = type(value)
    if kind is types.SimpleNamespace:
        return dict(vars(value))
    if kind.__module__ == "builtins":
        return None
    if any((it.__module__.partition(".")[0], it.__name__) in _RESOURCES for it in kind.__mro__):
        return None
    if isinstance(value, BaseModel):
        return vars(value) | {name: getattr(value, name, None) for name in _MODEL_SLOTS}
    bases = [it for it in kind.__mro__[:-1] if it.__module__ not in ("abc", "typing")]
    is_foreign = any(it.__module__.partition(".")[0] in sys.stdlib_module_names for it in bases)
    make: object = kind.__new__
    if not bases or is_foreign or make is not object.__new__:
        return None
    members = (it for base in bases for it in vars(base).values())
    slots = [it.__name__ for it in members if isinstance(it, types.MemberDescriptorType)]
    return getattr(value, "__dict__", {}) | {it: getattr(value, it) for it in slots if hasattr(value, it)}


def is_record(value: Any) -> bool:
    """Whether its class says that it is data."""
    return isinstance(value, BaseModel | types.SimpleNamespace) or dataclasses.is_dataclass(type(value))


def _tree(
    value: Any,
    around: tuple[int, ...],
    name: Callable[[type], list[str]],
    other: Callable[[Any], Tree],
    seen: dict[int, tuple[int, Any]] | None,
) -> Tree:
    """With `seen`, an object that comes again is given by its number, since its paths may be countless."""

    def inner(it: Any, other: Callable[[Any], Tree] = other) -> Tree:
        if it is None or type(it) is str:
            return it
        return _tree(it, (*around, id(value)), name, other, seen)

    kind = type(value)
    if kind is int and value.bit_length() > 53:
        return ["int", hex(value)]
    if kind is float:
        return ["float", value if math.isfinite(value) else repr(value)]
    if value is None or kind in (bool, int, str):
        return value
    if kind is bytes:
        return ["bytes", base64.b64encode(value).decode()]
    if kind is datetime.datetime and isinstance(value.tzinfo, zoneinfo.ZoneInfo) and value.tzinfo.key:
        return ["zoned", value.replace(tzinfo=None).isoformat(), value.tzinfo.key, value.fold]
    if kind in _SCALARS:
        return ["scalar", kind.__name__, _SCALARS[kind].dump_python(value, mode="json")]
    if id(value) in around:
        return other(value)
    if seen is None and len(around) > _MAX_DEPTH:
        raise Unstorable("it is nested too deeply")
    if isinstance(value, enum.Enum):
        return ["enum", *name(kind), inner(value.value)]
    if seen is not None:
        if id(value) in seen:
            return ["seen", seen[id(value)][0]]
        # The entry keeps the object alive, so that no other gets its id.
        seen[id(value)] = len(seen), value
    if kind in _MAPPINGS.values():
        return [kind.__name__, *([inner(key), inner(it)] for key, it in value.items())]
    if kind is deque:
        return ["deque", value.maxlen, *map(inner, value)]
    if kind in (set, frozenset):
        return [kind.__name__, *sorted(map(inner, value), key=repr)]
    if kind in _COLLECTIONS.values():
        return [kind.__name__, *map(inner, value)]
    if isinstance(value, tuple) and hasattr(kind, "_fields"):
        return ["named", *name(kind), *map(inner, value)]
    if (attributes := attributes_of(value)) is None:
        # Another kind of collection can't be rebuilt, but its fingerprint must show a change.
        is_collection = hasattr(kind, "__len__") and kind.__module__ == "collections"
        items = (value.items() if isinstance(value, dict) else value) if is_collection else ()
        return [other(value), *map(inner, items)]
    try:
        # An object of an ordinary class that holds a resource is one.
        within = other if is_record(value) else _refuse
        return ["object", *name(kind), {key: inner(it, within) for key, it in attributes.items()}]
    except Unstorable:
        if other is _refuse:
            raise
        # What lies inside it has not been given after all.
        while seen and id(value) in seen:
            seen.popitem()
        return other(value)


def decode(tree: Tree) -> Any:
    """Raises `Unstorable` if this server lacks one of the value's classes."""
    if not isinstance(tree, list):
        return tree
    tag, *rest = tree
    match tag:
        case "int":
            return int(rest[0], 16)
        case "float":
            return float(rest[0])
        case "bytes":
            return base64.b64decode(rest[0])
        case "scalar":
            return next(it for kind, it in _SCALARS.items() if kind.__name__ == rest[0]).validate_python(
                rest[1]
            )
        case "zoned":
            zone = zoneinfo.ZoneInfo(rest[1])
            return datetime.datetime.fromisoformat(rest[0]).replace(tzinfo=zone, fold=rest[2])
        case "deque":
            return deque(map(decode, rest[1:]), rest[0])
        case _ if tag in _MAPPINGS:
            return _MAPPINGS[tag]({decode(key): decode(it) for key, it in rest})
        case "enum" if issubclass(kind := _class_at(*rest[:2]), enum.Enum):
            return kind(decode(rest[2]))
        case "named":
            return tuple.__new__(_class_at(*rest[:2]), map(decode, rest[2:]))
        case "object":
            kind = _class_at(*rest[:2])
            made = types.SimpleNamespace() if kind is types.SimpleNamespace else object.__new__(kind)
            for key, it in rest[2].items():
                object.__setattr__(made, key, decode(it))
            return made
    return _COLLECTIONS[tag](map(decode, rest))


def _refuse(value: Any) -> Tree:
    raise Unstorable(f"a {type(value).__name__} can't be stored")


def _name(kind: type) -> list[str]:
    return [kind.__module__, kind.__qualname__]


def _importable_name(kind: type) -> list[str]:
    if _class_at(*_name(kind)) is not kind:
        raise Unstorable(f"the class {kind.__qualname__} has another of its name")
    return _name(kind)


def _class_at(module: str, name: str) -> Any:
    found: Any = sys.modules.get(module)
    for piece in name.split("."):
        found = getattr(found, "__dict__", {}).get(piece)
    if not isinstance(found, type):
        raise Unstorable(f"the class {name} is not at the top of an imported module")
    return found
