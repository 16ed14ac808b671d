"""Serves graphs by AG-UI over HTTP, as another service would. It prints its port, and has no Runnel."""

from __future__ import annotations

import asyncio
import json
import operator
import socket
from collections.abc import AsyncIterator
from datetime import date
from typing import Annotated, Any

import uvicorn
from ag_ui_langgraph import LangGraphAgent, add_langgraph_fastapi_endpoint
from fastapi import FastAPI
from langchain.agents import create_agent
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, AIMessageChunk, ToolMessage
from langchain_core.outputs import ChatGenerationChunk
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt

IMAGES: list[Any] = [
    {"type": "image_url", "image_url": {"url": "data:image/png;base64,UE5HUE5H"}},
    {"type": "image", "base64": "UE5HUE5H", "mime_type": "image/png"},
    {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "UE5HUE5H"}},
]


class Model(BaseChatModel):
    """Calls a tool for each digit in a message, answers `?` with its prompt, and repeats anything else."""

    @property
    def _llm_type(self) -> str:
        return "stand-in"

    def bind_tools(self, *_: Any, **__: Any) -> Any:
        return self

    def _generate(self, *_: Any, **__: Any) -> Any:
        raise NotImplementedError

    async def _astream(self, messages: Any, *_: Any, **__: Any) -> AsyncIterator[ChatGenerationChunk]:
        text = "Done" if messages[-1].type == "tool" else messages[-1].text
        if text == "?":
            text = json.dumps([[it.type, it.content] for it in messages])
        yield ChatGenerationChunk(message=AIMessageChunk("Wait" if text.isdigit() else text))
        for index, digit in enumerate(text if text.isdigit() else ""):
            for piece in ({"name": "look", "args": "", "id": f"call{digit}"}, {"args": f'{{"n": {digit}}}'}):
                chunk = AIMessageChunk("", tool_call_chunks=[piece | {"index": index}])
                yield ChatGenerationChunk(message=chunk)


def chain(*nodes: Any, state: Any = MessagesState, **schemas: Any) -> Any:
    named = [(f"node{index}", node) for index, node in enumerate(nodes)]
    return StateGraph(state, **schemas).add_sequence(named).add_edge(START, "node0")


def look(n: int) -> Any:
    """Shows a parcel."""
    return [{"type": "text", "text": "A parcel"}, IMAGES[n]] if n < len(IMAGES) else str(interrupt("May I?"))


async def look_in_node(state: MessagesState) -> Any:
    said = await Model().ainvoke(state["messages"])
    results = (ToolMessage(look(**it["args"]), tool_call_id=it["id"]) for it in said.tool_calls)
    return {"messages": [said, *results]}


class Cart(MessagesState):
    cart: Annotated[list[str], operator.add]


class Nested(MessagesState):
    cart: Annotated[list[str], lambda cart, item: [*cart, item]]


class Dated(MessagesState):
    since: date


def shop(schema: Any = Cart, **schemas: Any) -> Any:
    def add(state: Any) -> Any:
        item = state["messages"][-1].text
        text = " ".join(map(str, [*state["cart"], item]))
        return {"cart": item if schema is Nested else [item], "messages": [AIMessage(text)]}

    return StateGraph(schema, **schemas).add_node("add", add, input_schema=schema).add_edge(START, "add")


def stamp(state: Dated) -> Any:
    since = state.get("since", date(2031, 5, 4))
    return {"since": since, "messages": [AIMessage(type(since).__name__)]}


def proposer(place: str, drafts: str) -> Any:
    async def greet(_: MessagesState) -> Any:
        said = {"messages": [await Model().ainvoke("hi")]}
        return Command(update=said, graph=Command.PARENT, goto="node1") if place == "handoff" else said

    async def draft(_: MessagesState) -> Any:
        return {"messages": [await Model().ainvoke(next(left))]}

    async def propose(state: MessagesState) -> Any:
        said = await (inner.ainvoke(state) if place in ("unsaved", "saved") else draft(state))
        interrupt("May I?")
        interrupt("Really?")
        return said

    left, inner = iter(drafts), chain(draft).compile(False if place == "unsaved" else None)
    graph = chain(chain(greet).compile() if place == "handoff" else greet, propose)
    return chain(graph.compile()) if place == "subgraph" else graph


def graphs() -> dict[str, Any]:
    places = ("node", "subgraph", "unsaved", "saved", "handoff")
    builders = {f"{it}-{drafts}": proposer(it, drafts) for it in places for drafts in ("aaa", "abc")} | {
        "asking": proposer("node", 10 * "a"),
        "public": shop(),
        "private": shop(input_schema=MessagesState, output_schema=MessagesState),
        "nested": shop(Nested),
        "dated": chain(stamp, state=Dated),
        "node": chain(look_in_node),
    }
    compiled = {name: it.compile(InMemorySaver()) for name, it in builders.items()}
    return compiled | {"agent": create_agent(Model(), [look], checkpointer=InMemorySaver())}


if __name__ == "__main__":
    app, listener = FastAPI(), socket.create_server(("127.0.0.1", 0))
    for name, graph in graphs().items():
        for path, raw in ((f"/{name}", True), (f"/{name}/quiet", False)):
            agent = LangGraphAgent(name=name, graph=graph, emit_interrupt_outcome=True, emit_raw_events=raw)
            add_langgraph_fastapi_endpoint(app, agent, path)
    print(listener.getsockname()[1], flush=True)
    asyncio.run(uvicorn.Server(uvicorn.Config(app, log_config=None, ws="none")).serve([listener]))
