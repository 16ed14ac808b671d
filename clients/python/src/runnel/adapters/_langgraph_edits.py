"""Notices the messages that a node has changed in place, as the guardrails in LangChain's guide do.

Such a change is in the run's values, but in no write, so a checkpoint would keep the text that was taken out.
It is stored with the writes of the task that has made it, and applies wherever that message is read.
"""

from __future__ import annotations

import weakref
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import ormsgpack
from langchain_core.messages import BaseMessage

from ._langgraph_values import Codec, Shared, Tree, copy_of, is_same


class EditingCodec(Codec):
    """Watches each message that it has been given, or has made, for as long as the graph has that."""

    def __init__(self, earlier: Mapping[str, Sequence[BaseMessage]]) -> None:
        super().__init__(earlier)
        # By the objects' ids: each message, a copy of it as it was, and that copy's tree.
        self._watched: dict[int, tuple[weakref.ref[BaseMessage], BaseMessage, Shared]] = {}
        self._edited: dict[Shared, Shared] = {}

    def encode(self, value: Any, shares: bool = True) -> Tree:
        tree = super().encode(value, shares)
        if isinstance(tree, Shared):
            while tree in self._edited:
                # It is what another message was before its edit, which must not apply to it.
                tree = Shared(ormsgpack.packb([*ormsgpack.unpackb(tree.data), None]))
            self._watch(value, tree)
        return tree

    def decode(self, tree: Tree) -> Any:
        if not isinstance(tree, Shared):
            return super().decode(tree)
        self._watch(value := super().decode(tree := self._edited.get(tree, tree)), tree)
        return value

    def take_edits(self) -> list[list[Shared]]:
        """The old and the new tree of each message that has changed since the last call."""
        edits = []
        for key, (reference, copy, tree) in list(self._watched.items()):
            if (message := reference()) is None:
                del self._watched[key]
            elif not is_same(message, copy):
                del self._watched[key]
                edits.append([tree, self.encode(message)])
                self.edit(*edits[-1])
        return edits

    def edit(self, old: Shared, new: Shared) -> None:
        self._edited = {it: new if now == old else now for it, now in self._edited.items()}
        self._edited[old] = new

    def _places_of(self, message: BaseMessage) -> Iterator[tuple[str, int]]:
        """The turn's own message is stored whole, since only then is it watched."""
        own = "", len(self._earlier.get("", ())) - 1
        return (it for it in super()._places_of(message) if it != own)

    def _watch(self, value: Any, tree: Shared) -> None:
        # Without an id, two messages may have one tree.
        if isinstance(value, BaseMessage) and value.id is not None:
            known = self._watched.get(id(value))
            if known is None or known[0]() is not value:
                self._watched[id(value)] = weakref.ref(value), copy_of(value), tree
