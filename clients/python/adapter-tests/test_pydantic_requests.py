"""A later run of a Pydantic AI agent has its requests as they were sent, and hears of every call."""

from __future__ import annotations

import asyncio
import json
from collections.abc import AsyncIterator, Callable
from dataclasses import replace
from typing import Any

import pytest
from ag_ui.core import UserMessage
from conftest import answering, latest
from pydantic_ai import Agent, DeferredToolRequests, ModelRetry, Tool, ToolOutput
from pydantic_ai.capabilities import Capability, Hooks, ProcessHistory
from pydantic_ai.messages import ModelRequest, UserPromptPart
from pydantic_ai.models.function import DeltaToolCall, FunctionModel
from pydantic_ai.ui.ag_ui import AGUIAdapter
from test_langgraph_run import IMAGE, ask, reply

from runnel.adapters import ag_ui
from runnel.adapters._parts import CUT_SHORT
from runnel.turns import Handler, Turn, Turns


class Model:
    """Calls the tools that the user names after "do", one after the other, all with one id."""

    def __init__(self) -> None:
        self.prompts: list[list[Any]] = []
        self.is_hanging = asyncio.Event()

    async def stream(self, messages: list[Any], _: Any) -> AsyncIterator[Any]:
        parts = [
            it for each in messages for it in each.parts if it.part_kind in ("user-prompt", "tool-return")
        ]
        # Pydantic AI gives this model its own notes in the user's role.
        parts = [it for it in parts if not str(it.content).startswith("<")]
        self.prompts.append([it.content for it in parts])
        asked = max(at for at, it in enumerate(parts) if it.part_kind == "user-prompt")
        content = parts[asked].content
        words = (content if isinstance(content, str) else content[0]).partition("do ")[2].split()
        match words[len(parts) - asked - 1 :]:
            case ["hang"]:
                self.is_hanging.set()
                await asyncio.Event().wait()
            case ["fail"]:
                raise KeyError
            case [name, *_]:
                arguments = {"id": "shop"} if name == "load_capability" else {}
                yield {0: DeltaToolCall(name, json.dumps(arguments), tool_call_id="0")}
            case _:
                yield "Done."

    def handler(self, wrap: Callable[[Any], object] = id, **options: Any) -> Handler:
        model = FunctionModel(stream_function=self.stream)
        agent: Any = Agent(model, **{"output_type": [str, DeferredToolRequests]} | options)

        def run(input: Any) -> AsyncIterator[Any]:
            wrap(input)
            return AGUIAdapter(agent, input).run_stream()

        def answer(turn: Turn) -> AsyncIterator[Any]:
            return ag_ui.run(run, turn, name="main")

        return answer


def masked(content: Any) -> Any:
    if isinstance(content, list):
        return [*map(masked, content)]
    return content.replace("4111", "****") if isinstance(content, str) else content


def mask(messages: list[Any]) -> list[Any]:
    """It leaves what it has seen before alone."""
    last = messages[-1].parts[-1]
    last.content = masked(last.content)
    return messages


def card() -> str:
    return "card 4111"


def stock() -> str:
    return "stock 7"


MASKING: dict[str, Any] = {"tools": [card, stock], "capabilities": [ProcessHistory(mask)]}


@pytest.mark.parametrize("ending", ["hang", "fail", "card hang", "card fail"])
@pytest.mark.parametrize("has_image", [False, True])
async def test_a_mask_outlasts_an_unfinished_turn(turns: Turns, ending: str, has_image: bool) -> None:
    model, text = Model(), f"4111 do {ending}"
    async with answering(turns, model.handler(**MASKING)):
        await turns.send("c", [{"type": "text", "text": text}, IMAGE] if has_image else text)
        if "hang" in ending:
            await model.is_hanging.wait()
            await turns.stop("c")
        await latest(turns, status="stopped" if "hang" in ending else "failed")
        await ask(turns, "then 4111")
        await ask(turns, "bye")
    first, *rest = model.prompts[-1]
    assert rest == ["card ****"] * ending.count("card") + ["then ****", "bye"]
    assert "****" in str(first) and "4111" not in str(model.prompts)
    assert isinstance(first, list) == (has_image and "hang" in ending)


