"""`langgraph.run` with the real LangGraph and LangChain, and a stand-in for the model."""

from __future__ import annotations

import asyncio
import contextlib
import enum
import json
import operator
import random
import re
import sys
import uuid
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import date, timedelta
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import pytest
from conftest import answering, latest
from langchain.agents import create_agent
from langchain.agents.middleware import (
    HumanInTheLoopMiddleware,
    ModelCallLimitMiddleware,
    SummarizationMiddleware,
)
from langchain.tools import ToolRuntime
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, AIMessageChunk, RemoveMessage, SystemMessage
from langchain_core.outputs import ChatGeneration, ChatGenerationChunk, ChatResult
from langgraph.channels.delta import DeltaChannel
from langgraph.channels.transcript import TranscriptChannel
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph, add_messages
from langgraph.types import interrupt
from pydantic import BaseModel
from typing_extensions import TypedDict

from runnel.adapters import langgraph
from runnel.adapters._langgraph_values import Codec, Packer
from runnel.adapters._step_log import pieces_of, texts_in
from runnel.turns import Handler, Postpone, Turn, Turns, TurnState

SECRET = "card 4111"
IMAGE = {"type": "image", "source": {"type": "data", "mimeType": "image/png", "value": "iVBORw0KGgo="}}
BLOCK = {"type": "image", "base64": "iVBORw0KGgo=", "mime_type": "image/png"}


class HttpError(Exception):
    def __init__(self, status_code: int) -> None:
        self.status_code = status_code


class Model(BaseChatModel):
    """Calls the tools that a message names after "do", and answers any other with its text."""

    prompts: list[list[Any]]
    # It is awaited with the prompt, after the first token.
    hook: Any = None

    @property
    def _llm_type(self) -> str:
        return "stand-in"

    def bind_tools(self, *_: Any, **__: Any) -> Any:
        return self

    def _generate(self, messages: Any, *_: Any, **__: Any) -> ChatResult:
        return ChatResult(generations=[ChatGeneration(message=AIMessage(f"re {messages[-1].text}"))])

    async def _astream(self, messages: Any, *_: Any, **__: Any) -> AsyncIterator[ChatGenerationChunk]:
        calls = [call["id"] for it in messages for call in getattr(it, "tool_calls", ())]
        assert sorted(calls) == sorted(it.tool_call_id for it in messages if it.type == "tool")
        self.prompts.append([it.content for it in messages])
        last = messages[-1]
        tools = last.text.split()[1:] if last.type == "human" and last.text.startswith("do ") else []
        yield ChatGenerationChunk(message=AIMessageChunk("Wait" if tools else "re "))
        if self.hook:
            await self.hook(messages)
        chunks: Any = [
            {
                "name": it.partition(":")[0],
                "args": json.dumps({"order": it}),
                "id": uuid.uuid4().hex,
                "index": n,
            }
            for n, it in enumerate(tools)
        ]
        text = "" if tools else "tools" if last.type == "tool" else last.text
        usage: Any = {"input_tokens": 10, "output_tokens": 2, "total_tokens": 12}
        yield ChatGenerationChunk(message=AIMessageChunk(text, tool_call_chunks=chunks, usage_metadata=usage))


class Shop:
    def __init__(self, *more_tools: Any, **options: Any) -> None:
        def look(order: str) -> str:
            """Looks an order up."""
            self.runs.append(order)
            return SECRET

        async def refund(order: str) -> str:
            """Refunds an order."""
            self.runs.append((order, interrupt({"may": order})))
            return "refunded"

        self.runs: list[Any] = []
        self.model = langgraph.public(Model(prompts=[]))
        self.graph = create_agent(self.model, [look, refund, *more_tools], **options)
        self.handler = handler_of(self.graph)


def handler_of(graph: Any, **options: Any) -> Handler:
    return partial(langgraph.run, graph, **options)


