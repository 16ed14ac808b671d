"""Stores the values of a LangGraph graph with their types, and reads them without running them as code.

A value becomes a tree of primitives, in which every list begins with a tag. An object of the application's is
rebuilt from its fields, without an import or a call of its constructor, and only if its class is a Pydantic
model, a dataclass, a named tuple or an enum. Dates and the like are left to LangGraph's strict serializer.
"""

from __future__ import annotations

import base64
import dataclasses
import datetime
import enum
import functools
import hashlib
import sys
import zlib
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, cast

import ormsgpack
from langchain_core.messages import BaseMessage
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.types import Send
from pydantic import BaseModel
from pydantic_core import PydanticUndefined

from ..turns._attempt import log
from ._parts import as_text

Tree = Any

_STRICT = JsonPlusSerializer(allowed_msgpack_modules=None)
_ATOMS = {type(None), str, bool, int}
_COLLECTIONS: dict[str, type] = {"tuple": tuple, "set": set, "frozenset": frozenset}
# A text of this length is stored once in a turn, however many checkpoints have it.
_LONG_TEXT = 256
# Among an object's fields, this has its private attributes, or those that `__post_init__` has set.
_UNDECLARED = "__undeclared__"
# This names the private attributes that can't be stored. Reading one raises, as its default would mislead.
_LEFT_OUT = "__left_out__"
# MessagePack's extension codes for a `Shared` itself, and for the digest of one that came earlier.
_WHOLE, _DIGEST = 1, 2


@dataclasses.dataclass(frozen=True)
class Shared:
    """A packed tree, which a `Packer` stores only once."""

    data: bytes


class Packer:
    """Makes text of trees. They must be unpacked in the order in which they were packed."""

    def __init__(self) -> None:
        self._seen: dict[bytes, Shared] = {}

    def pack(self, tree: Tree) -> str:
        data = ormsgpack.packb(tree, default=self._extension, option=ormsgpack.OPT_PASSTHROUGH_DATACLASS)
        return base64.b64encode(zlib.compress(data)).decode()

    def unpack(self, text: str) -> Tree:
        return ormsgpack.unpackb(zlib.decompress(base64.b64decode(text)), ext_hook=self._shared)

    def _extension(self, shared: Shared) -> ormsgpack.Ext:
        if (digest := _digest(shared.data)) in self._seen:
            return ormsgpack.Ext(_DIGEST, digest)
        self._seen[digest] = shared
        return ormsgpack.Ext(_WHOLE, shared.data)

    def _shared(self, code: int, data: bytes) -> Shared:
        return self._seen[data] if code == _DIGEST else self._seen.setdefault(_digest(data), Shared(data))


def _digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:16]


