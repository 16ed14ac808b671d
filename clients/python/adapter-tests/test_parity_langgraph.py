"""Graphs do the same through turns as with a checkpointer. `parity.py` says how they are run."""

from __future__ import annotations

import dataclasses
import json
import operator
from collections import deque
from collections.abc import AsyncIterator, Callable
from typing import Annotated, Any

import pytest
from langchain.agents import create_agent
from langchain.agents.middleware import (
    HumanInTheLoopMiddleware,
    ModelCallLimitMiddleware,
    ToolCallLimitMiddleware,
    after_agent,
    after_model,
    before_agent,
)
from langchain.tools import InjectedToolCallId
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import (
    AIMessage,
    AIMessageChunk,
    RemoveMessage,
    SystemMessage,
    convert_to_openai_messages,
)
from langchain_core.outputs import ChatGenerationChunk
from langchain_core.tools import tool as tool_of
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph, add_messages
from langgraph.graph.message import REMOVE_ALL_MESSAGES
from langgraph.types import Command, Overwrite, interrupt
from parity import (
    FOLLOW_UP,
    QUESTION,
    SECRET,
    TOKENS,
    Answer,
    Call,
    Program,
    Reasoning,
    Script,
    World,
    compare,
)
from typing_extensions import TypedDict

from runnel.adapters import langgraph
from runnel.turns import Turn

PROGRAMS: list[Callable[[World], Program]] = []
LOOK_THEN_REFUND: Script = {"main": [["Let me see.", Call("look")], [Call("refund")], ["It is done."]]}
LOOK_THEN_LEAK: Script = {"main": [["Let me see.", Call("look")], [f"It is {SECRET}."]]}


class Model(BaseChatModel):
    world: Any

    @property
    def _llm_type(self) -> str:
        return "stand-in"

    def bind_tools(self, *_: Any, **__: Any) -> Any:
        return self

    def _generate(self, *_: Any, **__: Any) -> Any:
        raise NotImplementedError

    async def _agenerate(self, messages: Any, *_: Any, **__: Any) -> Any:
        return await self._agenerate_with_cache(messages, stream=True)

    async def _astream(self, messages: Any, *_: Any, **__: Any) -> AsyncIterator[ChatGenerationChunk]:
        prompt = json.loads(json.dumps(convert_to_openai_messages(messages)))
        said = await self.world.respond(
            [it | own.additional_kwargs for it, own in zip(prompt, messages, strict=True)]
        )
        calls: Any = [
            {
                "name": it["function"]["name"],
                "args": it["function"]["arguments"],
                "id": it["id"],
                "index": it["index"],
            }
            for it in said.get("tool_calls", [])
        ]
        usage: Any = {"input_tokens": TOKENS, "output_tokens": 1, "total_tokens": TOKENS + 1}
        more = {name: said[name] for name in said.keys() & {"reasoning_content"}}
        chunk = AIMessageChunk(
            said.get("content", ""), tool_call_chunks=calls, usage_metadata=usage, additional_kwargs=more
        )
        yield ChatGenerationChunk(message=chunk)


def program(graph: Any, script: Script, *, own_reply: Any = True, **options: Any) -> Program:
    """`own_reply` is what LangGraph alone takes for the reply."""

    async def alone() -> list[Answer]:
        own, answers = graph.copy({"checkpointer": InMemorySaver()}), []
        config = {"configurable": {"thread_id": "c"}}
        for question in (QUESTION, FOLLOW_UP):
            try:
                values = await own.ainvoke({"messages": [("user", question)]}, config)
                while "__interrupt__" in values:
                    values = await own.ainvoke(Command(resume=own_reply), config)
                answers.append(Answer(values["messages"][-1].text))
            except PermissionError:
                answers.append(Answer(None))
        return answers

    def handler(turn: Turn) -> AsyncIterator[Any]:
        return langgraph.run(graph, turn)

    return Program(script, alone, handler, **options)


def agent_of(
    world: World, *, asks: bool = True, is_public: bool = False, is_direct: bool = False, **options: Any
) -> Any:
    @tool_of
    async def look(id: Annotated[str, InjectedToolCallId]) -> str:
        """Looks."""
        await world.effect("look", id)
        return "Found."

    @tool_of(return_direct=is_direct)
    async def refund(id: Annotated[str, InjectedToolCallId]) -> str:
        """Refunds."""
        if asks and interrupt("May I?") is not True:
            return "Declined."
        await world.effect("refund", id)
        return "Refunded."

    model = langgraph.public(Model(world=world)) if is_public else Model(world=world)
    return create_agent(model, [look, refund], system_prompt="main", **options)


