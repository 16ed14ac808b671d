"""What `langgraph.run` does where it cannot know what is public, what is meant, or what came before."""

from __future__ import annotations

import asyncio
import json
from collections.abc import AsyncIterator
from typing import Any

import pytest
from conftest import answering, latest
from langchain.agents import create_agent
from langchain.agents.middleware import wrap_model_call
from langchain_core.messages import AIMessage
from langgraph.config import get_config
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy, interrupt
from test_langgraph_run import SECRET, HttpError, Model, Shop, State, ask, chain, handler_of, reply

from runnel.adapters import langgraph
from runnel.turns import Fail, Turn, Turns


@pytest.mark.parametrize("kind", ["model", "agent", "guard"])
async def test_a_private_model_reaches_no_reader(turns: Turns, kind: str) -> None:
    model = Model(prompts=[])
    private = create_agent(model)

    async def node(_: Any) -> Any:
        await (private.ainvoke({"messages": [SECRET]}) if kind == "agent" else model.ainvoke(SECRET))
        await langgraph.public(model).ainvoke("you")
        raise KeyError

    async def guard(request: Any, _: Any) -> Any:
        return await node(request)

    guarded = create_agent(langgraph.public(model), middleware=[wrap_model_call(guard)])
    async with answering(turns, handler_of(guarded if kind == "guard" else chain(MessagesState, node))):
        turn = await ask(turns, "hello", "failed")
    assert turn["text"] == "re you" and SECRET not in json.dumps(turn)


async def test_an_unmarked_model_s_answer_comes_whole() -> None:
    turn = Turn("c", "1", "hello", {}, [], 1, "")
    parts = [it async for it in langgraph.run(create_agent(Model(prompts=[])), turn)]
    assert [it for it in parts if isinstance(it, str)] == ["re hello"]
    with pytest.raises(TypeError, match="chat model"):
        langgraph.public(Model(prompts=[]).bind(stop=["."]))


@pytest.mark.parametrize("place", ["node", "thread", "subgraph", "task"])
@pytest.mark.parametrize("answered", [0, 1])
async def test_a_reply_reaches_no_other_question(turns: Turns, place: str, answered: int) -> None:
    questions, got = ["newsletter?", "cookies?"], set()

    def in_thread(_: Any) -> None:
        got.update((it, interrupt(it)) for it in questions)

    async def node(_: Any) -> None:
        in_thread(None)

    async def with_task(_: Any) -> None:
        await task(node)(None)

    nodes = {"node": node, "thread": in_thread, "subgraph": chain(MessagesState, node), "task": with_task}
    async with answering(turns, handler_of(chain(MessagesState, nodes[place]))):
        turn = await ask(turns, "hello", "waiting")
        if answered:
            turn = await reply(turns, turn, True, "waiting")
        # After a reply, the question that is waiting keeps its place.
        questions[0] = "delete the account?"
        assert (await reply(turns, turn, True, "failed"))["error"]["code"] == "question_changed"
    assert got == ({("newsletter?", True)} if answered else set())


@pytest.mark.parametrize("history", [0, 2])
async def test_state_is_found_beyond_history_on_its_branch(turns: Turns, history: int) -> None:
    seen = []

    def note(state: State) -> Any:
        seen.append((state["log"], [it.text for it in state["messages"]]))
        return {"log": [state["messages"][-1].text]}

    async def answer(turn: Turn) -> AsyncIterator[Any]:
        if turn.content == "broke":
            raise Fail("no credit")
        async for part in langgraph.run(chain(State, note), turn):
            yield part

    server = asyncio.create_task(turns.serve(answer, history=history))
    try:
        await ask(turns, "one")
        second = await ask(turns, "two")
        await ask(turns, "aside")
        await ask(turns, "broke", "failed", parent=second["id"])
        for _ in range(2):
            await ask(turns, "broke", "failed")
        await ask(turns, "three")
    finally:
        server.cancel()
        await asyncio.gather(server, return_exceptions=True)
    assert seen[-1] == (["one", "two"], ["broke"] * history + ["three"])