class Codec:
    """`earlier` has the messages that the conversation stores already, by their graphs' namespaces.

    A list names a span of those by its first and last id. What has been trimmed since is left out of it.
    """

    def __init__(self, earlier: Mapping[str, Sequence[BaseMessage]] | None = None) -> None:
        self._earlier = {namespace: list(messages) for namespace, messages in (earlier or {}).items()}
        self._indexes = {
            namespace: {it.id: index for index, it in enumerate(messages)}
            for namespace, messages in self._earlier.items()
        }

    def encode(self, value: Any, shares: bool = True) -> Tree:
        if type(value) is int and value.bit_length() > 63:
            return ["int", hex(value)]
        if value is None or type(value) in (bool, int, float, bytes):
            return value
        if isinstance(value, enum.Enum):
            return ["object", *_name_of(type(value)), {"value": self.encode(value.value, shares)}]
        if isinstance(value, str):
            text = as_text(value)
            return Shared(ormsgpack.packb(text)) if shares and len(text) >= _LONG_TEXT else text
        if isinstance(value, dict):
            return ["dict", *([self.encode(it, shares) for it in pair] for pair in value.items())]
        if isinstance(value, list):
            return ["list", *self._items(value, shares)]
        if type(value) in _COLLECTIONS.values():
            return [type(value).__name__, *(self.encode(it, shares) for it in value)]
        if type(value) is deque:
            return ["deque", value.maxlen, *(self.encode(it, shares) for it in value)]
        if isinstance(value, Send):
            return ["send", *(self.encode(it, shares) for it in (value.node, value.arg, value.timeout))]
        if shares and isinstance(value, BaseMessage):
            return Shared(ormsgpack.packb(self.encode(value, shares=False)))
        if (fields := _fields_of(value)) is not None:
            return [
                "object",
                *_name_of(type(value)),
                {k: self.encode(it, shares) for k, it in fields.items()},
            ]
        # As in LangGraph's own checkpoints, an error is kept as text.
        return repr(value) if isinstance(value, BaseException) else ["plain", _plain(value)]

    def decode(self, tree: Tree) -> Any:
        if isinstance(tree, Shared):
            return self.decode(ormsgpack.unpackb(tree.data))
        if not isinstance(tree, list):
            return tree
        tag, *rest = tree
        if not rest and tag in ("dict", "list"):
            return {} if tag == "dict" else []
        if tag == "dict":
            return {self.decode(key): self.decode(value) for key, value in rest}
        if tag == "list":
            return [item for it in rest for item in self._decode_items(it)]
        if tag == "object":
            fields = {key: it if type(it) in _ATOMS else self.decode(it) for key, it in rest[2].items()}
            return _object_of(rest[0], rest[1], fields)
        if tag == "send":
            node, argument, timeout = map(self.decode, rest)
            return Send(node, argument, timeout=timeout)
        if tag == "deque":
            return deque(map(self.decode, rest[1:]), rest[0])
        if tag == "int":
            return int(rest[0], 16)
        if tag == "plain":
            return _STRICT.loads_typed(("msgpack", rest[0]))
        return _COLLECTIONS[tag](map(self.decode, rest))

    def _items(self, items: list[Any], shares: bool) -> list[Tree]:
        trees: list[Tree] = []
        expected = None
        for item in items:
            place = next(self._places_of(item), None) if isinstance(item, BaseMessage) else None
            if place is None:
                trees.append(self.encode(item, shares))
            elif place == expected:
                trees[-1][-1] = item.id
            else:
                trees.append(["span", place[0], item.id, item.id])
            expected = place and (place[0], place[1] + 1)
        return trees

    def _places_of(self, message: BaseMessage) -> Iterator[tuple[str, int]]:
        for namespace, indexes in self._indexes.items():
            if (index := indexes.get(message.id)) is not None and is_same(
                self._earlier[namespace][index], message
            ):
                yield namespace, index

    def _decode_items(self, tree: Tree) -> list[Any]:
        if not (isinstance(tree, list) and tree[0] == "span"):
            return [self.decode(tree)]
        _, namespace, first, last = tree
        indexes = self._indexes.get(namespace, {})
        span = self._earlier.get(namespace, [])[indexes.get(first, 0) : indexes.get(last, -1) + 1]
        return [*map(copy_of, span)]


def is_same(one: BaseMessage, other: BaseMessage) -> bool:
    """Unlike `==`, it ignores which fields were set explicitly."""
    return (type(one), vars(one), one.model_extra) == (type(other), vars(other), other.model_extra)


def is_same_tree(one: Tree, other: Tree) -> bool:
    """Unlike `==`, it tells 1 from 1.0 and from True."""
    return one == other and Packer().pack(one) == Packer().pack(other)


def copy_of(message: BaseMessage) -> BaseMessage:
    """A node may change a message in place, and that must show as a change."""
    copy = message.__copy__()
    vars(copy).update({key: _copied(it) for key, it in vars(copy).items() if type(it) in (list, dict)})
    return copy


def _copied(value: Any) -> Any:
    if type(value) is dict:
        return {key: _copied(it) for key, it in value.items()}
    return [*map(_copied, value)] if type(value) is list else value


def _plain(value: Any) -> bytes:
    kind, data = _STRICT.dumps_typed(value)
    back = _STRICT.loads_typed((kind, data)) if kind == "msgpack" else None
    # An array compares its items one by one, and a time in a repeated hour equals none of another zone.
    is_changed = not isinstance(value, datetime.datetime) and (value == back) is False and value == value
    if not isinstance(value, type(back)) or is_changed:
        raise TypeError(f"a graph's {type(value).__name__} can't be stored with its type; use a dataclass")
    return data