def chain(state: Any, *nodes: Any, **options: Any) -> Any:
    steps = [(f"node{number}", node) for number, node in enumerate(nodes)]
    return StateGraph(state).add_sequence(steps).add_edge(START, "node0").compile(**options)


async def ask(turns: Turns, content: Any, status: str = "completed", **options: Any) -> TurnState:
    return await latest(turns, id=await turns.send("c", content, **options), status=status)


async def reply(turns: Turns, turn: TurnState, value: Any, status: str = "completed") -> TurnState:
    await turns.reply("c", turn["id"], value, name=turn["wait"]["name"])
    while (now := await latest(turns, status=status)).get("wait") == turn["wait"]:
        await asyncio.sleep(0.01)
    return now


async def hang(messages: Any) -> None:
    if messages[-1].type == "tool":
        await asyncio.Event().wait()


async def test_the_model_sees_its_branch_once_and_readers_see_no_result(turns: Turns) -> None:
    shop = Shop()
    async with answering(turns, shop.handler):
        first = await ask(turns, "do look")
        assert (first["text"], first["attempt"]) == ("Wait\n\nre tools", 1)
        assert first["usage"] == {"input_tokens": 20, "output_tokens": 4}
        await ask(turns, "two")
        await ask(turns, "three")
        assert shop.model.prompts[-1] == ["do look", "Wait", SECRET, "re tools", "two", "re two", "three"]
        await ask(turns, "edited", parent=first["id"])
        assert shop.model.prompts[-1] == ["do look", "Wait", SECRET, "re tools", "edited"]
    hidden = [part["result"] for turn in await turns.read("c") for part in turn["parts"] if "result" in part]
    assert hidden == [None] * 5
    async with answering(turns, handler_of(shop.graph, show_results=True)):
        assert SECRET in json.dumps(await ask(turns, "do look"))


async def test_tokens_stream_and_a_takeover_repeats_no_stored_tool(turns: Turns) -> None:
    shop = Shop()
    shop.model.hook = hang
    async with answering(turns, shop.handler):
        await turns.send("c", "do look:1 look:2")
        await latest(turns, status="running", text="Wait\n\nre ")
    shop.model.hook = None
    async with answering(turns, shop.handler):
        turn = await latest(turns, status="completed", text="Wait\n\nre tools")
    assert sorted(shop.runs) == ["look:1", "look:2"]
    assert [it["type"] for it in turn["parts"] if "id" in it] == ["tool_call"] * 2 + ["tool_result"] * 2


async def test_several_interrupts_each_get_their_own_reply(turns: Turns) -> None:
    shop = Shop()
    async with answering(turns, shop.handler):
        turn = await ask(turns, "do refund:1 look refund:2", "waiting")
        assert (turn["text"], turn["wait"]["prompt"]) == ("Wait", {"may": "refund:1"})
        turn = await reply(turns, turn, False, "waiting")
        assert turn["wait"]["prompt"] == {"may": "refund:2"}
        assert (await reply(turns, turn, "yes"))["text"] == "Wait\n\nre tools"
    assert sorted(shop.runs, key=str) == [("refund:1", False), ("refund:2", "yes"), "look"]
    assert len(shop.model.prompts) == 2


async def test_a_stopped_approval_is_gone_and_a_finished_tool_is_remembered(turns: Turns) -> None:
    shop = Shop()
    async with answering(turns, shop.handler):
        await ask(turns, "do look refund", "waiting")
        await turns.stop("c")
        await ask(turns, "never mind")
        await ask(turns, "bye")
    assert shop.model.prompts[-1] == ["do look refund", "Wait", SECRET, "never mind", "re never mind", "bye"]
    assert shop.runs == ["look"]


async def test_an_interrupt_without_a_reply_returns_none(turns: Turns) -> None:
    shop = Shop()
    async with answering(turns, handler_of(shop.graph, approval_timeout=0.01)):
        await ask(turns, "do refund")
    assert shop.runs == [("refund", None)]


