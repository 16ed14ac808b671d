"""What `langgraph.run` carries from one turn to the next, and what it makes of an answer at a graph's end."""

from __future__ import annotations

import asyncio
import threading
from collections import deque
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Generic, TypeVar
from zoneinfo import ZoneInfo

import pytest
from conftest import answering, latest, until
from langchain.agents import create_agent
from langchain_core.messages import AIMessage, HumanMessage, RemoveMessage, ToolMessage
from langchain_core.tools import tool
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.graph.message import REMOVE_ALL_MESSAGES
from langgraph.prebuilt import ToolNode
from langgraph.pregel.remote import RemoteGraph
from langgraph.types import interrupt
from pydantic import BaseModel, PrivateAttr
from test_langgraph_run import BLOCK, IMAGE, Model, Shop, State, ask, chain, handler_of, reply
from test_parity_langgraph import Deltas

from runnel.adapters import langgraph
from runnel.adapters._langgraph_values import Codec, Packer
from runnel.turns import Turn, Turns

T = TypeVar("T")


class Page(BaseModel, Generic[T]):
    items: list[T]


class Order(BaseModel):
    count: int
    _total: int = PrivateAttr(0)

    def model_post_init(self, _: Any) -> None:
        self._total = 5 * self.count


class Guarded(BaseModel):
    _lock: Any = PrivateAttr(default_factory=threading.Lock)


@dataclass
class Visit:
    page: str


def stored(value: Any) -> Any:
    return Codec().decode(Packer().unpack(Packer().pack(Codec().encode(value))))


def test_objects_come_back_equal() -> None:
    values = [deque([Visit("prices")], 3), Order(count=3), Page[Visit](items=[Visit("home")])]
    assert stored(values) == values and stored(values)[0].maxlen == 3 and stored(values)[1]._total == 15
    assert not stored(Guarded())._lock.locked()


@dataclass
class Logged:
    def __post_init__(self) -> None:
        self.count, self.lock = 1, threading.Lock()


class Locked(BaseModel):
    _lock: Any = None

    def model_post_init(self, _: Any) -> None:
        self._lock = threading.Lock()


def test_a_resource_that_is_no_field_is_left_out() -> None:
    assert vars(stored(Logged())) == {"count": 1} and not hasattr(stored(stored(Locked())), "_lock")


@pytest.mark.parametrize("fold", [0, 1])
def test_a_time_in_the_hour_in_which_clocks_change_is_stored(fold: int) -> None:
    time = datetime(2027, 10, 31, 2, 30, fold=fold, tzinfo=ZoneInfo("Europe/Paris"))
    assert stored(time).isoformat() == time.isoformat()


async def answers(graph: Any, *contents: str, history: int = 99) -> list[str]:
    """Without a cluster. Only the latest turns are in each one's history."""
    earlier: list[Any] = []
    for content in contents:
        turn = Turn("c", content, content, {}, earlier[-history:], 1, "")
        chunks = [it async for it in langgraph.run(graph, turn)]
        parts, text = (
            [it for it in chunks if isinstance(it, dict)],
            "".join(it for it in chunks if isinstance(it, str)),
        )
        earlier.append(
            {"id": content, "content": content, "parts": parts, "status": "completed", "text": text}
        )
    return [it["text"] for it in earlier]


async def test_a_change_to_an_equal_number_lasts() -> None:
    values = iter([{"gift": 1}, {"gift": True}, {"gift": 1.0}, None])
    graph = chain(
        State, lambda state: {"cart": next(values), "messages": [AIMessage(str(state.get("cart")))]}
    )
    assert (await answers(graph, *"abcd"))[1:] == ["{'gift': 1}", "{'gift': True}", "{'gift': 1.0}"]


async def test_a_result_that_comes_later_than_another_message_is_the_only_one() -> None:
    def call(state: MessagesState) -> Any:
        seen.append([it.text for it in state["messages"] if it.type == "tool"])
        return {"messages": [AIMessage("", tool_calls=[{"id": "1", "name": "refund", "args": {}}])]}

    seen: list[list[str]] = []
    result = lambda _: {"messages": [ToolMessage("Refunded.", tool_call_id="1")]}  # noqa: E731
    await answers(chain(MessagesState, call, lambda _: {"messages": [AIMessage("Wait.")]}, result), *"ab")
    assert seen == [[], ["Refunded."]]


