"""Gives a reply only to the question that was shown (journal 4241).

LangGraph keeps a task's replies in a list, and its `interrupt` takes them by position, whatever it now asks.
So each reply is kept with its question, in a list that compares the two as `interrupt` reads it.
"""

from __future__ import annotations

import sys
from dataclasses import dataclass
from typing import Any

from langgraph.errors import GraphInterrupt
from langgraph.types import Interrupt, interrupt
from pydantic import TypeAdapter, ValidationError

from ..turns import Fail
from ._json import as_json
from ._langgraph_values import Codec

# The channel of a task's list.
RESUME = "__resume__"


@dataclass
class Reply:
    question: Any
    value: Any

    # These are not stored: a stored reply has been taken.
    __slots__ = ("__dict__", "_interrupt_id", "_is_refused")

    def allow_refusal(self, interrupt_id: str) -> None:
        """Has its question asked again if the value does not fit the `response_schema`."""
        self._interrupt_id = interrupt_id

    @property
    def is_refused(self) -> bool:
        return getattr(self, "_is_refused", False)

    def check(self, schema: TypeAdapter[Any] | None, asked: Any) -> None:
        if schema and (id := getattr(self, "_interrupt_id", None)):
            try:
                schema.validate_python(self.value)
            except ValidationError:
                self._is_refused = True
                raise GraphInterrupt((Interrupt(asked, id, response_schema=schema.json_schema()),)) from None

    def __bool__(self) -> bool:
        raise TypeError("this version of LangGraph has passed a reply on without its question being checked")


class Replies(list[Reply]):
    def __getitem__(self, index: Any) -> Any:
        found = super().__getitem__(index)
        if isinstance(index, slice):
            return Replies(found)
        # LangGraph has no hook that is told what an `interrupt` with a reply has asked.
        if (caller := sys._getframe(1)).f_code is not interrupt.__code__:
            return found
        # The shown question has been stored, and a set's order may differ between servers.
        asked = Codec().decode(Codec().encode(caller.f_locals["value"]))
        if asked != found.question and as_json(asked) != as_json(found.question):
            raise Fail("the question has changed since it was shown, so ask again", "question_changed")
        found.check(caller.f_locals["adapter"], caller.f_locals["value"])
        return found.value
