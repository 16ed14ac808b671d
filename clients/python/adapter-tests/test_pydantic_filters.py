"""Readers get neither what a Pydantic AI agent's stream filter nor what its judges have taken out."""

from __future__ import annotations

import dataclasses
import json
from collections.abc import AsyncIterator
from typing import Any

import pytest
from conftest import answering
from pydantic_ai import Agent, ModelRetry
from pydantic_ai.capabilities import Hooks, ProcessEventStream
from pydantic_ai.messages import PartDeltaEvent, TextPart, TextPartDelta, ThinkingPart, ThinkingPartDelta
from pydantic_ai.models.function import DeltaThinkingPart, DeltaToolCall, FunctionModel
from pydantic_ai.ui.ag_ui import AGUIAdapter
from test_langgraph_run import ask

from runnel.adapters import ag_ui
from runnel.turns import Turns


async def stream(messages: list[Any], _: Any) -> AsyncIterator[Any]:
    yield {0: DeltaThinkingPart(content="private")}
    for piece in ("Ada", " has 4111", f" ({len(messages)})."):
        yield piece
    if len(messages) == 1:
        yield {2: DeltaToolCall("look", "{}")}


async def mask(_: Any, events: Any) -> AsyncIterator[Any]:
    async for event in events:
        match getattr(event, "part", None) or getattr(event, "delta", None):
            case ThinkingPart() | ThinkingPartDelta():
                pass
            case TextPart(content=text):
                yield dataclasses.replace(event, part=TextPart(text.replace("4111", "****")))
            case TextPartDelta(content_delta=text):
                yield PartDeltaEvent(index=event.index, delta=TextPartDelta(text.replace("4111", "****")))
            case _:
                yield event


def reject_the_first(output: str) -> str:
    if "(3)" in output:
        raise ModelRetry("Again.")
    return output


def redact(_: Any, *, request_context: Any, response: Any) -> Any:
    for part in (it for it in response.parts if isinstance(it, TextPart)):
        part.content = part.content.replace("Ada", "X")
    return response


@pytest.mark.parametrize(
    ("validator", "hooks", "text"),
    [
        (lambda it: it, [], "Ada has **** (1).\n\nAda has **** (3)."),
        (reject_the_first, [], "Ada has **** (1).\n\nAda has **** (5)."),
        (lambda it: it.replace("Ada", "X"), [], "Ada has **** (1).\n\nX has **** (3)."),
        (lambda it: it, [Hooks(after_model_request=redact)], "X has **** (1).\n\nX has **** (3)."),
    ],
    ids=["passed", "rejected", "redacted", "redacted by a hook"],
)
async def test_a_filter_applies_to_a_held_response(
    turns: Turns, validator: Any, hooks: Any, text: str
) -> None:
    def look() -> str:
        return "Found."

    model = FunctionModel(stream_function=stream)
    agent: Any = Agent(model, tools=[look], capabilities=[ProcessEventStream(mask), *hooks])
    agent.output_validator(validator)

    def answer(turn: Any) -> AsyncIterator[Any]:
        return ag_ui.run(lambda input: AGUIAdapter(agent, input).run_stream(), turn, name="main")

    async with answering(turns, answer):
        turn = await ask(turns, "?")
    assert turn["text"] == text and "private" not in json.dumps(turn)
    assert [it["type"] for it in turn["parts"] if "id" in it] == ["tool_call", "tool_result"]