@pytest.mark.parametrize("place", ["node", "subgraph", "called"])
@pytest.mark.parametrize("second", ["one", "two"])
async def test_an_answer_with_a_used_id_is_refused(
    turns: Turns, place: str, second: str, caplog: pytest.LogCaptureFixture
) -> None:
    def node(state: MessagesState) -> Any:
        return {"messages": [AIMessage(state["messages"][-1].text, id="answer")]}

    inner, shop = chain(MessagesState, node), Shop()
    nodes = {"node": node, "subgraph": inner, "called": lambda state: inner.invoke(state)}
    async with answering(turns, handler_of(chain(MessagesState, nodes[place], shop.graph))):
        await ask(turns, "one")
        await turns.send("c", second)
        assert (await latest(turns, status="failed"))["text"] == ""
    assert "the id 'answer'" in caplog.text and len(shop.model.prompts) == 1


@pytest.mark.parametrize("recovers", [True, False])
async def test_a_retry_waits_for_no_other_node_but_a_last_failure_does(turns: Turns, recovers: bool) -> None:
    tries, has_retried = [], asyncio.Event()

    async def flaky(_: Any) -> None:
        tries.append(None)
        if len(tries) == 2:
            has_retried.set()
        if len(tries) == 1 or not recovers:
            raise ConnectionError

    async def pay(_: Any) -> Any:
        await has_retried.wait()
        # LangGraph would have cancelled this long before the broker has answered so often.
        for _ in range(20):
            await turns.read("c")
        return {"messages": [AIMessage("paid")]}

    policy = RetryPolicy(initial_interval=0, jitter=False, max_attempts=2)
    graph = StateGraph(MessagesState).add_node(flaky, retry_policy=policy).add_node(pay)
    async with answering(turns, handler_of(graph.add_edge(START, "flaky").add_edge(START, "pay").compile())):
        assert (await ask(turns, "hello", "completed" if recovers else "failed"))["text"] == "paid"


@pytest.mark.parametrize("status", [400, 429])
async def test_a_failed_node_does_not_wait_for_ever_for_one_that_waits_for_it(
    turns: Turns, status: int
) -> None:
    began, has_begun, model = [], asyncio.Event(), Model(prompts=[])

    async def refuse(_: Any) -> None:
        await has_begun.wait()
        raise HttpError(status)

    async def produce(_: Any) -> None:
        await model.ainvoke("hello")

    async def consume(_: Any) -> None:
        began.append(None)
        has_begun.set()
        await asyncio.Event().wait()

    model.hook = refuse
    graph = StateGraph(MessagesState).add_node(produce).add_node(consume)
    compiled = graph.add_edge(START, "produce").add_edge(START, "consume").compile()
    async with answering(turns, handler_of(compiled, sibling_timeout=0.1)):
        assert (await ask(turns, "hello", "failed"))["attempt"] == 1
    assert len(began) == 1


async def test_a_retried_task_gets_its_reply_again(turns: Turns) -> None:
    got, policy = [], RetryPolicy(initial_interval=0, jitter=False)

    @task(retry_policy=policy)
    async def confirm() -> None:
        got.append(interrupt({"sizes": {"S", "M"}, "row": (1, 2)}, response_schema=int))
        if len(got) == 1:
            raise ConnectionError

    async def node(_: Any) -> None:
        if interrupt("go?"):
            await confirm()

    async with answering(turns, handler_of(chain(MessagesState, node))):
        await reply(turns, await reply(turns, await ask(turns, "hello", "waiting"), True, "waiting"), "7")
    assert got == [7, 7]


