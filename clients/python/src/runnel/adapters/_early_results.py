"""Has the OpenAI Agents SDK stream each tool's result as soon as that tool has ended.

By itself it waits for all calls of a response, so a stop would hide a call that had run.
"""

from __future__ import annotations

import contextlib
from typing import Any

from agents import (
    FunctionTool,
    ItemHelpers,
    RunHooks,
    RunItemStreamEvent,
    RunResultStreaming,
    ToolCallOutputItem,
    UserError,
)
from agents.lifecycle import RunHooksBase


class EarlyResults:
    """Give the runner `hooks`, and set `stream` to what it returns."""

    def __init__(self, given: RunHooks[Any] | None) -> None:
        self._given = given or RunHooks()
        self.stream: RunResultStreaming
        self.hooks: RunHooks[Any] = RunHooks()
        passed_on = {
            name: getattr(self._given, name) for name in vars(RunHooksBase) if name.startswith("on_")
        }
        vars(self.hooks).update(passed_on, on_tool_end=self._on_tool_end)

    async def _on_tool_end(self, context: Any, agent: Any, tool: Any, result: Any) -> None:
        """The result has passed the tool's guardrails, which the one in its step has not."""
        if isinstance(tool, FunctionTool):
            # An error's text need not fit the tool's schema. That result then comes with the others.
            with contextlib.suppress(UserError):
                output = ItemHelpers.tool_call_output_item(
                    context.tool_call,
                    result,
                    output_json_schema=tool.output_json_schema,
                    output_type_adapter=tool._output_type_adapter,
                )
                item = ToolCallOutputItem(agent=agent, raw_item=output, output=result)
                self.stream._event_queue.put_nowait(RunItemStreamEvent(name="tool_output", item=item))
        await self._given.on_tool_end(context, agent, tool, result)