def _fields_of(value: Any) -> dict[str, Any] | None:
    if isinstance(value, BaseModel):
        private = {key: it for key, it in (value.__pydantic_private__ or {}).items() if _can_store(it)}
        # A factory makes its attribute anew.
        declared = value.__private_attributes__.items()
        left_out = [key for key, it in declared if key not in private and not it.default_factory]
        more = {_UNDECLARED: private, _LEFT_OUT: left_out}
        return dict(BaseModel.__iter__(value)) | {key: it for key, it in more.items() if it}
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        fields = {it.name: getattr(value, it.name) for it in dataclasses.fields(value)}
        others = {
            key: it
            for key, it in getattr(value, "__dict__", {}).items()
            if key not in fields
            and key != "__orig_class__"
            and not isinstance(getattr(type(value), key, None), functools.cached_property)
            and _can_store(it)
        }
        return fields | ({_UNDECLARED: others} if others else {})
    return value._asdict() if isinstance(value, tuple) and hasattr(value, "_asdict") else None


def _can_store(value: Any) -> bool:
    try:
        Codec().encode(value)
    except TypeError:
        return False
    return True


def _name_of(kind: type) -> tuple[str, str]:
    # `Page[Item]` is in no module, and its objects equal those of `Page`.
    kind = getattr(kind, "__pydantic_generic_metadata__", {}).get("origin") or kind
    if _class_at(kind.__module__, kind.__qualname__) is not kind:
        raise TypeError(f"no other server could find the class {kind.__qualname__}; define it in a module")
    return kind.__module__, kind.__qualname__


def _class_at(module: str, name: str) -> Any:
    found: Any = sys.modules.get(module)
    for piece in name.split("."):
        found = getattr(found, "__dict__", {}).get(piece)
    return found if isinstance(found, type) else object


def _object_of(module: str, name: str, fields: dict[str, Any]) -> Any:
    """A field that a deploy has added gets its default."""
    kind, undeclared = _class_at(module, name), fields.pop(_UNDECLARED, {})
    left_out = fields.pop(_LEFT_OUT, [])
    if issubclass(kind, BaseModel):
        model = _model_of(kind, fields, undeclared)
        for key in left_out:
            (model.__pydantic_private__ or {}).pop(key, None)
        return model
    if issubclass(kind, enum.Enum):
        try:
            return kind(fields["value"])
        except ValueError:
            log.warning("%s.%s has lost a member, so a graph gets its value instead", module, name)
            return fields["value"]
    if issubclass(kind, tuple) and hasattr(kind, "_fields"):
        given = getattr(kind, "_field_defaults", {}) | fields
        return tuple.__new__(kind, (given.get(it) for it in kind._fields))
    if dataclasses.is_dataclass(kind):
        made: Any = object.__new__(cast(type, kind))
        for it in dataclasses.fields(kind):
            if it.name in fields or it.default is not dataclasses.MISSING:
                object.__setattr__(made, it.name, fields.get(it.name, it.default))
            elif it.default_factory is not dataclasses.MISSING:
                object.__setattr__(made, it.name, it.default_factory())
        getattr(made, "__dict__", {}).update(undeclared)
        return made
    log.warning("this server has no class %s.%s, so a graph gets a dict of its fields", module, name)
    return fields


def _model_of(kind: type[BaseModel], fields: dict[str, Any], undeclared: dict[str, Any]) -> BaseModel:
    """`model_construct` would call the class's `model_post_init` with the stored values."""
    values: dict[str, Any] = {}
    for name, field in kind.__pydantic_fields__.items():
        if name in fields:
            values[name] = fields.pop(name)
        elif not field.is_required():
            values[name] = field.get_default(call_default_factory=True, validated_data=values)
    private = kind.__private_attributes__
    state = {
        "__dict__": values,
        "__pydantic_fields_set__": set(values),
        "__pydantic_extra__": fields if kind.model_config.get("extra") == "allow" else None,
        "__pydantic_private__": _defaults_of(private) | undeclared if private else None,
    }
    made = object.__new__(kind)
    BaseModel.__setstate__(made, state)
    return made


def _defaults_of(private: Mapping[str, Any]) -> dict[str, Any]:
    made = {
        key: it.default_factory() if it.default_factory else it.get_default() for key, it in private.items()
    }
    return {key: it for key, it in made.items() if it is not PydanticUndefined}
