"""Keeps the ids of the calls that a Pydantic AI hook has put in the model's mouth.

A hook runs again in a replay, and its calls get new ids. Their stored results would then not be found, and
their tools would run again with other keys (journal 5374).
"""

from __future__ import annotations

import dataclasses
from collections import Counter
from typing import Any

from pydantic_ai.messages import ModelResponse, ToolCallPart

from ..turns import Turn
from ._records import digest


class HookCalls:
    """Those of one run, whose steps' names have `prefix`."""

    def __init__(self, turn: Turn, prefix: str) -> None:
        self._turn, self._prefix = turn, prefix
        # The ids of the calls in the model's own responses.
        self.models_own: set[str] = set()
        self._counts: Counter[str] = Counter()

    async def with_stored_ids(self, response: ModelResponse) -> ModelResponse:
        if self.models_own.issuperset(it.tool_call_id for it in response.tool_calls):
            return response
        return dataclasses.replace(response, parts=[await self._with_stored_id(it) for it in response.parts])

    async def _with_stored_id(self, part: Any) -> Any:
        if not isinstance(part, ToolCallPart) or part.tool_call_id in self.models_own:
            return part
        # A call with other arguments is another call.
        self._counts[subject := digest(f"{part.tool_name}/{part.args_as_json_str()}")[:16]] += 1
        name = f"call-{self._prefix}{subject}-{self._counts[subject]}"
        return dataclasses.replace(part, tool_call_id=await self._turn.step(name, lambda: part.tool_call_id))
