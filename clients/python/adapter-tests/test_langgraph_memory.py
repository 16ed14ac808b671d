"""What LangGraph's AG-UI events leave out: subgraphs' memories, repeated nodes and tools' images."""

from __future__ import annotations

import asyncio
import json
from collections.abc import AsyncIterator
from typing import Annotated, Any

import pytest
from ag_ui import core
from ag_ui_langgraph import LangGraphAgent
from conftest import answering, latest, until
from langchain.agents import create_agent
from langchain_core.callbacks import adispatch_custom_event
from langchain_core.messages import AIMessage, RemoveMessage, ToolMessage
from langgraph.channels.delta import DeltaChannel
from langgraph.channels.transcript import TranscriptChannel
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from pydantic import TypeAdapter
from test_langgraph import SECRET, Account, Cart, Model, Shop, ask, handler_of, till

from runnel.adapters import ag_ui
from runnel.turns import Handler, Turns

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


def chain(*nodes: Any, state: Any = MessagesState) -> Any:
    named = [(f"node{index}", node) for index, node in enumerate(nodes)]
    return StateGraph(state).add_sequence(named).add_edge(START, "node0")


def wrapped(graph: Any, change: Any = lambda input: None, edit: Any = lambda event: None) -> Handler:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        change(input)
        options = {"emit_interrupt_outcome": True, "emit_raw_events": False}
        async for event in LangGraphAgent(name="shop", graph=graph, **options).run(input):
            edit(event)
            yield event

    return lambda turn: ag_ui.run(agent, turn, name="shop")


async def approve(turns: Turns, turn: Any) -> Any:
    await turns.reply("c", turn["id"], True, name=turn["wait"]["name"])
    return await latest(turns, status="completed")


@pytest.mark.parametrize("depth", [1, 2])
async def test_a_subgraph_s_memory_follows_the_branch(turns: Turns, depth: int) -> None:
    graph = till()
    for _ in range(depth):
        graph = chain(graph.compile(True))
    async with answering(turns, wrapped(graph.compile(InMemorySaver()))):
        first = await ask(turns, "book")
        assert (await ask(turns, "pen"))["text"] == "book pen 2031/3"
        assert (await ask(turns, "ink", parent=first["id"]))["text"] == "book ink 2031/3"
        assert (await approve(turns, await ask(turns, "gold", "waiting")))["text"] == "book ink gold 2031/5"
        await ask(turns, "gold", "waiting")
        await turns.stop("c")
        assert (await ask(turns, "map"))["text"] == "book ink gold map 2031/8"


@pytest.mark.parametrize("forgets", [False, True])
async def test_a_subgraph_that_shares_the_messages_sees_each_once(turns: Turns, forgets: bool) -> None:
    def look(order: int) -> str:
        """Looks an order up."""
        return SECRET

    def refund(order: int) -> str:
        """Refunds an order."""
        return str(interrupt("May I?"))

    def forget(state: MessagesState) -> Any:
        results = [it for it in state["messages"] if it.type == "tool" and forgets]
        return {"messages": [RemoveMessage(it.id) for it in results]}

    model = Model(prompts=[])
    graph = chain(create_agent(model, [look, refund], checkpointer=True), forget).compile(InMemorySaver())
    async with answering(turns, handler_of(graph)):
        for content in ("look", "look", "two"):
            await ask(turns, content)
        await ask(turns, "refund", "waiting")
        await turns.stop("c")
        assert (await ask(turns, "three"))["text"] == "re three"
    assert model.prompts[-1] == [
        *2 * ["look", "Wait", SECRET, "Done"],
        "two",
        "re two",
        "refund",
        "Wait",
        "three",
    ]


async def test_an_agent_inside_a_tool_keeps_its_own_messages(turns: Turns) -> None:
    async def look(order: int) -> str:
        """Asks an expert."""
        return str((await experts["any"].ainvoke({"messages": ["why"]}))["messages"][-1].text)

    model = Model(prompts=[])
    experts = {"any": create_agent(model, checkpointer=True)}
    async with answering(
        turns, handler_of(create_agent(Model(prompts=[]), [look], checkpointer=InMemorySaver()))
    ):
        for content in ("look", "rest", "look"):
            await ask(turns, content)
    assert model.prompts == [["why"], ["why", "re why", "why"]]


