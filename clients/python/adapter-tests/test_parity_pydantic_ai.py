"""Programs of Pydantic AI do the same through turns as alone. `parity.py` says how they are run."""

from __future__ import annotations

import dataclasses
import json
from collections.abc import AsyncIterator, Callable
from typing import Any

import pydantic_ai
import pytest
from openai import AsyncOpenAI
from parity import (
    FOLLOW_UP,
    LAST_ANSWER,
    QUESTION,
    SECRET,
    Answer,
    Call,
    Program,
    Reasoning,
    Script,
    World,
    compare,
)
from pydantic import BaseModel
from pydantic_ai import Agent, DeferredToolRequests, ModelRetry, RunContext, Tool
from pydantic_ai.capabilities import Hooks, ProcessHistory
from pydantic_ai.exceptions import SkipModelRequest
from pydantic_ai.messages import ModelResponse, SystemPromptPart, TextPart, ToolCallPart
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider
from pydantic_ai.ui.ag_ui import AGUIAdapter
from pydantic_core import to_jsonable_python

from runnel.adapters import ag_ui
from runnel.turns import Turn

PROGRAMS: list[Callable[[World], Program]] = []
# By default it gives up connecting after 5 s, which a busy event loop can take.
CLIENT = AsyncOpenAI(api_key="none", base_url="http://127.0.0.1:1", max_retries=0, timeout=None)


def agent_of(world: World, name: str = "main", **options: Any) -> Agent[Any, Any]:
    model = OpenAIChatModel(
        "m", provider=OpenAIProvider(openai_client=CLIENT.with_options(base_url=world.url))
    )
    return Agent(model, instructions=name, **{"output_type": [str, DeferredToolRequests]} | options)


def program(
    agent: Agent[Any, Any],
    script: Script,
    *,
    deps: Callable[[], Any] = dict,
    reply: bool = True,
    has_own_history: bool = True,
) -> Program:
    given: list[Any] = []
    # The follow-up's answer is plain text, whatever the agent's own output is.
    plain: Agent[Any, Any] = Agent(agent.model, instructions="main")

    async def alone() -> list[Answer]:
        state, history, results = deps(), None, None
        try:
            while True:
                prompt = None if results else QUESTION
                run = await agent.run(
                    prompt, message_history=history, deps=state, deferred_tool_results=results
                )
                history = run.all_messages()
                if not isinstance(output := run.output, DeferredToolRequests):
                    break
                results = pydantic_ai.DeferredToolResults(
                    approvals={it.tool_call_id: reply for it in output.approvals}
                )
            first = Answer(
                output if isinstance(output, str) else json.dumps(to_jsonable_python(output)), state
            )
        except pydantic_ai.AgentRunError:
            first = Answer(None)
        return [first, Answer((await plain.run(FOLLOW_UP, message_history=history)).output)]

    def handler(turn: Turn) -> AsyncIterator[Any]:
        given.append(deps())
        chosen = plain if turn.history else agent
        return ag_ui.run(
            lambda input: AGUIAdapter(chosen, input).run_stream(deps=given[-1]), turn, name="main"
        )

    return Program(script, alone, handler, lambda: given[-1], reply, has_own_history=has_own_history)


def tool(world: World, name: str, result: Callable[[Any], Any] = lambda _: "Done.", **options: Any) -> Any:
    """`result` is given the dependencies."""

    async def run(ctx: RunContext[Any]) -> Any:
        await world.effect(name, ctx.tool_call_id)
        return result(ctx.deps)

    return Tool(run, name=name, **options)


def then_refund(world: World, first: Any, **options: Any) -> tuple[Agent[Any, Any], Script]:
    """The approval that follows the first tool has the run resumed from what was stored."""
    refund = tool(world, "refund", lambda deps: f"Refunded to {deps}.", requires_approval=True)
    script: Script = {"main": [["Let me see.", Call(first.name)], [Call("refund")], ["It is done."]]}
    return agent_of(world, tools=[first, refund], **options), script


class Customer(BaseModel):
    card: str


@dataclasses.dataclass
class Cart:
    card: str = "the card on file"
    items: list[Customer] = dataclasses.field(default_factory=list)


def no_cards(output: Any) -> Any:
    if SECRET in str(output):
        raise ModelRetry("Give no card's number.")
    return output


@PROGRAMS.append
def calls_side_by_side(world: World) -> Program:
    tools = [tool(world, "look", lambda _: Customer(card="x")), tool(world, "refund", requires_approval=True)]
    return program(agent_of(world, tools=tools), {"main": [[Call("look"), Call("refund")], ["It is done."]]})


@PROGRAMS.append
def a_rejected_call(world: World) -> Program:
    return program(*then_refund(world, tool(world, "look")), reply=False)


