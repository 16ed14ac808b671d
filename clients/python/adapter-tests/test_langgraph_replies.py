"""A reply goes to the interrupt that it answers, and to no other, whenever a server dies."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator
from typing import Any

import pytest
from ag_ui import core
from ag_ui_langgraph import LangGraphAgent
from conftest import answering, latest, until
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState
from langgraph.types import interrupt
from test_langgraph import ask, handler_of
from test_langgraph_memory import chain

from runnel.adapters import ag_ui
from runnel.turns import Turns

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


async def answer(turns: Turns, question: str, reply: str) -> None:
    while (turn := await latest(turns, status="waiting"))["wait"]["prompt"]["message"] != question:
        pass
    await turns.reply("c", turn["id"], reply, name=turn["wait"]["name"])


@pytest.mark.parametrize("moment", ["between", "at the second", "at the end"])
@pytest.mark.parametrize("is_one_node", [False, True])
@pytest.mark.parametrize("is_subgraph", [False, True])
async def test_a_takeover_does_not_give_a_reply_to_the_next_interrupt(
    turns: Turns, moment: str, is_one_node: bool, is_subgraph: bool
) -> None:
    async def die(now: str) -> None:
        if now == moment and not deaths:
            deaths.append(now)
            await asyncio.Event().wait()

    def first(_: MessagesState) -> Any:
        return {"messages": [AIMessage(interrupt("1"))]}

    async def second(state: MessagesState) -> Any:
        said = first(state)["messages"] if is_one_node else []
        await die("between")
        return {"messages": [*said, AIMessage(interrupt("2"))]}

    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        async for event in LangGraphAgent(name="shop", graph=graph, emit_interrupt_outcome=True).run(input):
            if isinstance(event, core.RunFinishedEvent) and input.resume:
                await die("at the second" if event.outcome else "at the end")
            yield event

    deaths: list[str] = []
    builder = chain(second) if is_one_node else chain(first, second)
    graph = (chain(builder.compile()) if is_subgraph else builder).compile(InMemorySaver())
    async with answering(turns, lambda turn: ag_ui.run(agent, turn, name="shop")):
        await turns.reply("c", (await ask(turns, "go", "waiting"))["id"], "yes")
        if moment == "at the end":
            await answer(turns, "2", "no")
        await until(lambda: deaths)
    async with answering(turns, lambda turn: ag_ui.run(agent, turn, name="shop")):
        if moment != "at the end":
            await answer(turns, "2", "no")
        assert (await latest(turns, status="completed"))["text"] == "yes\n\nno"


async def test_parallel_interrupts_each_get_their_own_reply(turns: Turns) -> None:
    builder = chain(lambda _: {"messages": [AIMessage(f"a {interrupt('a')}")]})
    builder.add_node("other", lambda _: {"messages": [AIMessage(f"b {interrupt('b')}")]})
    async with answering(turns, handler_of(builder.add_edge(START, "other").compile(InMemorySaver()))):
        turn = await ask(turns, "go", "waiting")
        for question in sorted("ab", key=lambda it: it != turn["wait"]["prompt"]["message"]):
            await answer(turns, question, question.upper())
        assert (await latest(turns, status="completed"))["text"] == "a A\n\nb B"


async def test_the_reply_to_a_wrapper_s_question_approves_no_stopped_interrupt(turns: Turns) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        if input.messages[-1].content == "ask" and not input.resume:
            own = core.Interrupt(id="own", reason="confirmation", message="Go on?")
            outcome = core.RunFinishedInterruptOutcome(interrupts=[own])
            yield core.RunStartedEvent(thread_id=input.thread_id, run_id=input.run_id)
            yield core.RunFinishedEvent(thread_id=input.thread_id, run_id=input.run_id, outcome=outcome)
            return
        shop = LangGraphAgent(name="shop", graph=graph, emit_interrupt_outcome=True)
        async for event in shop.run(input.model_copy(update={"thread_id": "fixed"})):
            yield event

    paid: list[str] = []
    graph = chain(lambda _: paid.append(interrupt("Pay?"))).compile(InMemorySaver())
    async with answering(turns, lambda turn: ag_ui.run(agent, turn, name="shop")):
        await ask(turns, "buy", "waiting")
        await turns.stop("c")
        await ask(turns, "ask", "waiting")
        await answer(turns, "Go on?", "yes")
        answering_again = asyncio.create_task(answer(turns, "Pay?", "no"))
        await until(lambda: paid)
        answering_again.cancel()
    assert paid == ["no"]
