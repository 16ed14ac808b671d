"""LangGraph and its own AG-UI adapter behind turns, with a checkpointer and a stand-in for the model."""

from __future__ import annotations

import asyncio
import json
import operator
import uuid
from collections.abc import AsyncIterator
from datetime import date
from typing import Annotated, Any

import pytest
from ag_ui_langgraph import LangGraphAgent
from conftest import answering, latest, until
from langchain.agents import create_agent
from langchain.agents.middleware import ModelCallLimitMiddleware
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, AIMessageChunk, HumanMessage
from langchain_core.outputs import ChatGenerationChunk
from langchain_core.tools import tool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import interrupt

from runnel.adapters import ag_ui
from runnel.turns import Handler, Turn, Turns, TurnState

# The adapter calls methods that LangGraph has deprecated.
pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")
SECRET = "card 4111"


class Model(BaseChatModel):
    """Calls the tool that a message names, and answers any other with its text."""

    prompts: list[list[Any]]
    hangs: bool = False

    @property
    def _llm_type(self) -> str:
        return "stand-in"

    def bind_tools(self, *_: Any, **__: Any) -> Any:
        return self

    def _generate(self, *_: Any, **__: Any) -> Any:
        raise NotImplementedError

    async def _astream(self, messages: Any, *_: Any, **__: Any) -> AsyncIterator[ChatGenerationChunk]:
        self.prompts.append([it.content for it in messages])
        if (last := messages[-1]).content in ("look", "refund"):
            yield ChatGenerationChunk(message=AIMessageChunk("Wait"))
            for piece in (
                {"name": last.content, "args": "", "id": uuid.uuid4().hex},
                {"args": '{"order": 7}'},
            ):
                yield ChatGenerationChunk(message=AIMessageChunk("", tool_call_chunks=[piece | {"index": 0}]))
        elif self.hangs:
            await asyncio.Event().wait()
        else:
            yield ChatGenerationChunk(
                message=AIMessageChunk("Done" if last.type == "tool" else f"re {last.text}")
            )


def handler_of(graph: Any, asks: bool = True, **options: Any) -> Handler:
    def answer(turn: Any) -> Any:
        agent = LangGraphAgent(name="shop", graph=graph, emit_interrupt_outcome=asks)
        return ag_ui.run(agent.run, turn, name="shop", **options)

    return answer


class Shop:
    def __init__(self) -> None:
        def look(order: int) -> str:
            """Looks an order up."""
            return SECRET

        def refund(order: int) -> str:
            """Refunds an order."""
            self.refunds.append(interrupt("May I?"))
            return "refunded"

        self.refunds: list[Any] = []
        self.model = Model(prompts=[])
        self.graph = create_agent(self.model, [look, refund], checkpointer=InMemorySaver())


async def ask(turns: Turns, content: Any, status: str = "completed", **options: Any) -> TurnState:
    return await latest(turns, id=await turns.send("c", content, **options), status=status)


async def test_the_model_sees_its_branch_once_and_readers_see_no_result(turns: Turns) -> None:
    shop = Shop()
    async with answering(turns, handler_of(shop.graph)):
        first = await ask(turns, "look")
        assert (first["text"], first["attempt"]) == ("Wait\n\nDone", 1)
        await ask(turns, "two")
        await ask(turns, "three")
        assert shop.model.prompts[-1] == ["look", "Wait", SECRET, "Done", "two", "re two", "three"]
        assert (await ask(turns, "edited", parent=first["id"]))["text"] == "re edited"
        assert shop.model.prompts[-1] == ["look", "Wait", SECRET, "Done", "edited"]
    assert SECRET not in json.dumps(await turns.read("c"))


async def test_an_approval_runs_once_and_a_stopped_one_does_not_return(turns: Turns) -> None:
    shop = Shop()
    async with answering(turns, handler_of(shop.graph)):
        await ask(turns, "refund", "waiting")
        await turns.stop("c")
        await ask(turns, "never mind")
        assert shop.model.prompts[-1] == ["refund", "Wait", "never mind"]
        await turns.reply("c", (await ask(turns, "refund", "waiting"))["id"], "yes")
        turn = await latest(turns, status="completed", text="Wait\n\nDone", attempt=2)
        await ask(turns, "thanks")
    assert [it["type"] for it in turn["parts"] if "id" in it] == ["tool_call", "tool_result"]
    assert shop.refunds == ["yes"]
    assert shop.model.prompts[-1][4:] == ["refund", "Wait", "refunded", "Done", "thanks"]