async def test_a_subgraph_keeps_the_messages_that_it_was_handed_one_by_one(turns: Turns) -> None:
    async def consult(state: MessagesState) -> Any:
        if state["messages"][-1].text != "rest":
            return {"messages": (await expert.ainvoke({"messages": state["messages"][-1:]}))["messages"][-1:]}

    expert = create_agent(model := Model(prompts=[]), checkpointer=True)
    async with answering(turns, handler_of(chain(consult).compile(InMemorySaver()))):
        for content in ("a", "rest", "a", "b"):
            await ask(turns, content)
    assert model.prompts[-1] == ["a", "re a", "a", "re a", "b"]


class Deltas(MessagesState):
    notes: Annotated[list[Any], DeltaChannel(lambda notes, writes: sum(writes, notes))]


class Transcript(MessagesState):
    notes: Annotated[list[Any], TranscriptChannel]


@pytest.mark.parametrize("schema", [Deltas, Transcript])
async def test_a_channel_of_changes_is_kept_or_refused(
    turns: Turns, schema: Any, caplog: pytest.LogCaptureFixture
) -> None:
    async def hidden(state: MessagesState) -> Any:
        return await subgraphs["any"].ainvoke(state)

    def note(state: Any) -> Any:
        return {"notes": [AIMessage("note")], "messages": [AIMessage(str(len(state["notes"])))]}

    subgraphs = {"any": chain(lambda state: note(state), state=schema).compile(True)}
    async with answering(turns, handler_of(chain(subgraphs["any"]).compile(InMemorySaver()))):
        assert [(await ask(turns, "a"))["text"] for _ in range(3)] == ["0", "1", "2"]
    async with answering(turns, handler_of(chain(hidden).compile(InMemorySaver()))):
        await ask(turns, "a")
        await ask(turns, "a", "failed")
    assert "this turn would lack ['notes']" in caplog.text


class Visit(Account):
    user: str