@pytest.mark.parametrize(
    ("value", "runs"), [(True, 1), ("what?", 0), ({"decisions": [{"type": "approve"}]}, 1)]
)
async def test_langchain_s_approvals_take_a_yes_or_no(turns: Turns, value: Any, runs: int) -> None:
    shop = Shop(middleware=[HumanInTheLoopMiddleware({"look": True})])
    async with answering(turns, shop.handler):
        assert (await reply(turns, await ask(turns, "do look", "waiting"), value))[
            "text"
        ] == "Wait\n\nre tools"
    assert len(shop.runs) == runs


@pytest.mark.parametrize("memory", [None, True])
async def test_a_subgraph_asks_twice_and_repeats_no_node(turns: Turns, memory: Any) -> None:
    shop = Shop(checkpointer=memory)
    two_questions = chain(MessagesState, lambda _: {"messages": [("ai", interrupt("a") + interrupt("b"))]})
    async with answering(turns, handler_of(chain(MessagesState, shop.graph, two_questions))):
        for _ in range(2):
            turn = await ask(turns, "do look refund", "waiting")
            assert turn["text"] == "Wait"
            turn = await reply(turns, await reply(turns, turn, "yes", "waiting"), "A", "waiting")
            assert (await reply(turns, turn, "B"))["text"] == "Wait\n\nre tools\n\nAB"
    assert shop.runs == ["look", ("refund", "yes")] * 2
    once = ["do look refund", "Wait", SECRET, "refunded"]
    assert shop.model.prompts[-1] == [*once, "re tools", "AB", *once]


@pytest.mark.parametrize("is_async", [True, False])
async def test_a_graph_inside_a_tool_asks_remembers_and_is_not_shown(turns: Turns, is_async: bool) -> None:
    model, seen = langgraph.public(Model(prompts=[])), []

    def think(state: MessagesState) -> Any:
        seen.append(len(state["messages"]))
        return {"messages": [model.invoke(SECRET)]}

    inner = chain(MessagesState, think, lambda _: {"messages": [("ai", interrupt("?"))]}, checkpointer=True)

    def expert(order: str) -> Any:
        """Asks an expert."""
        return inner.invoke({"messages": [order]})["messages"][-1].text

    async def async_expert(order: str) -> Any:
        """Asks an expert."""
        return (await inner.ainvoke({"messages": [order]}))["messages"][-1].text

    tool = async_expert if is_async else expert
    async with answering(turns, Shop(tool).handler):
        for _ in range(2):
            turn = await ask(turns, f"do {tool.__name__}", "waiting")
            assert SECRET not in json.dumps(turn)
            turn = await reply(turns, turn, "fine")
            assert (turn["text"], turn["attempt"]) == ("Wait\n\nre tools", 2)
    assert seen == [1, 4]


async def test_a_task_inside_a_node_is_not_repeated(turns: Turns) -> None:
    runs = []

    @task
    async def fail() -> None:
        raise KeyError

    @task
    async def pay() -> str:
        runs.append("pay")
        return "paid "

    async def node(_: MessagesState) -> Any:
        with pytest.raises(KeyError):
            await fail()
        return {"messages": [AIMessage(await pay() + interrupt("?"))]}

    async with answering(turns, handler_of(chain(MessagesState, node))):
        assert (await reply(turns, await ask(turns, "hello", "waiting"), "once"))["text"] == "paid once"
    assert runs == ["pay"]


class Size(enum.Enum):
    LARGE = 1


class Place(NamedTuple):
    row: int


@dataclass(frozen=True)
class Item:
    price: Decimal
    size: Size


class Cart(BaseModel):
    items: list[Any]


class State(MessagesState):
    cart: Any
    log: Annotated[list[str], operator.add]
    deltas: Annotated[list[str], DeltaChannel(lambda old, writes: old + [it for new in writes for it in new])]