async def test_a_takeover_leaves_the_model_nothing_of_the_dead_attempt(turns: Turns) -> None:
    shop = Shop()
    shop.model.hangs = True
    async with answering(turns, handler_of(shop.graph)):
        await turns.send("c", "look")
        await until(lambda: len(shop.model.prompts) == 2)
    shop.model.hangs = False
    async with answering(turns, handler_of(shop.graph)):
        await latest(turns, status="completed", text="Wait\n\nDone")
    assert shop.model.prompts[-1] == ["look", "Wait", SECRET]


async def test_an_interrupt_that_nobody_would_be_asked_about_fails_the_turn(
    turns: Turns, caplog: pytest.LogCaptureFixture
) -> None:
    async with answering(turns, handler_of(Shop().graph, asks=False)):
        await ask(turns, "refund", "failed")
    assert "emit_interrupt_outcome=True" in caplog.text


async def test_an_image_reaches_the_model(turns: Turns) -> None:
    shop, source = Shop(), {"type": "data", "value": "AAAA", "mimeType": "image/png"}
    async with answering(turns, handler_of(shop.graph)):
        await ask(turns, [{"type": "image", "source": source}])
        await ask(turns, "And?")
    assert [prompt[0][0]["type"] for prompt in shop.model.prompts] == 2 * ["image_url"]


async def test_a_turn_does_not_grow_with_its_history(turns: Turns) -> None:
    async with answering(turns, handler_of(Shop().graph, show_results=True)):
        sizes = [len(json.dumps((await ask(turns, "look"))["parts"])) for _ in range(3)]
    assert len(set(sizes)) == 1


class Cart(MessagesState):
    cart: Annotated[list[str], operator.add]


async def test_a_fixed_answer_arrives_and_the_state_follows_the_branch(turns: Turns) -> None:
    def add(state: Cart) -> Any:
        item = state["messages"][-1].text
        return {"cart": [item], "messages": [AIMessage(" ".join([*state["cart"], item]))]}

    graph = StateGraph(Cart).add_node("add", add).add_edge(START, "add").compile(InMemorySaver())
    async with answering(turns, handler_of(graph)):
        first = await ask(turns, "book")
        assert (await ask(turns, "pen"))["text"] == "book pen"
        assert (await ask(turns, "ink", parent=first["id"]))["text"] == "book ink"


class Account(MessagesState):
    # The reducer would nest a list that came in as an update.
    items: Annotated[list[str], lambda items, item: [*items, item]]
    since: date


def till(**schemas: Any) -> Any:
    def add(state: Account) -> Any:
        item, since = state["messages"][-1].text, state.get("since", date(2031, 5, 4))
        text = " ".join([*state["items"], item, f"{since.year}/{len(state['messages'])}"])
        return {"items": item, "since": since, "messages": [AIMessage(text)]}

    def check(state: Account) -> None:
        if state["items"][-1] == "gold":
            interrupt("May I?")

    return StateGraph(Account, **schemas).add_sequence([add, check]).add_edge(START, "add")


@pytest.mark.parametrize("narrow", ["", "input_schema", "output_schema", "input_schema output_schema"])
async def test_a_graph_keeps_its_whole_state_along_the_branch(turns: Turns, narrow: str) -> None:
    graph = till(**dict.fromkeys(narrow.split(), MessagesState)).compile(InMemorySaver())
    async with answering(turns, handler_of(graph)):
        first = await ask(turns, "book")
        assert (await ask(turns, "pen"))["text"] == "book pen 2031/3"
        assert (await ask(turns, "ink", parent=first["id"]))["text"] == "book ink 2031/3"
        await turns.reply("c", (await ask(turns, "gold", "waiting"))["id"], True)
        await latest(turns, status="completed", text="book ink gold 2031/5")
        assert (await ask(turns, "map"))["text"] == "book ink gold map 2031/7"