@pytest.mark.parametrize("left_out", [0, 4])
async def test_a_result_keeps_its_place_among_calls_of_one_id(turns: Turns, left_out: int) -> None:
    def trim(input: Any) -> None:
        del input.messages[: left_out if input.messages[-1].content == "bye" else 0]

    model = Model()
    async with answering(turns, model.handler(trim, **MASKING)):
        for message in ("do card", "do stock card stock", "bye"):
            await ask(turns, message)
    whole = ["do card", "card ****", "do stock card stock", "stock 7", "card ****", "stock 7", "bye"]
    assert model.prompts[-1] == whole[left_out // 2 :]


async def test_what_a_wrapper_has_changed_stands(turns: Turns) -> None:
    def forget(input: Any) -> None:
        for message in (it for it in input.messages[:-1] if it.content):
            message.content = "gone"

    model = Model()
    async with answering(turns, model.handler(forget, **MASKING)):
        for message in ("4111 do card", "bye"):
            await ask(turns, message)
    assert model.prompts[-1] == ["gone", "gone", "bye"]


async def test_requests_that_nothing_has_changed_are_not_stored(turns: Turns) -> None:
    model = Model()
    tools = [Tool(stock, requires_approval=True), card]
    async with answering(turns, model.handler(tools=tools, system_prompt="Hi.", instructions=lambda: "Go.")):
        for _ in range(2):
            turn = await reply(turns, await ask(turns, "do card stock", "waiting"), True)
            assert not any(it["type"] == "agent_message" for it in turn["parts"])
        assert not any(
            it["name"].startswith("call-") for it in (await ask(turns, "do card fail", "failed"))["steps"]
        )


async def test_a_summary_is_not_taken_for_the_user_s_message(turns: Turns) -> None:
    def summarise(messages: list[Any]) -> list[Any]:
        seen.append([it.content for each in messages for it in each.parts])
        return [type(messages[0]).user_text_prompt("summary"), messages[-1]] if messages[1:] else messages

    seen, model = list[Any](), Model()
    async with answering(turns, model.handler(capabilities=[ProcessHistory(summarise)])):
        for message in ("one", "two", "three"):
            await ask(turns, message)
    assert seen[-1] == ["one", "Done.", "two", "Done.", "three"]


def remind(messages: list[Any]) -> list[Any]:
    kept = (replace(it, parts=[each for each in it.parts if each.content != "brief"]) for it in messages)
    return [*(it for it in kept if it.parts), ModelRequest.user_text_prompt("brief")]


def copied(messages: list[Any]) -> list[Any]:
    return [replace(it, parts=[*map(replace, it.parts)]) for it in messages]


def made_anew(messages: list[Any]) -> list[Any]:
    *earlier, last = messages[-1].parts
    return [*messages[:-1], ModelRequest(parts=[*earlier, UserPromptPart(masked(last.content))])]


PROCESSORS: dict[str, list[Any]] = {
    "a reminder": [mask, remind],
    "copies and a reminder": [copied, mask, remind],
    "new parts": [made_anew],
    "no responses": [mask, lambda them: [it for it in them if it.kind == "request"]],
    "a summary": [mask, lambda them: [ModelRequest.user_text_prompt("summary"), them[-1]]],
}


@pytest.mark.parametrize("name", PROCESSORS)
@pytest.mark.parametrize("wraps", [False, True])
async def test_each_message_comes_back_once_and_masked(turns: Turns, name: str, wraps: bool) -> None:
    def note(messages: list[Any]) -> list[Any]:
        parts = (it for each in messages for it in each.parts if it.part_kind == "user-prompt")
        seen[:] = [it.content for it in parts if it.content != "brief"]
        return messages

    def add_before(input: Any) -> None:
        input.messages[:0] = [UserMessage(id="wrapper", content="context")] if wraps else []

    def refuse_the_first(_: Any, *, request_context: Any, response: Any) -> Any:
        if len(model.prompts) == 1:
            raise KeyError
        return response

    seen, model = list[Any](), Model()
    processors = map(ProcessHistory, [note, *PROCESSORS[name]])
    handler = model.handler(
        add_before, capabilities=[*processors, Hooks(after_model_request=refuse_the_first)]
    )
    async with answering(turns, handler):
        for message, status in [("a 4111", "failed"), ("b 4111", "completed"), ("c 4111", "completed")]:
            await ask(turns, message, status)
        await ask(turns, "d")
    assert seen == ["context"] * wraps + ["a ****", "b ****", "c ****", "d"]


async def test_a_wrapper_s_last_message_does_not_pass_for_the_user_s(turns: Turns) -> None:
    model = Model()
    handler = model.handler(lambda it: it.messages.append(UserMessage(id="own", content="4111")), **MASKING)
    async with answering(turns, handler):
        for message in ("one", "two"):
            await ask(turns, message)
    assert model.prompts[-1] == ["one", "two", "****"]


async def test_a_loaded_capability_stays_loaded(turns: Turns) -> None:
    model, tools = Model(), [Tool(stock, requires_approval=True)]
    shop = Capability(id="shop", description="Stock", tools=tools, defer_loading=True)
    async with answering(turns, model.handler(capabilities=[shop])):
        for message in ("do load_capability stock", "do stock"):
            await reply(turns, await ask(turns, message, "waiting"), True)
            assert model.prompts[-1][-1] == "stock 7"


async def test_a_tool_runs_only_once_the_answer_has_its_call(turns: Turns) -> None:
    parts, found = list[Any](), list[str]()

    def card() -> None:
        found.extend(it["type"] for it in parts)

    async def slowly(turn: Turn) -> AsyncIterator[Any]:
        async for part in Model().handler(tools=[card], output_type=[str, int])(turn):
            for _ in range(20):
                await turns.read("c")
            parts.append(part)
            yield part

    async with answering(turns, slowly):
        await ask(turns, "do card")
    assert found == ["tool_call"]


@pytest.mark.parametrize("ending", ["stopped", "failed", "rejected"])
async def test_the_next_model_hears_of_an_output_function_that_was_cut_short(
    turns: Turns, ending: str
) -> None:
    model = Model()

    async def pay() -> str:
        model.is_hanging.set()
        if ending == "stopped":
            await asyncio.Event().wait()
        raise ModelRetry("No.") if ending == "rejected" else KeyError

    async with answering(turns, model.handler(output_type=[str, ToolOutput(pay, name="pay")])):
        await turns.send("c", "do pay pay pay")
        await model.is_hanging.wait()
        if ending == "stopped":
            await turns.stop("c")
        turn = await latest(turns, status="stopped" if ending == "stopped" else "failed")
        await ask(turns, "bye")
    assert any(it["name"].startswith("tool-") for it in turn["steps"])
    assert model.prompts[-1][1:-1] == ([] if ending == "rejected" else [CUT_SHORT])


async def test_an_output_function_that_has_ended_is_not_called_again(turns: Turns) -> None:
    model, payments = Model(), list[None]()

    async def pay() -> str:
        payments.append(None)
        return "Paid."

    async def hang_once(_: Any, *, result: Any) -> Any:
        if not model.is_hanging.is_set():
            model.is_hanging.set()
            await asyncio.Event().wait()
        return result

    handler = model.handler(
        output_type=ToolOutput(pay, name="pay"), capabilities=[Hooks(after_run=hang_once)]
    )
    await turns.send("c", "do pay")
    async with answering(turns, handler):
        await model.is_hanging.wait()
    async with answering(turns, handler):
        assert ((await latest(turns, status="completed"))["text"], len(payments)) == ("Paid.", 1)


async def test_an_accepted_output_s_call_does_not_pass_for_one_that_was_cut_short(turns: Turns) -> None:
    model, redact = Model(), Hooks(after_output_process=lambda _, *, output_context, output: masked(output))
    handler = model.handler(output_type=[str, ToolOutput(card, name="card")], capabilities=[redact])

    async def fail_at_the_end(turn: Turn) -> AsyncIterator[Any]:
        async for part in handler(turn):
            yield part
        raise KeyError

    async with answering(turns, fail_at_the_end):
        assert (await ask(turns, "do card", "failed"))["text"] == "card ****"
        await ask(turns, "bye", "failed")
    assert model.prompts[-1] == ["do card", "bye"]


@pytest.mark.parametrize("ending", ["fail", "stock fail"])
@pytest.mark.parametrize("is_inside", [False, True])
async def test_a_document_that_has_failed_a_turn_fails_no_later_one(
    turns: Turns, ending: str, is_inside: bool
) -> None:
    def retrieve(messages: list[Any]) -> list[Any]:
        if (last := messages[-1].parts[-1]).content == "bye":
            return messages
        if is_inside and last.part_kind == "user-prompt":
            last.content = f"document {last.content}"
        return [*messages, ModelRequest.user_text_prompt("<document>")]

    def note(messages: list[Any]) -> list[Any]:
        seen[:] = [it.content for each in messages if each.kind == "request" for it in each.parts]
        return messages

    seen, model = list[Any](), Model()
    async with answering(
        turns, model.handler(tools=[stock], capabilities=[*map(ProcessHistory, [retrieve, note])])
    ):
        await ask(turns, f"do {ending}", "failed")
        await ask(turns, "bye")
    assert seen == [f"do {ending}", *["stock 7"] * ending.count("stock"), "bye"]