async def test_state_keeps_its_types_along_its_branch_and_past_a_trim(turns: Turns) -> None:
    cart = Cart(
        items=[
            Item(Decimal("1.10"), Size.LARGE),
            {(1, 2): {date(2027, 1, 2)}},
            Place(3),
            2**70,
            b"\0",
            SECRET,
        ]
    )
    seen = []

    def note(state: State) -> Any:
        seen.append(state)
        text = state["messages"][-1].text
        return {"log": [text], "deltas": [text]} | ({"cart": cart} if text == "one" else {})

    def confirm(state: State) -> Any:
        return {"messages": [AIMessage(interrupt("?") if state["log"][-1] == "ask" else "ok")]}

    async with answering(turns, handler_of(chain(State, note, confirm))):
        first = await ask(turns, "one")
        await ask(turns, "two")
        await ask(turns, "ask", "waiting", parent=first["id"])
        await turns.stop("c")
        waiting = await ask(turns, "ask", "waiting")
        await turns.trim("c", timedelta(0))
        await reply(turns, waiting, "yes")
        await ask(turns, "last")
    assert [it.text for it in seen[-1]["messages"]] == ["ask", "yes", "last"]
    assert seen[-1]["log"] == seen[-1]["deltas"] == ["one", "ask"]
    assert repr(seen[-1]["cart"]) == repr(cart)
    assert SECRET not in json.dumps(await turns.read("c"))


async def test_large_results_and_state_outgrow_a_step(turns: Turns) -> None:
    document, seen = random.Random(0).randbytes(1_200_000), []

    def fetch(order: str) -> str:
        """Fetches a page."""
        return random.Random(order).randbytes(300_000).hex()

    def keep(state: State) -> Any:
        seen.append(state.get("cart"))
        return {} if seen[-1] else {"cart": document}

    shop = Shop(fetch)
    async with answering(turns, handler_of(chain(State, keep, shop.graph))):
        await reply(turns, await ask(turns, "do fetch:1 fetch:2 fetch:3 refund", "waiting"), True)
        await ask(turns, "thanks")
    assert seen == [None, document]
    assert shop.model.prompts[-1][2:5] == [fetch(f"fetch:{number}") for number in (1, 2, 3)]


def test_a_text_whose_attempt_has_ended_midway_is_left_out() -> None:
    first, second = (pieces_of(it * 1_200_000) for it in "ab")
    assert list(texts_in([*first[:2], *second, *pieces_of("c"), first[0]])) == ["b" * 1_200_000, "c"]


class Typed(BaseModel):
    messages: Annotated[list[Any], add_messages]
    user: str = ""
    count: int = 0


async def test_a_pydantic_state_gets_further_input_and_a_middleware_keeps_its_count(turns: Turns) -> None:
    def count(state: Typed) -> Any:
        return {"count": state.count + 1, "messages": [AIMessage(f"{state.user} {state.count}")]}

    async with answering(turns, handler_of(chain(Typed, count), input={"user": "ada"})):
        assert [(await ask(turns, "hello"))["text"] for _ in range(2)] == ["ada 0", "ada 1"]
    shop = Shop(middleware=[ModelCallLimitMiddleware(thread_limit=2)])
    async with answering(turns, shop.handler):
        texts = [(await ask(turns, "hello"))["text"] for _ in range(3)]
    assert len(shop.model.prompts) == 2 and "limit" in texts[2]


class Transcript(TypedDict):
    messages: Annotated[list[Any], TranscriptChannel]


@pytest.mark.parametrize("state", [MessagesState, Transcript])
async def test_the_graph_s_own_changes_to_earlier_messages_last(turns: Turns, state: Any) -> None:
    seen = []

    def edit(state: Any) -> Any:
        seen.append([it.text for it in state["messages"]])
        if state["messages"][-1].text != "forget":
            return {"messages": [AIMessage("ok")]}
        first, second = state["messages"][:2]
        second.content = "changed"
        return {"messages": [RemoveMessage(first.id), second, state["messages"][-1]]}

    async with answering(turns, handler_of(chain(state, chain(state, lambda _: {}), edit))):
        assert [(await ask(turns, it))["text"] for it in ("one", "forget", "two")] == ["ok", "", "ok"]
    assert seen[-1] == ["changed", "forget", "two"]


