"""Readers get neither what a Pydantic AI agent's stream filter nor what its judges have taken out."""

from __future__ import annotations

import asyncio
import dataclasses
import json
from collections.abc import AsyncIterator
from typing import Any

import pytest
from conftest import PATIENCE, answering, latest
from pydantic_ai import Agent, DeferredToolRequests, ModelRetry, Tool
from pydantic_ai.capabilities import Hooks, ProcessEventStream
from pydantic_ai.messages import (
    PartDeltaEvent,
    TextPart,
    TextPartDelta,
    ThinkingPart,
    ThinkingPartDelta,
    ToolCallPart,
)
from pydantic_ai.models.function import DeltaThinkingPart, DeltaToolCall, FunctionModel
from pydantic_ai.ui.ag_ui import AGUIAdapter
from test_langgraph_run import ask

from runnel.adapters import ag_ui
from runnel.turns import Handler, Turns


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


def handler_of(agent: Any) -> Handler:
    return lambda turn: ag_ui.run(lambda input: AGUIAdapter(agent, input).run_stream(), turn, name="main")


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

    async with answering(turns, handler_of(agent)):
        turn = await ask(turns, "?")
    assert turn["text"] == text and "private" not in json.dumps(turn)
    assert [it["type"] for it in turn["parts"] if "id" in it] == ["tool_call", "tool_result"]


async def mask_deltas(_: Any, events: Any) -> AsyncIterator[Any]:
    async for event in events:
        match getattr(event, "delta", None):
            case TextPartDelta(content_delta=text) | ThinkingPartDelta(content_delta=str(text)):
                delta = dataclasses.replace(event.delta, content_delta=text.replace("4111", "****"))
                yield dataclasses.replace(event, delta=delta)
            case _:
                yield event


@pytest.mark.parametrize("how", ["a takeover", "a validator"])
async def test_a_filter_of_deltas_gets_a_text_that_is_given_again(turns: Turns, how: str) -> None:
    async def think(messages: list[Any], info: Any) -> AsyncIterator[Any]:
        for piece in ("It is", " 4111."):
            yield {0: DeltaThinkingPart(content=piece)}
        async for piece in stream(messages, info):
            yield piece

    async def look() -> str:
        if how == "a takeover" and not has_begun.is_set():
            has_begun.set()
            await asyncio.Event().wait()
        return "Found."

    has_begun, model = asyncio.Event(), FunctionModel(stream_function=think)
    agent: Any = Agent(model, tools=[look], capabilities=[ProcessEventStream(mask_deltas)])
    await turns.send("c", "?")
    if how == "a validator":
        agent.output_validator(lambda it: f"{it} Bye.")
    else:
        async with answering(turns, handler_of(agent)):
            await asyncio.wait_for(has_begun.wait(), PATIENCE)
    async with answering(turns, handler_of(agent)):
        turn = await latest(turns, status="completed")
    assert turn["text"].removesuffix(" Bye.") == "Ada has **** (1).\n\nAda has **** (3)."
    thoughts = "".join(it["text"] for it in turn["parts"] if it["type"] == "reasoning")
    assert thoughts == 2 * "It is ****.private"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.parametrize("has_validator", [False, True])
async def test_a_call_s_mask_reaches_readers_and_not_its_tool(turns: Turns, has_validator: bool) -> None:
    async def call(messages: list[Any], _: Any) -> AsyncIterator[Any]:
        yield {0: DeltaToolCall("pay", '{"card": "4111-x"}')} if len(messages) == 1 else "Paid."

    async def mask_calls(_: Any, events: Any) -> AsyncIterator[Any]:
        async for event in events:
            if isinstance(part := getattr(event, "part", None), ToolCallPart):
                yield dataclasses.replace(event, part=dataclasses.replace(part, args='{"card": "****"}'))
            else:
                yield event

    def pay(card: str) -> None:
        cards.append(card)

    cards: list[str] = []
    agent: Any = Agent(
        FunctionModel(stream_function=call),
        output_type=[str, DeferredToolRequests],
        tools=[Tool(pay, requires_approval=True)],
        capabilities=[ProcessEventStream(mask_calls)],
    )
    if has_validator:
        agent.output_validator(lambda it: it)
    async with answering(turns, handler_of(agent)):
        turn = await ask(turns, "?", "waiting")
        await turns.reply("c", turn["id"], True)
        turn = await latest(turns, status="completed")
    shown = [it["arguments"] for it in turn["parts"] if it["type"] == "tool_call"]
    assert (cards, shown) == (["4111-x"], [{"card": "****"}])