async def test_messages_before_a_trimmed_one_keep_their_order() -> None:
    def summarize(state: MessagesState) -> Any:
        seen.append([it.text for it in state["messages"]])
        if state["messages"][-1].text == "b":
            summary = [HumanMessage("So far?"), HumanMessage("This.")]
            return {"messages": [RemoveMessage(REMOVE_ALL_MESSAGES), *summary, *state["messages"]]}

    seen: list[list[str]] = []
    await answers(chain(MessagesState, summarize), *"abc", history=1)
    assert seen[-1] == ["So far?", "This.", "b", "c"]


async def test_a_copy_of_a_message_keeps_what_was_changed_in_place() -> None:
    def redact(state: State) -> Any:
        seen.append(state.get("cart"))
        original = state["messages"][-1].model_copy()
        state["messages"][-1].content = "redacted"
        return {"cart": original}

    seen: list[Any] = []
    assert await answers(chain(State, create_agent(Model(prompts=[])), redact), *"ab") == 2 * ["redacted"]
    assert seen[1].text == "re a"


async def test_a_thread_is_a_conversation(turns: Turns) -> None:
    def tell(_: Any, config: Any) -> Any:
        return {"messages": [AIMessage(config["configurable"]["thread_id"])]}

    tell.__annotations__.clear()
    async with answering(turns, handler_of(chain(MessagesState, tell))):
        for conversation, id in (("ada", "1"), ("ada", "2"), ("bob", "1")):
            await turns.send(conversation, "?", id=id)
            await latest(turns, conversation, status="completed", text=f"{turns._topic}/{conversation}")


@pytest.mark.parametrize("cut_at", [1, 2, 3, 4])
async def test_a_subgraph_with_a_memory_answers_each_call_through_a_takeover(
    turns: Turns, cut_at: int
) -> None:
    points, is_cut = [], asyncio.Event()

    async def pass_point() -> None:
        points.append(None)
        if len(points) == 4 + cut_at:
            is_cut.set()
            await asyncio.Event().wait()

    async def think(state: State) -> Any:
        assert state["deltas"] == (["kept"] if "cart" in state else [])
        await pass_point()
        said = AIMessage(f"{state['messages'][-1].text}{len(state['messages'])}{state.get('cart', '')}")
        return {"messages": [said]} | ({} if "cart" in state else {"cart": "!", "deltas": ["kept"]})

    @task
    async def look_up(text: str) -> str:
        return text

    async def consult(state: MessagesState) -> Any:
        text = await look_up(state["messages"][-1].text)
        said = []
        for letter in "xy":
            await pass_point()
            said.append((await expert.ainvoke({"messages": [text + letter]}))["messages"][-1].text)
        return {"messages": [AIMessage(" ".join(said))]}

    expert = chain(State, think, checkpointer=True)
    handler = handler_of(chain(MessagesState, consult))
    async with answering(turns, handler):
        await ask(turns, "a")
        await turns.send("c", "b")
        await is_cut.wait()
    async with answering(turns, handler):
        await latest(turns, status="completed", text="bx3! by3!")
        assert (await ask(turns, "c"))["text"] == "cx5! cy5!"


async def test_a_reply_that_does_not_fit_its_schema_is_asked_for_again(turns: Turns) -> None:
    def node(_: Any) -> Any:
        return {"messages": [AIMessage(f"{interrupt('count?', response_schema=int)} {interrupt('size?')}")]}

    async with answering(turns, handler_of(chain(MessagesState, chain(MessagesState, node)))):
        turn = await ask(turns, "hello", "waiting")
        for value, prompt in (("many", "count?"), ([], "count?"), (3, "size?")):
            assert (turn := await reply(turns, turn, value, "waiting"))["wait"]["prompt"] == prompt
        assert (await reply(turns, turn, "M"))["text"] == "3 M"


async def test_a_private_model_s_text_keeps_its_place_in_the_answer(turns: Turns) -> None:
    graph = chain(MessagesState, create_agent(Model(prompts=[])), lambda _: {"messages": [AIMessage("Bye.")]})
    async with answering(turns, handler_of(graph)):
        assert (await ask(turns, "hello"))["text"] == "re hello\n\nBye."


async def test_a_subgraph_s_own_text_keeps_its_place_before_a_public_model_s(turns: Turns) -> None:
    inner = chain(MessagesState, lambda _: {"messages": [AIMessage("Hi.")]}, Shop().graph)
    async with answering(turns, handler_of(chain(MessagesState, inner))):
        assert (await ask(turns, "hello"))["text"] == "Hi.\n\nre Hi."


async def test_a_private_draft_is_shown_to_whoever_is_asked_about_it(turns: Turns) -> None:
    graph = chain(MessagesState, create_agent(Model(prompts=[])), lambda _: interrupt("Good?") and None)
    async with answering(turns, handler_of(graph)):
        assert (turn := await ask(turns, "hello", "waiting"))["text"] == "re hello"
        assert (await reply(turns, turn, True))["text"] == "re hello"


