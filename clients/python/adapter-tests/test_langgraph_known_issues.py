"""The open bugs of `langgraph.run`, each of which has its row in docs/known-issues.md."""

from __future__ import annotations

import asyncio
import contextlib
from typing import Any

import pytest
from conftest import PATIENCE, answering
from langchain_core.messages import AIMessage
from langgraph.graph import MessagesState
from langgraph.types import interrupt
from test_langgraph_run import SECRET, Model, ask, chain, handler_of

from runnel.adapters import langgraph
from runnel.turns import Fail, Turn, Turns

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="see docs/known-issues.md")


class Counted(MessagesState):
    count: int


async def test_a_failed_turn_keeps_no_text_that_is_no_message(turns: Turns) -> None:
    async def research(state: MessagesState) -> Any:
        await Model(prompts=[]).ainvoke(SECRET)
        raise KeyError

    async with answering(turns, handler_of(chain(MessagesState, research))):
        turn = await ask(turns, "hello", "failed")
    if SECRET in turn["text"]:
        pytest.fail("readers and later prompts get the private text")


async def test_a_reply_reaches_no_question_that_a_node_now_asks_first(turns: Turns) -> None:
    questions, replies = ["newsletter?"], {}
    has_run_again = asyncio.Event()

    async def node(state: MessagesState) -> Any:
        try:
            for question in questions:
                replies[question] = interrupt(question)
        finally:
            if len(questions) > 1:
                has_run_again.set()

    async with answering(turns, handler_of(chain(MessagesState, node))):
        turn = await ask(turns, "hello", "waiting")
        questions.insert(0, "delete the account?")
        await turns.reply("c", turn["id"], True)
        await asyncio.wait_for(has_run_again.wait(), PATIENCE)
    if "delete the account?" in replies:
        pytest.fail("nobody was asked that")


async def test_state_outlasts_a_history_of_turns_that_never_ran_the_graph(turns: Turns) -> None:
    def count(state: Counted) -> Any:
        number = state.get("count", 0) + 1
        return {"count": number, "messages": [AIMessage(str(number))]}

    def answer(turn: Turn) -> Any:
        if turn.content == "broke":
            raise Fail("You have no credit left.")
        return langgraph.run(chain(Counted, count), turn)

    serving = asyncio.create_task(turns.serve(answer, history=1, deadline=PATIENCE))
    try:
        await ask(turns, "one")
        await ask(turns, "broke", "failed")
        turn = await ask(turns, "two")
    finally:
        serving.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await serving
    if turn["text"] != "2":
        pytest.fail("the state has begun afresh")