@pytest.mark.parametrize("narrow", ["", "input_schema", "output_schema", "subgraph", "agent"])
async def test_a_graph_in_another_process_keeps_its_state_or_is_refused(
    turns: Turns, narrow: str, caplog: pytest.LogCaptureFixture
) -> None:
    def add(state: Cart) -> Any:
        text = " ".join([*state["cart"], item := state["messages"][-1].text])
        return Command(update={"cart": [item], "messages": [AIMessage(text)]})

    async def remote(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        # No run of this process has these ids.
        input.thread_id, input.run_id = f"far/{input.thread_id}", "far"
        async for event in LangGraphAgent(name="shop", graph=graph).run(input):
            yield TypeAdapter(core.Event).validate_json(event.model_dump_json(by_alias=True))

    schemas = {narrow: MessagesState} if narrow.endswith("schema") else {}
    builder = (
        StateGraph(Cart, **schemas).add_sequence([add, ("rest", lambda _: Command())]).add_edge(START, "add")
    )
    graph = (chain(builder.compile(True)) if narrow == "subgraph" else builder).compile(InMemorySaver())
    if narrow == "agent":
        graph = Shop().graph
    async with answering(turns, lambda turn: ag_ui.run(remote, turn, name="shop")):
        if narrow in ("", "agent", "input_schema"):
            await ask(turns, "look")
        if narrow in ("", "agent"):
            assert (await ask(turns, "pen"))["text"] == ("re pen" if narrow else "look pen")
        else:
            await ask(turns, "pen", "failed")
            assert f"would forget {['node0' if narrow == 'subgraph' else 'cart']}" in caplog.text


async def test_a_wrapper_may_change_the_thread_and_the_state(turns: Turns) -> None:
    def change(input: core.RunAgentInput) -> None:
        input.thread_id = f"tenant/{input.thread_id}"
        input.state = (input.state or {}) | {"user": next(users)}

    def add(state: Visit) -> Any:
        return {"items": state["user"], "messages": [AIMessage(" ".join([*state["items"], state["user"]]))]}

    users = iter(["ada", "bo", "bo"])
    async with answering(turns, wrapped(chain(add, state=Visit).compile(InMemorySaver()), change)):
        assert [(await ask(turns, "hi"))["text"] for _ in range(3)] == ["ada", "ada bo", "ada bo bo"]


@pytest.mark.parametrize("place", ["node", "subgraph", "unsaved subgraph", "event"])
@pytest.mark.parametrize("drafts", ["aaa", "abc"])
async def test_a_node_that_speaks_before_its_interrupts_is_heard_once(
    turns: Turns, place: str, drafts: str
) -> None:
    async def greet(_: MessagesState) -> Any:
        return {"messages": [await model.ainvoke("hi")]}

    async def draft(_: MessagesState) -> Any:
        if place != "event":
            return {"messages": [await model.ainvoke(next(left))]}
        message = AIMessage(f"re {next(left)}", id="draft")
        await adispatch_custom_event(
            "manually_emit_message", {"message_id": "draft", "message": message.text}
        )
        return {"messages": [message]}

    async def propose(state: MessagesState) -> Any:
        said = await (unsaved.ainvoke(state) if place == "unsaved subgraph" else draft(state))
        interrupt("May I?")
        interrupt("Really?")
        return said

    model, left, unsaved = Model(prompts=[]), iter(drafts + "zzz"), chain(draft).compile(False)
    graph = chain(chain(greet, propose).compile()) if place == "subgraph" else chain(greet, propose)
    async with answering(turns, wrapped(graph.compile(InMemorySaver()))):
        turn = await ask(turns, "go", "waiting")
        assert turn["text"] == f"re hi\n\nre {drafts[0]}"
        await turns.reply("c", turn["id"], True)
        while (turn := await latest(turns, status="waiting"))["wait"]["prompt"]["message"] != "Really?":
            pass
        assert turn["text"] == f"re hi\n\nre {drafts[1]}"
        assert (await approve(turns, turn))["text"] == f"re hi\n\nre {drafts[2]}"


async def test_a_draft_follows_a_fixed_greeting_while_it_waits(turns: Turns) -> None:
    async def propose(_: MessagesState) -> Any:
        said = await Model(prompts=[]).ainvoke("draft")
        interrupt("May I?")
        return {"messages": [said]}

    graph = chain(lambda _: {"messages": [AIMessage("Hello")]}, propose).compile(InMemorySaver())
    async with answering(turns, handler_of(graph)):
        turn = await ask(turns, "go", "waiting")
        assert turn["text"] == (await approve(turns, turn))["text"] == "Hello\n\nre draft"


async def test_a_call_that_a_node_has_only_proposed_is_in_the_answer_once(turns: Turns) -> None:
    async def propose(state: MessagesState) -> Any:
        said = await Model(prompts=[]).ainvoke(state["messages"])
        interrupt("May I?")
        return {"messages": [said, ToolMessage("ok", tool_call_id=said.tool_calls[0]["id"])]}

    async with answering(turns, handler_of(chain(propose).compile(InMemorySaver()))):
        turn = await approve(turns, await ask(turns, "refund", "waiting"))
    assert [it["type"] for it in turn["parts"] if it["type"] != "agent_state"] == [
        "text",
        "tool_call",
        "tool_result",
    ]


IMAGE_URL = {"type": "image_url", "image_url": {"url": "data:image/png;base64,UE5HUE5H"}}
CAPTION = {"type": "text", "text": "A parcel"}


@pytest.mark.parametrize("is_tool", [True, False])
@pytest.mark.parametrize(
    "image",
    [
        IMAGE_URL,
        {"type": "image", "base64": "UE5HUE5H", "mime_type": "image/png"},
        {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "UE5HUE5H"}},
    ],
)
async def test_a_tool_s_image_is_an_image_in_later_turns(turns: Turns, image: Any, is_tool: bool) -> None:
    def look(order: int) -> Any:
        """Shows an order."""
        return [CAPTION, image]

    async def answer(state: MessagesState) -> Any:
        said = await model.ainvoke(state["messages"])
        return {"messages": [said, *(ToolMessage(look(7), tool_call_id=it["id"]) for it in said.tool_calls)]}

    model, saver = Model(prompts=[]), InMemorySaver()
    graph = create_agent(model, [look], checkpointer=saver) if is_tool else chain(answer).compile(saver)
    async with answering(turns, wrapped(graph)):
        await ask(turns, "look")
        await ask(turns, "And?")
    assert model.prompts[-1][2] == [CAPTION, IMAGE_URL]
    assert "UE5HUE5H" not in json.dumps(await turns.read("c"))