async def test_a_call_that_was_made_outlasts_its_removal_from_the_state(turns: Turns) -> None:
    def forget(state: MessagesState) -> Any:
        return {"messages": [RemoveMessage(it.id or "") for it in state["messages"][:-1]]}

    async with answering(turns, handler_of(chain(MessagesState, Shop().graph, forget))):
        turn = await ask(turns, "do look")
    assert [it["type"] for it in turn["parts"] if "id" in it] == ["tool_call", "tool_result"]


async def test_an_image_in_an_answer_reaches_readers(turns: Turns) -> None:
    async with answering(
        turns, handler_of(chain(MessagesState, lambda _: {"messages": [AIMessage([BLOCK])]}))
    ):
        assert {"type": "media", "content": [IMAGE]} in (await ask(turns, "Draw it"))["parts"]


class ModelRateLimitError(Exception):
    """LangChain's own class has no status."""


class ClientError(Exception):
    """As botocore's."""

    def __init__(self) -> None:
        self.response = {"ResponseMetadata": {"HTTPStatusCode": 429, "HTTPHeaders": {"retry-after": "0"}}}


@pytest.mark.parametrize("kind", [ModelRateLimitError, ClientError])
async def test_a_provider_s_own_429_postpones_the_turn(turns: Turns, kind: type[Exception]) -> None:
    async def limit(_: Any) -> None:
        raise ValueError from kind()

    async def answer(turn: Turn) -> AsyncIterator[Any]:
        shop.model.hook = limit if turn.attempt == 1 else None
        async for part in shop.handler(turn):
            yield part

    shop = Shop()
    async with answering(turns, answer):
        assert (await ask(turns, "hello"))["attempt"] == 2


def masked(message: Any, **more: Any) -> Any:
    return message.model_copy(update={"content": message.text.replace("4111", "****")} | more)


MASKS = {
    "replaced": lambda it: [masked(it)],
    "in place": lambda it: setattr(it, "content", masked(it).content) or [],
    "with a new id": lambda it: [RemoveMessage(it.id), masked(it, id=None)],
}


@pytest.mark.parametrize("status", ["stopped", "failed", "stopped after a wait"])
@pytest.mark.parametrize("state", [MessagesState, Deltas])
@pytest.mark.parametrize("mask", MASKS)
async def test_a_masked_message_stays_masked_after_an_unfinished_turn(
    turns: Turns, mask: str, state: Any, status: str
) -> None:
    prompts, is_asked = [], asyncio.Event()

    def guard(values: Any) -> Any:
        return {"messages": [*MASKS[mask](values["messages"][-1]), AIMessage("Hm.")]}

    async def answer(values: Any) -> None:
        prompts.append([it.text for it in values["messages"]])
        if "card" in prompts[-1][-2]:
            if status == "failed":
                raise KeyError
            if "wait" in status:
                interrupt("Go on?")
            is_asked.set()
            await asyncio.Event().wait()

    async with answering(turns, handler_of(chain(state, guard, answer), show_results=True)):
        await ask(turns, "hello")
        await turns.send("c", "card 4111")
        if "wait" in status:
            turn = await latest(turns, status="waiting")
            await turns.reply("c", turn["id"], True, name=turn["wait"]["name"])
        if status != "failed":
            await is_asked.wait()
            await turns.stop("c")
        turn = await latest(turns, status=status.split()[0])
        assert not any(it.get("result") for it in turn["parts"])
        await ask(turns, "go on")
        await ask(turns, "bye")
    assert prompts[-1] == ["hello", "Hm.", "card ****", "Hm.", "go on", "Hm.", "bye", "Hm."]


async def test_a_graph_that_ends_at_any_other_result_does_not_show_it(turns: Turns) -> None:
    def call(_: Any) -> Any:
        return {"messages": [AIMessage("", tool_calls=[{"id": "1", "name": "look", "args": {}}])]}

    def look() -> str:
        """Looks."""
        return "secret"

    namesake = create_agent(Model(prompts=[]), [tool(look, return_direct=True)])
    graph = StateGraph(MessagesState).add_sequence([("call", call), ("tools", ToolNode([look]))])
    graph.add_node("other", namesake).add_node(
        "remote", RemoteGraph("far", url="http://127.0.0.1:1", api_key="none")
    )
    async with answering(turns, handler_of(graph.add_edge(START, "call").compile())):
        assert "secret" not in str(await ask(turns, "hello"))