async def test_a_summary_replaces_the_history_and_is_not_shown(turns: Turns) -> None:
    summarizer = langgraph.public(Model(prompts=[]))
    shop = Shop(
        middleware=[SummarizationMiddleware(summarizer, trigger=("messages", 5), keep=("messages", 1))]
    )
    async with answering(turns, shop.handler):
        for text in ("one", "two", "three", "four"):
            turn = await ask(turns, text)
            assert (turn["text"], turn["attempt"]) == (f"re {text}", 1)
    assert (len(summarizer.prompts), shop.model.prompts[-1][1:]) == (1, ["three", "re three", "four"])


async def test_public_text_that_is_no_message_is_taken_back_unless_it_was_hidden(turns: Turns) -> None:
    model = langgraph.public(Model(prompts=[]))

    async def route(state: MessagesState) -> Any:
        await model.ainvoke(SECRET, {"tags": state["messages"][-1].text.split()})
        return {"messages": [AIMessage((await model.ainvoke("you")).text)]}

    async with answering(turns, handler_of(chain(MessagesState, route))):
        ended = [await ask(turns, tag) for tag in ("nostream", "other")]
    assert [(it["text"], it["attempt"]) for it in ended] == [("re you", 1), ("re you", 2)]
    assert len(model.prompts) == 4


async def test_a_message_that_a_later_node_corrects_is_replaced_once(turns: Turns) -> None:
    def redact(state: MessagesState) -> Any:
        return {"messages": [AIMessage("[redacted]", id=state["messages"][-1].id)]}

    async with answering(turns, handler_of(chain(MessagesState, Shop().graph, redact))):
        turn = await ask(turns, "hello")
    assert (turn["text"], turn["attempt"]) == ("[redacted]", 2)


async def test_reasoning_streams_and_its_signature_comes_back(turns: Turns) -> None:
    thought = {"type": "thinking", "thinking": "Hmm", "signature": "signed", "index": 0}

    class Thinker(Model):
        async def _astream(self, messages: Any, *_: Any, **__: Any) -> AsyncIterator[ChatGenerationChunk]:
            self.prompts.append([it.content for it in messages])
            for block in (thought, {"type": "text", "text": "Yes", "index": 1}):
                chunk = AIMessageChunk([block], response_metadata={"model_provider": "anthropic"})
                yield ChatGenerationChunk(message=chunk)

    model = langgraph.public(Thinker(prompts=[]))
    async with answering(turns, handler_of(create_agent(model))):
        turn = await ask(turns, "one")
        await ask(turns, "two")
    assert turn["parts"][:2] == [{"type": "reasoning", "text": "Hmm"}, {"type": "text", "text": "Yes"}]
    assert (turn["attempt"], model.prompts[-1][1][0]) == (1, thought)


async def test_a_429_postpones_the_turn_and_repeats_no_tool(turns: Turns) -> None:
    async def limit(_: Any) -> None:
        if len(shop.model.prompts) == 2:
            raise HttpError(429)

    shop = Shop()
    shop.model.hook = limit
    async with answering(turns, shop.handler):
        turn = await ask(turns, "do look")
    assert (turn["text"], turn["attempt"], shop.runs) == ("Wait\n\nre tools", 2, ["look"])