@PROGRAMS.append
def a_result_with_content(world: World) -> Program:
    scan = pydantic_ai.BinaryContent(b"\x89PNG\r\n\x1a\n", media_type="image/png")
    result = pydantic_ai.ToolReturn("It follows.", content=["The total is 77.", scan])
    return program(*then_refund(world, tool(world, "invoice", lambda _: result)))


@PROGRAMS.append
def a_tool_that_asks_for_a_retry(world: World) -> Program:
    return program(*then_refund(world, tool(world, "look", lambda _: no_cards(SECRET))))


@PROGRAMS.append
def dependencies_that_a_tool_changes(world: World) -> Program:
    def choose(cart: Cart) -> str:
        cart.card = "the new card"
        cart.items.append(Customer(card="gift"))
        return "Noted."

    return program(*then_refund(world, tool(world, "choose", choose)), deps=Cart)


@PROGRAMS.append
def calls_that_change_the_dependencies_side_by_side(world: World) -> Program:
    tools = [
        tool(world, "pick", lambda cart: setattr(cart, "card", "the new card")),
        tool(world, "add", lambda cart: cart.items.append(Customer(card="gift"))),
        tool(world, "refund", lambda cart: f"Refunded to {cart}."),
    ]
    script: Script = {"main": [[Call("pick"), Call("add")], [Call("refund")], ["It is done."]]}
    return program(agent_of(world, tools=tools), script, deps=Cart)


@PROGRAMS.append
def a_model_that_needs_its_reasoning(world: World) -> Program:
    agent, script = then_refund(world, tool(world, "look"))
    script["main"][0].insert(0, Reasoning("I must look."))
    script["main"][2].insert(0, Reasoning("I may end."))
    return program(agent, script)


@PROGRAMS.append
def a_rejected_answer(world: World) -> Program:
    agent, script = then_refund(world, tool(world, "look"))
    agent.output_validator(no_cards)
    script["main"].insert(2, [f"It is {SECRET}."])
    return program(agent, script, has_own_history=False)


@PROGRAMS.append
def answers_that_are_all_rejected(world: World) -> Program:
    (agent := agent_of(world)).output_validator(no_cards)
    return program(agent, {"main": 2 * [[f"It is {SECRET}."]]}, has_own_history=False)


@PROGRAMS.append
def a_redacted_answer(world: World) -> Program:
    (agent := agent_of(world)).output_validator(lambda output: output.replace(SECRET, "****"))
    return program(agent, {"main": [[f"It is {SECRET}."]]}, has_own_history=False)


@PROGRAMS.append
def responses_that_a_hook_redacts(world: World) -> Program:
    def redact(_: Any, *, request_context: Any, response: Any) -> Any:
        for part in (it for it in response.parts if isinstance(it, TextPart)):
            part.content = part.content.replace(SECRET, "****")
        return response

    agent = agent_of(world, tools=[tool(world, "look")], capabilities=[Hooks(after_model_request=redact)])
    return program(agent, {"main": [[f"I look for {SECRET}.", Call("look")], [f"It is {SECRET}."]]})


@PROGRAMS.append
def a_prompted_output_that_is_retried(world: World) -> Program:
    agent = agent_of(world, output_type=pydantic_ai.PromptedOutput(Customer))
    return program(agent, {"main": [['{"name": "Bo"}'], ['{"card": "x"}']]}, has_own_history=False)


@PROGRAMS.append
def an_output_tool_that_is_retried_and_redacted(world: World) -> Program:
    (agent := agent_of(world, output_type=Customer, retries=2)).output_validator(
        lambda output: Customer(card=output.card[-2:])
    )
    script: Script = {
        "main": [[Call("final_result", {"name": SECRET})], [Call("final_result", {"card": SECRET})]]
    }
    return program(agent, script, has_own_history=False)


@PROGRAMS.append
def an_output_function(world: World) -> Program:
    def greet(name: str) -> str:
        return f"Hello, {name}."

    script: Script = {"main": [[Call("final_result", {"name": "Bo"})]]}
    return program(agent_of(world, output_type=greet), script, has_own_history=False)


@PROGRAMS.append
def an_output_function_s_reply_that_a_validator_refuses(world: World) -> Program:
    def say(text: str) -> str:
        return text

    def refuse(_: str) -> str:
        raise pydantic_ai.AgentRunError("No.")

    (agent := agent_of(world, output_type=pydantic_ai.ToolOutput(say))).output_validator(refuse)
    return program(agent, {"main": [[Call("final_result", {"text": SECRET})]]}, has_own_history=False)


@PROGRAMS.append
def an_agent_inside_a_tool(world: World) -> Program:
    async def ask(ctx: RunContext[Any]) -> str:
        billing = agent_of(world, "billing", tools=[tool(world, "credit")])
        return str((await billing.run("Credit it.")).output)

    agent, script = then_refund(world, Tool(ask))
    return program(agent, script | {"billing": [[Call("credit")], ["Credited."]]})