REWRITES = {
    "a summary in front": (lambda it: [AIMessage("sum"), *it[1:]], ["sum", "re one", "two"]),
    "a shown summary": (lambda it: [AIMessage("sum"), *it[1:]], ["sum", "re one", "two"]),
    "new ids": (lambda it: [masked(each, id=None) for each in it], ["one", "re one", "two"]),
    "only a summary": (lambda it: [AIMessage("sum")], ["one", "re one", "two"]),
}


@pytest.mark.parametrize("how", REWRITES)
async def test_a_history_that_a_stopped_turn_has_rewritten_is_not_lost(turns: Turns, how: str) -> None:
    (rewritten, kept), prompts = REWRITES[how], []

    async def rewrite(state: MessagesState) -> Any:
        if state["messages"][-1].text == "two":
            if "shown" not in how:
                await Model(prompts=[]).ainvoke("Sum it up.")
            return {"messages": [RemoveMessage(REMOVE_ALL_MESSAGES), *rewritten(state["messages"])]}

    async def answer(state: MessagesState) -> Any:
        prompts.append([it.text for it in state["messages"]])
        if len(prompts) == 2:
            await turns.stop("c")
            await asyncio.Event().wait()
        return {"messages": [AIMessage(f"re {prompts[-1][-1]}")]}

    async with answering(turns, handler_of(chain(MessagesState, rewrite, answer))):
        for message, status in [("one", "completed"), ("two", "stopped"), ("three", "completed")]:
            await ask(turns, message, status)
    assert prompts[-1] == [*kept, "three"]


async def prompt_after_a_stopped_second_payment(turns: Turns, asks_first: bool) -> list[str]:
    """The graph gives its history new ids. Readers get that again, unless its node has asked a model."""
    prompts: list[list[str]] = []

    async def rewrite(state: MessagesState) -> Any:
        if asks_first:
            await Model(prompts=[]).ainvoke("Check it.")
        anew = (masked(it, id=None) for it in state["messages"])
        return {"messages": [RemoveMessage(REMOVE_ALL_MESSAGES), *anew]}

    def pay(_: MessagesState) -> Any:
        return {"messages": [AIMessage("Paid.")]}

    async def wait(state: MessagesState) -> None:
        prompts.append([it.text for it in state["messages"]])
        if len(prompts) == 2:
            await asyncio.Event().wait()

    async with answering(turns, handler_of(chain(MessagesState, rewrite, pay, wait))):
        await ask(turns, "one")
        await turns.send("c", "two")
        await until(lambda: len(prompts) == 2)
        await latest(turns, text="Paid." if asks_first else "Paid.\n\nPaid.")
        await turns.stop("c")
        await ask(turns, "three")
    return prompts[-1]


@pytest.mark.parametrize("asks_first", [False, True])
async def test_a_stop_keeps_a_text_that_a_rewritten_history_has_too(turns: Turns, asks_first: bool) -> None:
    prompt = await prompt_after_a_stopped_second_payment(turns, asks_first)
    assert prompt[:4] == ["one", "Paid.", "two", "Paid."]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
async def test_a_stop_does_not_repeat_a_rewritten_history(turns: Turns) -> None:
    prompt = await prompt_after_a_stopped_second_payment(turns, asks_first=False)
    assert prompt == ["one", "Paid.", "two", "Paid.", "three", "Paid."]


async def test_what_a_finished_subgraph_has_said_outlasts_a_later_failure(turns: Turns) -> None:
    def fail(_: Any) -> None:
        raise KeyError

    paying = chain(MessagesState, lambda _: {"messages": [AIMessage("Paid.")]})
    async with answering(turns, handler_of(chain(MessagesState, paying, fail))):
        assert (await ask(turns, "hello", "failed"))["text"] == "Paid."


@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize("is_inside", [False, True])
async def test_a_document_that_has_failed_a_turn_fails_no_later_one(
    turns: Turns, is_inside: bool, is_masked: bool
) -> None:
    def retrieve(state: MessagesState) -> Any:
        if "card" in (asked := state["messages"][-1]).text:
            own = masked(asked, content=f"document {asked.text}") if is_inside else HumanMessage("document")
            return {"messages": [own, *([masked(asked)] if is_masked else [])]}

    def answer(state: MessagesState) -> None:
        prompts.append([it.text for it in state["messages"]])
        assert len(prompts) > 1

    prompts: list[Any] = []
    async with answering(turns, handler_of(chain(MessagesState, retrieve, answer))):
        await ask(turns, "card 4111", "failed")
        await ask(turns, "go on")
    assert prompts[-1] == ["card ****" if is_masked else "card 4111", "go on"]