async def test_a_result_that_a_wrapper_has_changed_stays_so(turns: Turns) -> None:
    def look(order: int) -> Any:
        """Shows an order."""
        return [IMAGE_URL]

    def redact(event: core.BaseEvent) -> None:
        if isinstance(event, core.ToolCallResultEvent):
            event.content = "redacted"

    graph = create_agent(model := Model(prompts=[]), [look], checkpointer=InMemorySaver())
    async with answering(turns, wrapped(graph, edit=redact)):
        await ask(turns, "look")
        await ask(turns, "And?")
    assert model.prompts[-1][2] == "redacted"


@pytest.mark.parametrize("runs_both", [False, True])
async def test_each_of_a_wrapper_s_graphs_keeps_its_state(turns: Turns, runs_both: bool) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        for name in "ab" if runs_both else str(input.messages[-1].content)[0]:
            async for event in LangGraphAgent(name=name, graph=graphs[name]).run(input):
                if isinstance(event, core.MessagesSnapshotEvent):
                    said[name] = str(event.messages[-1].content).rpartition(" ")[0]
                yield event

    private = {"input_schema": MessagesState, "output_schema": MessagesState}
    graphs, said = {name: till(**private).compile(InMemorySaver()) for name in "ab"}, dict[str, str]()
    async with answering(turns, lambda turn: ag_ui.run(agent, turn, name="shop")):
        for content in ("a1", "b1", "a2", "b2"):
            await ask(turns, content)
    assert said == (dict.fromkeys("ab", "a1 b1 a2 b2") if runs_both else {"a": "a1 a2", "b": "b1 b2"})


async def test_conversations_and_runs_outside_turns_share_a_graph(turns: Turns) -> None:
    async def converse(name: str) -> None:
        for item in "xyz":
            turn = await latest(turns, name, id=await turns.send(name, name + item), status="completed")
        assert turn["text"] == f"{name}x {name}y {name}z 2031/5"

    async def outside() -> None:
        for item in "xyz":
            messages: Any = [core.UserMessage(id=item, content=item)]
            input = core.RunAgentInput(thread_id="own", run_id=item, messages=messages)
            async for _ in LangGraphAgent(name="shop", graph=graph).run(input):
                pass

    graph = chain(till().compile(True)).compile(InMemorySaver())
    async with answering(turns, handler_of(graph)):
        await asyncio.gather(outside(), *map(converse, "abcdef"))
    assert (
        graph.get_state({"configurable": {"thread_id": "own"}}).values["messages"][-1].text == "x y z 2031/5"
    )


async def test_a_takeover_of_a_resume_keeps_the_state_and_says_things_once(turns: Turns) -> None:
    async def finish(state: MessagesState) -> Any:
        return {"messages": [await model.ainvoke("end")]}

    model = Model(prompts=[], hangs=True)
    graph = chain(till().compile(True), finish).compile(InMemorySaver())
    async with answering(turns, handler_of(graph)):
        await turns.reply("c", (await ask(turns, "gold", "waiting"))["id"], True)
        await until(lambda: model.prompts)
    model.hangs = False
    async with answering(turns, handler_of(graph)):
        assert (await latest(turns, status="completed"))["text"] == "gold 2031/1\n\nre end"
        assert (await ask(turns, "pen"))["text"] == "gold pen 2031/4\n\nre end"