@PROGRAMS.append
def delegates_that_share_the_run_s_usage(world: World) -> Program:
    def delegate(name: str, *tools: Any, shares: bool = True) -> Any:
        async def ask(ctx: RunContext[Any]) -> str:
            inner = agent_of(world, name, tools=tools)
            return str((await inner.run("?", usage=ctx.usage if shares else None)).output)

        return Tool(ask, name=name)

    def spent(ctx: RunContext[Any]) -> str:
        return f"{ctx.usage.requests} {ctx.usage.tool_calls} {ctx.usage.input_tokens}"

    billing = delegate("billing", delegate("bank"), tool(world, "credit"))
    script: Script = {
        "main": [[Call("billing")], [Call("legal")], [Call("look")], [Call("spent")], ["It is done."]],
        "billing": [[Call("bank")], [Call("credit")], ["Credited."]],
        "bank": [["Sound."]],
        "legal": [["Lawful."]],
    }
    tools = [billing, delegate("legal", shares=False), tool(world, "look"), spent]
    return program(agent_of(world, tools=tools), script)


def mask_the_latest(messages: list[Any]) -> list[Any]:
    for part in (it for it in messages[-1].parts if it.part_kind in ("tool-return", "user-prompt")):
        part.content = part.content.replace("4111", "****").replace(" me.", " **.")
    return messages


@PROGRAMS.append
def a_processor_that_masks_the_latest_request(world: World) -> Program:
    first = tool(world, "look", lambda _: pydantic_ai.ToolReturn("It is 4111.", content="Yes, 4111."))
    return program(*then_refund(world, first, capabilities=[ProcessHistory(mask_the_latest)]))


def enqueuing(world: World, *content: Any, **options: Any) -> Any:
    async def look(ctx: RunContext[Any]) -> str:
        await world.effect("look", ctx.tool_call_id)
        ctx.enqueue(*content, **options)
        return "Found."

    return Tool(look)


@PROGRAMS.append
def a_message_that_is_enqueued(world: World) -> Program:
    made = program(*then_refund(world, enqueuing(world, "A minor.", SystemPromptPart("Be kind."))))
    return dataclasses.replace(made, repeats={"look"})


@PROGRAMS.append
def a_message_that_is_enqueued_beside_an_approval(world: World) -> Program:
    agent, _ = then_refund(world, enqueuing(world, "A minor."))
    made = program(agent, {"main": [[Call("look"), Call("refund")], ["It is done."]]})
    return dataclasses.replace(made, repeats={"look"})


@PROGRAMS.append
def a_message_that_is_enqueued_for_the_end(world: World) -> Program:
    agent, script = then_refund(world, enqueuing(world, "Now refund it.", priority="when_idle"))
    script["main"].insert(1, ["I have looked."])
    return dataclasses.replace(program(agent, script), repeats={"look"})


def with_a_hook_s_call(world: World, **hooks: Any) -> Program:
    agent = agent_of(world, tools=[tool(world, "credit")], capabilities=[Hooks(**hooks)])
    return program(agent, {"main": [[Call("credit")], ["It is done."]]})


@PROGRAMS.append
def a_hook_that_skips_the_model(world: World) -> Program:
    def skip(ctx: RunContext[Any], request_context: Any) -> Any:
        if len(ctx.messages) == 1:
            raise SkipModelRequest(ModelResponse(parts=[ToolCallPart("credit", {})]))
        return request_context

    return with_a_hook_s_call(world, before_model_request=skip)


@PROGRAMS.append
def a_hook_that_answers_for_the_model(world: World) -> Program:
    async def answer(ctx: RunContext[Any], *, request_context: Any, handler: Any) -> Any:
        own = ModelResponse(parts=[ToolCallPart("credit", {})])
        return own if len(ctx.messages) == 1 else await handler(request_context)

    return with_a_hook_s_call(world, model_request=answer)


@PROGRAMS.append
def a_validator_that_asks_a_model(world: World) -> Program:
    async def screen(output: str) -> str:
        return output if (await agent_of(world, "screener").run(output)).output == "Fine." else LAST_ANSWER

    (agent := agent_of(world)).output_validator(screen)
    return program(agent, {"main": [["Hello."]], "screener": [["Fine."]]})


@PROGRAMS.append
def a_hook_that_sees_the_effects(world: World) -> Program:
    def once(_: Any, *, call: Any, tool_def: Any, args: Any) -> Any:
        if call.tool_name == "credit" and len(world.prompts) > 1:
            raise ModelRetry("It has been given.")
        return args

    tools, hooks = [tool(world, "credit"), tool(world, "look")], Hooks(before_tool_execute=once)
    script: Script = {"main": [[Call("credit")], [Call("look")], ["It is done."]]}
    return program(agent_of(world, tools=tools, capabilities=[hooks]), script)


@pytest.mark.parametrize("make", PROGRAMS, ids=lambda it: it.__name__)
async def test_a_program_does_the_same(make: Callable[[World], Program], new_turns: Any) -> None:
    await compare(make, new_turns)