async def test_a_graph_goes_on_from_the_one_thread_that_34fe1255_gave_it(turns: Turns) -> None:
    async def earlier(turn: Any) -> AsyncIterator[str]:
        config = {"configurable": {"thread_id": turn.conversation}}
        yield (await graph.ainvoke({"messages": [turn.content]}, config))["messages"][-1].text

    graph = till().compile(InMemorySaver())
    async with answering(turns, earlier):
        await ask(turns, "book")
    async with answering(turns, handler_of(graph)):
        assert (await ask(turns, "pen"))["text"] == "book pen 2031/3"
        assert (await ask(turns, "ink"))["text"] == "book pen ink 2031/5"


async def test_the_turns_have_the_public_state_if_the_checkpoints_are_gone(turns: Turns) -> None:
    def add(state: Cart) -> Any:
        return {"cart": [state["messages"][-1].text]}

    graph = StateGraph(Cart).add_sequence([("rest", lambda _: {}), add]).add_edge(START, "rest")
    for items in (["book", "pen"], ["ink"]):
        async with answering(turns, handler_of(graph.compile(InMemorySaver()), show=["cart"])):
            answers = [await ask(turns, item) for item in items]
        states = [it["event"]["snapshot"] for it in answers[-1]["parts"] if it["type"] == "ag_ui"]
        assert all("cart" in state for state in states)
    assert states[-1] == {"cart": ["book", "pen", "ink"]}


async def test_an_agent_s_middleware_keeps_its_private_state(turns: Turns) -> None:
    model, limit = Model(prompts=[]), ModelCallLimitMiddleware(thread_limit=2)
    graph = create_agent(model, middleware=[limit], checkpointer=InMemorySaver())
    async with answering(turns, handler_of(graph)):
        for content in "abc":
            await ask(turns, content)
    assert model.prompts == [["a"], ["a", "re a", "b"]]


@pytest.mark.parametrize("is_wrapped", [False, True])
async def test_a_subgraph_or_a_wrapped_graph_keeps_its_private_state(turns: Turns, is_wrapped: bool) -> None:
    def wrapped(turn: Any) -> Any:
        return ag_ui.run(lambda it: LangGraphAgent(name="shop", graph=graph).run(it), turn, name="shop")

    builder = till(input_schema=MessagesState)
    if not is_wrapped:
        builder = StateGraph(MessagesState).add_node("till", builder.compile(True)).add_edge(START, "till")
    graph = builder.compile(InMemorySaver())
    async with answering(turns, wrapped if is_wrapped else handler_of(graph)):
        await ask(turns, "book")
        assert (await ask(turns, "pen"))["text"].startswith("book pen")


@pytest.mark.parametrize("is_direct", [False, True])
async def test_readers_see_nothing_of_a_model_inside_a_tool(is_direct: bool) -> None:
    @tool(return_direct=is_direct)
    async def look(order: int) -> str:
        """Asks another model."""
        return (await Model(prompts=[]).ainvoke(SECRET)).text

    graph = create_agent(Model(prompts=[]), [look], checkpointer=InMemorySaver())
    parts = [part async for part in handler_of(graph)(Turn("c", "a", "look", {}, [], 1, ""))]
    assert "".join(it.get("text", "") for it in parts) == ("Wait" if is_direct else "Wait\n\nDone")


async def test_a_reply_that_the_graph_adds_as_a_message_stays_in_the_history(turns: Turns) -> None:
    def hear(_: MessagesState) -> Any:
        return {"messages": [AIMessage("Who?"), HumanMessage(interrupt("Who?"))]}

    async def greet(state: MessagesState) -> Any:
        await model.ainvoke(state["messages"], {"metadata": {"emit-messages": False}})
        return {"messages": [await model.ainvoke("you")]}

    model, graph = Model(prompts=[]), StateGraph(MessagesState).add_sequence([hear, greet])
    async with answering(turns, handler_of(graph.add_edge(START, "hear").compile(InMemorySaver()))):
        for name in ("Ada", "Bo"):
            await turns.reply("c", (await ask(turns, "hi", "waiting"))["id"], name)
            await latest(turns, status="completed", text="Who?\n\nre you")
    assert model.prompts[-2] == ["hi", "Who?", "Ada", "re you", "hi", "Who?", "Bo"]
    assert "Ada" not in str([turn["parts"] for turn in await turns.read("c")])
