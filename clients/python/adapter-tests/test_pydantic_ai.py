"""What Pydantic AI's runs do through turns that has no like in a run of its own."""

from __future__ import annotations

import contextlib
import dataclasses
from collections.abc import AsyncIterator
from functools import partial
from typing import Any

import pydantic
import pydantic_ai
import pytest
from ag_ui import core
from conftest import answering, latest
from model_server import HANG, StandIn, call
from pydantic_ai import Agent, RunContext
from pydantic_ai.capabilities import Instrumentation
from pydantic_ai.messages import FilePart, ModelResponse
from pydantic_ai.models import CompletedStreamedResponse
from pydantic_ai.models.function import FunctionModel
from pydantic_ai.ui import StateDeps
from pydantic_ai.ui.ag_ui import AGUIAdapter

from runnel.adapters import ag_ui
from runnel.turns import Handler, Turn, Turns

MODEL = "openai-chat:stand-in"


def handler_of(agent: Agent[Any, Any], show: tuple[str, ...] = (), **options: Any) -> Handler:
    def events(input: core.RunAgentInput) -> AsyncIterator[Any]:
        return AGUIAdapter(agent, input, include_usage=True).run_stream(**options)

    return partial(ag_ui.run, events, name="shop", show=show)


async def kill_at_the_hang(turns: Turns, handler: Handler) -> None:
    async with answering(turns, handler):
        await turns.send("c", "Hello")
        await latest(turns, text="It is ")


async def test_an_answer_that_nothing_judges_streams_and_is_billed_once(turns: Turns, model: StandIn) -> None:
    model.script = [["It is ", HANG], ["Done."]]
    await kill_at_the_hang(turns, handler := handler_of(Agent(MODEL, capabilities=[Instrumentation()])))
    async with answering(turns, handler):
        await latest(turns, status="completed", text="Done.", usage={"input_tokens": 10, "output_tokens": 1})


@pytest.mark.parametrize("reply", ["yes", {"approved": "true"}, [True]])
async def test_a_reply_that_is_no_approval_rejects_the_call(reply: Any, turns: Turns, model: StandIn) -> None:
    runs: list[int] = []
    refund = pydantic_ai.Tool(lambda: runs.append(1), name="refund", requires_approval=True)
    agent = Agent(MODEL, tools=[refund], output_type=[str, pydantic_ai.DeferredToolRequests])
    model.script = [[call("1", "refund")], ["Sorry."]]
    async with answering(turns, handler_of(agent)):
        id = await turns.send("c", "Hello")
        await latest(turns, status="waiting")
        await turns.reply("c", id, reply)
        await latest(turns, status="completed", text="Sorry.")
    assert not runs


@dataclasses.dataclass(kw_only=True)
class Progress(pydantic_ai.CustomEvent, name="progress"):
    percent: int


async def test_a_tool_s_own_events_outlast_a_kill(turns: Turns, model: StandIn) -> None:
    async def look(ctx: RunContext[None]) -> str:
        await ctx.emit(Progress(percent=50))
        return "found"

    model.script = [[call("1", "look")], ["It is ", HANG], ["Done."]]
    await kill_at_the_hang(turns, handler := handler_of(Agent(MODEL, tools=[look]), show=("progress",)))
    async with answering(turns, handler):
        turn = await latest(turns, status="completed", text="Done.")
    assert [it["event"]["name"] for it in turn["parts"] if it["type"] == "ag_ui"] == ["progress"]


@pytest.mark.parametrize(("limit", "status"), [(1, "failed"), (2, "completed")])
async def test_a_stored_call_counts_once_towards_the_limit(
    limit: int, status: str, turns: Turns, model: StandIn
) -> None:
    runs: list[int] = []
    agent = Agent(MODEL, tools=[pydantic_ai.Tool(lambda: runs.append(1), name="look")])
    model.script = [[call("1", "look")], ["It is ", HANG], [call("2", "look")], ["Done."]]
    handler = handler_of(agent, usage_limits=pydantic_ai.UsageLimits(tool_calls_limit=limit))
    await kill_at_the_hang(turns, handler)
    async with answering(turns, handler):
        await latest(turns, status=status)
    assert len(runs) == limit


async def test_a_generated_image_reaches_readers(turns: Turns) -> None:
    class Drawing(FunctionModel):
        def request_stream(self, messages: Any, settings: Any, parameters: Any, context: Any = None) -> Any:
            image = FilePart(pydantic_ai.BinaryImage(b"PNG", media_type="image/png"))
            response = ModelResponse([image, pydantic_ai.TextPart("Here it is.")])
            stream = CompletedStreamedResponse(
                response, model_request_parameters=parameters, replay_events=True
            )
            return contextlib.nullcontext(stream)

    async with answering(turns, handler_of(Agent(Drawing(lambda *_: ModelResponse([]))))):
        await turns.send("c", "Draw it")
        turn = await latest(turns, status="completed", text="Here it is.")
    image = {"type": "image", "source": {"type": "data", "value": "UE5H", "mimeType": "image/png"}}
    assert {"type": "media", "content": [image]} in turn["parts"]


class Cart(pydantic.BaseModel):
    items: list[str] = []


async def test_shared_state_has_each_change_once_through_a_kill_and_an_approval(
    turns: Turns, model: StandIn
) -> None:
    async def add(ctx: RunContext[StateDeps[Cart]], item: str) -> pydantic_ai.ToolReturn:
        ctx.deps.state.items.append(item)
        seen.append(list(ctx.deps.state.items))
        return pydantic_ai.ToolReturn("Added.", metadata=[core.StateSnapshotEvent(snapshot=ctx.deps.state)])

    def handler(turn: Turn) -> AsyncIterator[Any]:
        return handler_of(agent, deps=StateDeps(Cart()))(turn)

    seen: list[list[str]] = []
    tools = [pydantic_ai.Tool(add), pydantic_ai.Tool(add, name="buy", requires_approval=True)]
    agent = Agent(MODEL, tools=tools, output_type=[str, pydantic_ai.DeferredToolRequests])
    model.script = [
        [call("1", "add", item="tea")],
        ["It is ", HANG],
        [call("2", "buy", item="rice")],
        ["Done."],
    ]
    model.script += [[call("3", "add", item="soap")], ["Done."]]
    await kill_at_the_hang(turns, handler)
    async with answering(turns, handler):
        await turns.reply("c", (await latest(turns, status="waiting"))["id"], True)
        await latest(turns, id=await turns.send("c", "More"), status="completed")
    assert seen == [["tea"], ["tea", "rice"], ["tea", "rice", "soap"]]
