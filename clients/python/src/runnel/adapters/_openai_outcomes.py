"""Stores what a tool of the OpenAI Agents SDK has returned, so that a replay gives the model the same.

An outcome has the `output`, which is what the SDK makes of the value for the model. It also has the `value`
itself if that can be stored, since hooks and a `tool_use_behavior` are given it.
"""

from __future__ import annotations

import contextlib
import json
from typing import Any

from agents import FunctionTool, ItemHelpers, UserError
from agents.tool import _DEFAULT_FAILURE_HANDLED_ATTR
from agents.tool_context import ToolContext

from . import _values

Json = dict[str, Any]

# Earlier releases have stored a tool's bare result, as JSON.
_MARK = "runnel_outcome"
# A step may have about 1 MiB. Beyond this, the outcome does without the value.
_MAX_BYTES = 768 << 10


def outcome_of(value: Any, tool: FunctionTool, context: ToolContext[Any]) -> Json:
    outcome = {_MARK: True, "output": _rendered(value, tool, context)}
    with contextlib.suppress(_values.Unstorable):
        whole = outcome | {"value": _values.encode(value)}
        if value is not outcome["output"] and len(json.dumps(whole)) <= _MAX_BYTES:
            return whole
    return outcome | {"is_text": type(value) is str and value == outcome["output"]}


def error_outcome(text: Any) -> Json:
    """For words of the SDK's or a guardrail's, which need not fit the tool's schema."""
    return {_MARK: True, "output": text, "is_text": True, "is_error": True}


def is_outcome(stored: Any) -> bool:
    return isinstance(stored, dict) and stored.get(_MARK) is True


def replayed(outcome: Json, tool: FunctionTool, context: ToolContext[Any]) -> tuple[Any, bool]:
    """A value of which the SDK makes the stored output, and whether it equals the tool's own."""
    setattr(context, _DEFAULT_FAILURE_HANDLED_ATTR, outcome.get("is_error", False))
    if "value" in outcome:
        with contextlib.suppress(_values.Unstorable, AttributeError, ValueError):
            # A deploy may have changed its class.
            if _rendered(value := _values.decode(outcome["value"]), tool, context) == outcome["output"]:
                return value, True
    output = outcome["output"]
    if isinstance(output, list):
        output = [it | {"type": it["type"].removeprefix("input_")} for it in output]
    return output, outcome.get("is_text", False)


def _rendered(value: Any, tool: FunctionTool, context: ToolContext[Any]) -> Any:
    """None for a value that does not fit the tool's schema. The SDK refuses that, unless a guardrail does."""
    assert context.tool_call
    with contextlib.suppress(UserError):
        schema, adapter = tool.output_json_schema, tool._output_type_adapter
        return ItemHelpers.tool_call_output_item(
            context.tool_call, value, output_json_schema=schema, output_type_adapter=adapter
        )["output"]
    return None
