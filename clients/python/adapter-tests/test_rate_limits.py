"""A model's 429 that outlasts its client's retries postpones the turn, in each adapter."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator
from functools import partial
from typing import Any

import pydantic_ai
import pytest
from ag_ui import core
from ag_ui_langgraph import LangGraphAgent
from agents import Agent, GuardrailFunctionOutput, Runner, function_tool, input_guardrail
from conftest import PATIENCE, answering, latest
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from model_server import Limited, StandIn, call
from openai import AsyncOpenAI
from pydantic_ai.models.fallback import FallbackModel
from pydantic_ai.ui.ag_ui import AGUIAdapter

from runnel.adapters import ag_ui, openai_agents
from runnel.adapters._rate_limits import MAX_POSTPONEMENTS, postpone_if_limited
from runnel.turns import Fail, Handler, Postpone, Turn, Turns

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

    model.script = [[call("1", "refund")], *LASTING, ["Done."]]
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
async def test_a_pydantic_agent_goes_on_after_a_tool_and_a_429(
    needs_approval: bool, turns: Turns, model: StandIn
) -> None:
    assert await refunds_at_a_429(turns, model, needs_approval) == (1, "completed")


async def refunds_of_another_agent_at_a_429(turns: Turns, model: StandIn) -> tuple[int, str]:
    """An agent that only speaks AG-UI runs its tools unseen."""
    runs = []

    async def events(input: Any) -> AsyncIterator[Any]:
        yield core.ToolCallChunkEvent(tool_call_id="1", tool_call_name="refund", delta="{}")
        runs.append("refund")
        yield core.ToolCallResultEvent(message_id="r", tool_call_id="1", content="done")
        yield core.TextMessageChunkEvent(message_id="m", delta=await ask())
        yield core.RunFinishedEvent(thread_id="t", run_id="r")

    model.script = [*LASTING, ["Done."]]
    async with answering(turns, partial(ag_ui.run, events, name="shop")), asyncio.timeout(PATIENCE):
        await turns.send("c", "Hello")
        while not (turn := (await turns.read("c"))[0])["ended_at"]:
            await asyncio.sleep(0.02)
    return len(runs), turn["status"]


async def test_no_429_repeats_an_ag_ui_agent_s_tool(turns: Turns, model: StandIn) -> None:
    assert (await refunds_of_another_agent_at_a_429(turns, model))[0] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
async def test_an_ag_ui_agent_goes_on_after_a_tool_and_a_429(turns: Turns, model: StandIn) -> None:
    assert await refunds_of_another_agent_at_a_429(turns, model) == (1, "completed")


@pytest.mark.parametrize("asker", ["a guardrail", "an agent that is a tool", "a fallback model"])
async def test_a_429_of_an_inner_model_postpones_the_turn(asker: str, turns: Turns, model: StandIn) -> None:
    @input_guardrail(run_in_parallel=False)
    async def screen(*given: Any) -> GuardrailFunctionOutput:
        async for _ in Runner.run_streamed(inner, "?").stream_events():
            pass
        return GuardrailFunctionOutput(None, False)

    inner: Agent[Any] = Agent("inner")
    if asker == "a guardrail":
        model.script = [*LASTING, ["Fine."], ["Done."]]
        handler = partial(openai_agents.run, Agent("shop", input_guardrails=[screen]), name="shop")
    elif asker == "an agent that is a tool":
        model.script = [[call("1", "ask", input="?")], *LASTING, ["Fine."], ["Done."]]
        tools: Any = [inner.as_tool("ask", "Asks.", on_stream=lambda _: None)]
        handler = partial(openai_agents.run, Agent("shop", tools=tools), name="shop")
    else:
        model.script = [*LASTING, *LASTING, ["Done."]]
        agent = pydantic_ai.Agent(FallbackModel("openai-chat:one", "openai-chat:two"))
        handler = partial(ag_ui.run, lambda input: AGUIAdapter(agent, input).run_stream(), name="shop")
    async with answering(turns, handler):
        await turns.send("c", "Hello")
        await latest(turns, status="completed", text="Done.", attempt=2)


@pytest.mark.parametrize("framework", ["openai", "pydantic"])
async def test_a_tool_may_postpone_or_fail_its_turn(framework: str, turns: Turns, model: StandIn) -> None:
    async def look() -> str:
        raise endings.pop(0)

    endings = [Postpone(0), Fail("no such order", code="unknown_order")]
    model.script = [[call("1", "look")]]
    if framework == "openai":
        handler = partial(openai_agents.run, Agent("shop", tools=[function_tool(look)]), name="shop")
    else:
        agent = pydantic_ai.Agent("openai-chat:stand-in", tools=[look])
        handler = partial(ag_ui.run, lambda input: AGUIAdapter(agent, input).run_stream(), name="shop")
    async with answering(turns, handler):
        await turns.send("c", "Hello")
        error = {"code": "unknown_order", "message": "no such order"}
        turn = await latest(turns, status="failed", error=error, attempt=2)
    assert [it["type"] for it in turn["parts"]] == ["tool_call", "tool_result"]


class LimitError(Exception):
    status_code = 429


@pytest.mark.parametrize("text", ["Request too large for gpt-5", "{'code': 'insufficient_quota'}"])
async def test_a_429_that_waiting_cannot_cure_fails_its_turn(text: str) -> None:
    with pytest.raises(Fail) as failure:
        await postpone_if_limited(LimitError(text), Turn("c", "1", "", {}, [], 1, ""))
    assert failure.value.code == "rate_limited"


async def test_a_turn_that_gets_no_further_is_postponed_only_so_often() -> None:
    turn = Turn("c", "1", "", {}, [], 1, "")
    for step in ("first", "second"):
        await turn.step(step, lambda: None)
        for _ in range(MAX_POSTPONEMENTS):
            with pytest.raises(Postpone):
                await postpone_if_limited(LimitError(), turn)
    with pytest.raises(Fail):
        await postpone_if_limited(LimitError(), turn)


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
