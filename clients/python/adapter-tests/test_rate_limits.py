"""A model's 429 that outlasts its client's retries postpones the turn, in each adapter."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator
from functools import partial
from typing import Any

import pydantic_ai
import pytest
from ag_ui_langgraph import LangGraphAgent
from agents import Agent, function_tool
from conftest import PATIENCE, answering, latest
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from model_server import Limited, StandIn, call
from openai import AsyncOpenAI
from pydantic_ai.ui.ag_ui import AGUIAdapter

from runnel.adapters import ag_ui, openai_agents
from runnel.turns import Handler, Turns

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")
# OpenAI's client makes three requests before it gives up.
LASTING = [Limited("0")] * 3


async def ask() -> str:
    async with AsyncOpenAI() as client:
        chunks = await client.chat.completions.create(model="stand-in", messages=[], stream=True)
        return "".join([chunk.choices[0].delta.content or "" async for chunk in chunks])


def with_pydantic_ai() -> Handler:
    agent = pydantic_ai.Agent("openai-chat:stand-in")
    return partial(ag_ui.run, lambda input: AGUIAdapter(agent, input).run_stream(), name="shop")


def with_langgraph() -> Handler:
    async def answer(state: MessagesState) -> dict[str, Any]:
        return {"messages": [AIMessage(await ask())]}

    graph = StateGraph(MessagesState).add_node(answer).add_edge(START, "answer").compile(InMemorySaver())
    return lambda turn: ag_ui.run(LangGraphAgent(name="shop", graph=graph).run, turn, name="shop")


def with_a_function_that_raises() -> Handler:
    agent = pydantic_ai.Agent("openai-chat:stand-in")

    async def events(input: Any) -> AsyncIterator[Any]:
        await ask()
        async for event in AGUIAdapter(agent, input).run_stream():
            yield event

    return partial(ag_ui.run, events, name="shop")


@pytest.mark.parametrize("make", [with_pydantic_ai, with_langgraph, with_a_function_that_raises])
async def test_an_ag_ui_agent_is_run_again(make: Any, turns: Turns, model: StandIn) -> None:
    model.script = [*LASTING, ["Done."], ["Done."]]
    async with answering(turns, make()):
        await turns.send("c", "Hello")
        await latest(turns, status="completed", text="Done.", attempt=2)


async def refunds_at_a_429(turns: Turns, model: StandIn, needs_approval: bool) -> tuple[int, str]:
    """How often a tool runs if the model's next response is limited, and how the turn ends."""
    runs = []
    agent = pydantic_ai.Agent("openai-chat:stand-in", output_type=[str, pydantic_ai.DeferredToolRequests])

    @agent.tool_plain(requires_approval=needs_approval)
    def refund() -> str:
        runs.append("refund")
        return "done"

    asked: list[Any] = [[call("1", "refund")]]
    model.script = [*asked, *LASTING, *([] if needs_approval else asked), ["Done."]]
    handler = partial(ag_ui.run, lambda input: AGUIAdapter(agent, input).run_stream(), name="shop")
    async with agent, answering(turns, handler):
        id = await turns.send("c", "Hello")
        if needs_approval:
            await latest(turns, status="waiting")
            await turns.reply("c", id, {"approved": True})
        async with asyncio.timeout(PATIENCE):
            while not (turn := (await turns.read("c"))[0])["ended_at"]:
                await asyncio.sleep(0.02)
    return len(runs), turn["status"]


@pytest.mark.parametrize("needs_approval", [True, False])
async def test_no_429_repeats_an_ag_ui_agent_s_tool(
    needs_approval: bool, turns: Turns, model: StandIn
) -> None:
    assert (await refunds_at_a_429(turns, model, needs_approval))[0] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
async def test_an_ag_ui_agent_goes_on_after_a_tool_and_a_429(turns: Turns, model: StandIn) -> None:
    assert await refunds_at_a_429(turns, model, True) == (1, "completed")


async def test_an_openai_agent_waits_as_it_is_told_and_repeats_no_tool(turns: Turns, model: StandIn) -> None:
    runs = []

    @function_tool
    async def look() -> str:
        runs.append("look")
        return "found"

    model.script = [[call("1", "look")], *LASTING, ["Done."], *[Limited("3000")] * 3]
    async with answering(turns, partial(openai_agents.run, Agent("shop", tools=[look]), name="shop")):
        await turns.send("c", "Hello")
        await latest(turns, status="completed", text="Done.", attempt=2)
        assert runs == ["look"]
        turn = await latest(turns, id=await turns.send("c", "Again"), status="postponed")
        assert turn["until"] and turn["until"] - turn["created_at"] >= 3_000_000