async def test_a_tool_s_own_429_fails_the_turn_once_the_other_tool_is_stored(turns: Turns) -> None:
    has_failed = asyncio.Event()

    async def mail(order: str) -> str:
        """Sends a mail."""
        shop.runs.append(order)
        has_failed.set()
        raise HttpError(429)

    async def pay(order: str) -> str:
        """Pays."""
        await has_failed.wait()
        # LangGraph would have cancelled this long before the broker has answered so often.
        for _ in range(20):
            await turns.read("c")
        return "paid"

    shop = Shop(mail, pay)
    async with answering(turns, handler_of(chain(MessagesState, shop.graph))):
        assert (await ask(turns, "do mail pay", "failed"))["attempt"] == 1
        await ask(turns, "well?")
    cut = "The call was cut short, and may have had its effect."
    assert (shop.runs, shop.model.prompts[-1]) == (["mail"], ["do mail pay", "Wait", "paid", cut, "well?"])


async def mails_beside_a_429(turns: Turns, postpones: bool) -> tuple[int, str]:
    """A tool sends a mail, and then asks a model whose first answer is a 429."""

    async def limit(_: Any) -> None:
        if len(inner.prompts) == 1:
            raise HttpError(429)

    async def mail(order: str, runtime: ToolRuntime) -> str:
        """Sends a mail."""
        turn = runtime.config["configurable"]["turn"]
        await turn.step("mail", lambda: shop.runs.append(order)) if postpones else shop.runs.append(order)
        try:
            return str((await inner.ainvoke("Sum it up.")).text)
        except HttpError as error:
            raise (Postpone(0) if postpones else error) from None

    shop, inner = Shop(mail), Model(prompts=[], hook=limit)
    async with answering(turns, shop.handler), contextlib.aclosing(turns.watch("c")) as events:
        await turns.send("c", "do mail")
        async for _ in events:
            if (turn := await latest(turns))["ended_at"]:
                break
    return len(shop.runs), turn["status"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
async def test_a_graph_goes_on_after_a_429_inside_a_tool(turns: Turns) -> None:
    assert await mails_beside_a_429(turns, postpones=False) == (1, "completed")


async def test_a_tool_whose_effect_is_a_step_may_postpone_its_turn(turns: Turns) -> None:
    assert await mails_beside_a_429(turns, postpones=True) == (1, "completed")


async def test_a_turn_s_id_replaces_no_message(turns: Turns) -> None:
    shop = Shop()
    rules = chain(MessagesState, lambda _: {"messages": [SystemMessage("rules", id="system")]})
    async with answering(turns, handler_of(chain(MessagesState, shop.graph, rules))):
        await ask(turns, "one")
        await ask(turns, "two", id="system")
    assert shop.model.prompts[-1] == ["one", "re one", "rules", "two"]


async def test_an_image_arrives_as_one_and_a_refused_one_fails_no_later_turn(turns: Turns) -> None:
    async def refuse(messages: Any) -> None:
        if any(BLOCK in it.content for it in messages if isinstance(it.content, list)):
            raise HttpError(400)

    def photo(order: str) -> Any:
        """Takes a photo."""
        return [BLOCK]

    shop = Shop(photo)
    async with answering(turns, shop.handler):
        await ask(turns, [IMAGE])
        await ask(turns, "do photo")
        assert shop.model.prompts[-1] == [[BLOCK], "re ", "do photo", "Wait", [BLOCK]]
        shop.model.hook = refuse
        await ask(turns, [IMAGE], "failed")
        assert (await ask(turns, "hello"))["text"] == "re hello"
    assert shop.model.prompts[-1].count("[The image is left out.]") == 3


async def test_a_dropped_tool_or_node_fails_no_turn(turns: Turns) -> None:
    def old(order: str) -> Any:
        """Is about to be dropped."""
        return interrupt("?")

    bare = Model(prompts=[])
    for after in (Shop().handler, handler_of(create_agent(bare))):
        async with answering(turns, Shop(old).handler):
            waiting = await ask(turns, "do old", "waiting")
        async with answering(turns, after):
            await reply(turns, waiting, "yes")
            assert (await ask(turns, "hello"))["text"] == "re hello"
    assert bare.prompts[-1][-2:] == ["The tool was not run.", "hello"]


async def test_a_turn_stores_no_more_as_its_conversation_grows() -> None:
    graph, history, sizes = chain(MessagesState, Shop().graph), [], []
    for number in range(40):
        turn = Turn("c", uuid.uuid4().hex, f"do look:{number}", {}, history[:], 1, "")
        parts = [it async for it in langgraph.run(graph, turn) if isinstance(it, dict)]
        history.append({"id": turn.id, "content": turn.content, "parts": parts, "status": "completed"})
        sizes.append(len(json.dumps(turn.steps)))
    assert sizes[-1] < sizes[1] * 1.1


async def test_what_it_cannot_do_is_refused_with_its_cause() -> None:
    @dataclass
    class Local:
        pass

    class NoReducer(TypedDict):
        messages: list[Any]

    for graph, options, words in [
        (StateGraph(MessagesState), {}, "compiled"),
        (chain(NoReducer, lambda _: {}), {}, "reducer"),
        (chain(State, lambda _: {}), {"config": {"configurable": {"thread_id": "1"}}}, "thread_id"),
        (chain(State, lambda _: {}, lambda _: {}, interrupt_before=["node1"]), {}, "breakpoint"),
        (chain(State, lambda _: {"cart": Local()}), {}, "Local"),
        (chain(State, lambda _: {"cart": object()}), {}, "object"),
    ]:
        turn = Turn("c", "1", "hello", {}, [], 1, "")
        with pytest.raises((TypeError, ValueError, RuntimeError), match=words):
            _ = [it async for it in langgraph.run(graph, turn, **options)]


async def test_an_attempt_may_end_after_any_step_and_no_reply_goes_astray() -> None:
    class Asking(Turn):
        async def wait(self, name: str, prompt: Any = None, **_: Any) -> Any:
            return prompt.upper()

    async def finish(steps: dict[str, Any]) -> dict[str, Any]:
        turn = Asking("c", "1", "do look", {}, [], 1, "", steps=steps)
        parts = [it async for it in langgraph.run(graph, turn)]
        assert "".join(it for it in parts if isinstance(it, str)) == "Waitre toolsAB"
        return turn.steps

    shop = Shop()
    two_questions = chain(MessagesState, lambda _: {"messages": [("ai", interrupt("a") + interrupt("b"))]})
    graph = chain(MessagesState, shop.graph, chain(MessagesState, two_questions))
    steps = [it for it in (await finish({})).items() if it[0].startswith("checkpoint-")]
    runs = []
    for count in range(len(steps) + 1):
        shop.runs.clear()
        await finish(dict(steps[:count]))
        runs.append(len(shop.runs))
    assert runs == [1, 1] + [0] * (len(steps) - 1)


async def test_the_manual_s_server_asks_and_refunds(turns: Turns, monkeypatch: pytest.MonkeyPatch) -> None:
    page = Path(__file__).resolve().parents[3] / "docs/build/turns-langgraph.md"
    [code] = re.findall(r"^```python\n(.*?)^```", page.read_text(), re.M | re.S)
    model, names = Model(prompts=[]), {}
    monkeypatch.setenv("MODEL", "stand-in")
    monkeypatch.setattr("langchain.chat_models.init_chat_model", lambda *_, **__: model)
    exec(compile(code, page, "exec", dont_inherit=True), names)
    async with answering(turns, names["answer"]):
        await reply(turns, await ask(turns, "do refund:7", "waiting"), True)
    assert model.prompts[-1][-1] == "Order refund:7 is refunded."


def test_stored_state_imports_and_calls_nothing(capsys: pytest.CaptureFixture[str]) -> None:
    for module, name in [("builtins", "print"), ("this", "s"), ("subprocess", "Popen")]:
        stored = Packer().pack(["object", module, name, {"args": "true"}])
        assert Codec().decode(Packer().unpack(stored)) == {"args": "true"}
    assert "this" not in sys.modules and not capsys.readouterr().out