async def test_a_retried_node_is_given_its_stored_step(turns: Turns) -> None:
    tries, payments = [], []

    async def pay(_: Any) -> Any:
        await get_config()["configurable"]["turn"].step("pay", lambda: payments.append(None))
        tries.append(None)
        if len(tries) < 3:
            raise ConnectionError
        return {"messages": [AIMessage("paid")]}

    graph = StateGraph(MessagesState).add_node(
        pay, retry_policy=RetryPolicy(initial_interval=0, jitter=False)
    )
    async with answering(turns, handler_of(graph.add_edge(START, "pay").compile())):
        assert ((await ask(turns, "hello"))["text"], len(payments)) == ("paid", 1)


async def test_the_retry_of_a_node_with_a_timeout_waits_for_no_other_node(turns: Turns) -> None:
    tries, has_retried = [], asyncio.Event()

    async def flaky(_: Any) -> None:
        tries.append(None)
        if len(tries) == 1:
            raise ConnectionError
        has_retried.set()

    async def pay(_: Any) -> None:
        await has_retried.wait()

    policy = RetryPolicy(initial_interval=0, jitter=False)
    graph = StateGraph(MessagesState).add_node(flaky, retry_policy=policy, timeout=3600).add_node(pay)
    async with answering(turns, handler_of(graph.add_edge(START, "flaky").add_edge(START, "pay").compile())):
        await ask(turns, "hello")


@pytest.mark.parametrize("place", ["node", "node with a timeout", "task"])
async def test_a_429_repeats_no_effect_that_runs_beside_its_request(turns: Turns, place: str) -> None:
    payments, has_paid, model = [], asyncio.Event(), Model(prompts=[])

    async def limit(_: Any) -> None:
        if len(model.prompts) == 1:
            await has_paid.wait()
            raise HttpError(429)

    async def write(_: Any) -> None:
        await model.ainvoke("hello")

    async def pay(_: Any) -> None:
        payments.append(None)
        has_paid.set()
        # LangGraph would have cancelled this long before the broker has answered so often.
        for _ in range(20):
            await turns.read("c")

    async def both(_: Any) -> None:
        await asyncio.gather(task(write)(None), task(pay)(None))

    model.hook, timeout = limit, None if place == "node" else 3600
    graph = StateGraph(MessagesState).add_node(write, timeout=timeout).add_node(pay, timeout=timeout)
    graph.add_edge(START, "write").add_edge(START, "pay")
    async with answering(
        turns, handler_of(chain(MessagesState, both) if place == "task" else graph.compile())
    ):
        assert ((await ask(turns, "hello"))["attempt"], len(payments)) == (2, 1)


async def test_a_node_that_times_out_lets_the_others_end(turns: Turns) -> None:
    has_timed_out = asyncio.Event()

    async def hang(_: Any) -> None:
        await asyncio.Event().wait()

    async def pay(_: Any) -> Any:
        await has_timed_out.wait()
        for _ in range(20):
            await turns.read("c")
        return {"messages": [AIMessage("paid")]}

    # The policy hears of the timeout even if that has passed before the node began.
    policy = RetryPolicy(retry_on=lambda _: bool(has_timed_out.set()))
    graph = StateGraph(MessagesState).add_node(hang, timeout=0.1, retry_policy=policy).add_node(pay)
    async with answering(turns, handler_of(graph.add_edge(START, "hang").add_edge(START, "pay").compile())):
        assert (await ask(turns, "hello", "failed"))["text"] == "paid"


async def test_a_failed_node_waits_for_no_other_graph_s(turns: Turns) -> None:
    has_begun = asyncio.Event()

    async def check(_: Any) -> None:
        await has_begun.wait()
        raise KeyError

    async def pay(_: Any) -> None:
        has_begun.set()
        await asyncio.Event().wait()

    async def both(state: Any) -> None:
        runs = [asyncio.create_task(chain(MessagesState, it).ainvoke(state)) for it in (check, pay)]
        await asyncio.wait(runs, return_when=asyncio.FIRST_EXCEPTION)
        runs[1].cancel()
        await asyncio.gather(*runs, return_exceptions=True)

    async with answering(turns, handler_of(chain(MessagesState, both))):
        await ask(turns, "hello")