def chain(state: Any, **nodes: Any) -> Any:
    return StateGraph(state).add_sequence([*nodes.items()]).add_edge(START, next(iter(nodes)))


def asker(world: World, name: str = "main") -> Any:
    async def ask(state: Any) -> Any:
        return {"messages": [await Model(world=world).ainvoke([SystemMessage(name), *state["messages"]])]}

    return ask


def redact_in_place(state: Any, _: Any = None) -> None:
    state["messages"][-1].content = state["messages"][-1].text.replace(SECRET, "****")


def refuse(state: Any, _: Any = None) -> None:
    if SECRET in state["messages"][-1].text:
        raise PermissionError


@PROGRAMS.append
def an_agent_that_asks(world: World) -> Program:
    return program(agent_of(world, is_public=True), LOOK_THEN_REFUND)


@PROGRAMS.append
def a_thinking_agent_as_a_node(world: World) -> Program:
    script: Script = {
        "main": [
            [Reasoning("Hm."), "Let me see.", Call("look")],
            [Reasoning("So."), Call("refund")],
            ["It is done."],
        ]
    }
    return program(chain(MessagesState, agent=agent_of(world)).compile(), script)


@PROGRAMS.append
def a_tool_whose_result_is_the_answer(world: World) -> Program:
    return program(agent_of(world, is_direct=True), LOOK_THEN_REFUND)


@PROGRAMS.append
def a_subgraph_s_tool_whose_result_is_the_answer(world: World) -> Program:
    return program(chain(MessagesState, agent=agent_of(world, is_direct=True)).compile(), LOOK_THEN_REFUND)


@PROGRAMS.append
def a_limit_of_calls_in_a_run(world: World) -> Program:
    return program(
        agent_of(world, asks=False, middleware=[ToolCallLimitMiddleware(run_limit=1)]), LOOK_THEN_REFUND
    )


@PROGRAMS.append
def a_subgraph_s_limit_of_requests_in_a_run(world: World) -> Program:
    agent = agent_of(world, asks=False, middleware=[ModelCallLimitMiddleware(run_limit=2)])
    return program(chain(MessagesState, agent=agent).compile(), LOOK_THEN_REFUND)


@PROGRAMS.append
def a_limit_that_an_approval_begins_anew(world: World) -> Program:
    return program(agent_of(world, middleware=[ModelCallLimitMiddleware(run_limit=2)]), LOOK_THEN_REFUND)


@PROGRAMS.append
def approvals_in_a_batch(world: World) -> Program:
    agent = agent_of(world, asks=False, middleware=[HumanInTheLoopMiddleware({"refund": True})])
    return program(agent, LOOK_THEN_REFUND, own_reply={"decisions": [{"type": "approve"}]})


@PROGRAMS.append
def a_rejection_of_one_call(world: World) -> Program:
    asking = HumanInTheLoopMiddleware({"refund": True}, interrupt_mode="per_call")
    agent = agent_of(world, asks=False, middleware=[asking])
    return program(agent, LOOK_THEN_REFUND, own_reply={"type": "reject"}, reply=False)


@PROGRAMS.append
def a_hook_that_redacts_the_answer_in_place(world: World) -> Program:
    agent = agent_of(world, middleware=[after_agent(redact_in_place)])
    return program(agent, LOOK_THEN_LEAK, has_own_history=False)


@PROGRAMS.append
def a_hook_that_redacts_a_call_s_text_in_place(world: World) -> Program:
    script: Script = {"main": [[f"I look for {SECRET}.", Call("look")], ["It is done."]]}
    return program(agent_of(world, middleware=[after_model(redact_in_place)]), script, has_own_history=False)


@PROGRAMS.append
def a_hook_that_refuses(world: World) -> Program:
    return program(agent_of(world, middleware=[after_model(refuse)]), LOOK_THEN_LEAK, has_own_history=False)


@PROGRAMS.append
def a_hook_that_refuses_a_public_model_s_answer(world: World) -> Program:
    agent = agent_of(world, is_public=True, middleware=[after_model(refuse)])
    return program(agent, {"main": [[f"It is {SECRET}."]]}, has_own_history=False, streams_unjudged=True)


@PROGRAMS.append
def a_hook_that_redacts_a_public_model_s_answer(world: World) -> Program:
    agent = agent_of(world, is_public=True, middleware=[after_agent(redact_in_place)])
    return program(agent, LOOK_THEN_LEAK, has_own_history=False, streams_unjudged=True)


@PROGRAMS.append
def a_node_that_refuses_a_subgraph_s_answer(world: World) -> Program:
    graph = chain(MessagesState, agent=agent_of(world), guard=lambda state: refuse(state))
    return program(graph.compile(), LOOK_THEN_LEAK, has_own_history=False)


@PROGRAMS.append
def a_hook_that_edits_the_user_s_message_in_place(world: World) -> Program:
    def mask(state: Any, _: Any) -> None:
        state["messages"][-1].content = state["messages"][-1].text.replace("me", "**")

    return program(agent_of(world, middleware=[before_agent(mask)]), LOOK_THEN_REFUND)


def drafting(world: World, **later: Any) -> Any:
    """A subgraph whose own code makes a message of what its model has said."""

    async def think(state: Notes) -> Any:
        return {"summary": (await asker(world)(state))["messages"][0].text}

    def draft(state: Notes) -> Any:
        return {"messages": [AIMessage(state["summary"])]}

    return chain(Notes, think=think, draft=draft, **later).compile()


def withdraw(state: Any) -> Any:
    if SECRET in (draft := state["messages"][-1]).text:
        return {"messages": [RemoveMessage(draft.id), AIMessage("I can't say.")]}


@PROGRAMS.append
def a_subgraph_that_withdraws_its_draft(world: World) -> Program:
    graph = chain(MessagesState, inner=drafting(world, guard=withdraw))
    return program(graph.compile(), {"main": [[f"It is {SECRET}."]]})


@PROGRAMS.append
def a_subgraph_that_refuses_its_draft(world: World) -> Program:
    graph = chain(MessagesState, inner=drafting(world, guard=lambda state: refuse(state)))
    return program(graph.compile(), {"main": [[f"It is {SECRET}."]]})


class Deltas(TypedDict):
    messages: Annotated[
        list[Any], DeltaChannel(lambda old, writes: add_messages(old, [it for new in writes for it in new]))
    ]


@PROGRAMS.append
def a_node_that_redacts_a_channel_of_deltas_in_place(world: World) -> Program:
    graph = chain(Deltas, ask=asker(world), guard=lambda state: redact_in_place(state))
    return program(graph.compile(), {"main": [[f"It is {SECRET}."]]}, has_own_history=False)


def dropping_a_draft(world: World, write: Callable[[list[Any]], Any], state: Any = MessagesState) -> Program:
    def guard(state: Any) -> Any:
        if SECRET in state["messages"][-1].text:
            return {"messages": write([*state["messages"][:-1], AIMessage("I can't say.")])}

    graph = chain(state, ask=asker(world), guard=guard).compile()
    return program(graph, {"main": [[f"It is {SECRET}."]]})


@PROGRAMS.append
def a_draft_that_is_overwritten(world: World) -> Program:
    return dropping_a_draft(world, Overwrite)


@PROGRAMS.append
def a_draft_that_is_removed_with_all_others(world: World) -> Program:
    return dropping_a_draft(world, lambda kept: [RemoveMessage(REMOVE_ALL_MESSAGES), *kept])


class OneAnswer(TypedDict):
    messages: Annotated[
        list[Any], lambda old, new: add_messages([it for it in old if SECRET not in it.text], new)
    ]


@PROGRAMS.append
def a_draft_that_the_reducer_drops(world: World) -> Program:
    return dropping_a_draft(world, lambda kept: kept[-1:], OneAnswer)


@dataclasses.dataclass
class Visit:
    page: str

    def __post_init__(self) -> None:
        self.title = self.page.upper()


class Notes(MessagesState):
    summary: str
    visits: Annotated[list[deque[Visit]], operator.add]


@PROGRAMS.append
def state_with_the_names_of_nodes(world: World) -> Program:
    def summary(state: Notes) -> Any:
        return {"summary": state.get("summary", "") + "+", "visits": [deque([Visit("prices")], 3)]}

    async def messages(state: Notes) -> Any:
        titles = [it.title for visits in state["visits"] for it in visits]
        return await asker(world, f"main {state['summary']} {titles}")(state)

    return program(chain(Notes, summary=summary, messages=messages).compile(), {"main": [["Hello."]]})


@pytest.mark.parametrize("make", PROGRAMS, ids=lambda it: it.__name__)
async def test_a_program_does_the_same(make: Callable[[World], Program], new_turns: Any) -> None:
    await compare(make, new_turns)
