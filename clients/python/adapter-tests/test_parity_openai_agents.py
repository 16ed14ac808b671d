"""Programs of the OpenAI Agents SDK do the same through turns as alone. `parity.py` says how they are run."""

from __future__ import annotations

import dataclasses
from collections.abc import AsyncIterator, Callable
from typing import Any

import agents
import pytest
from agents import (
    Agent,
    GuardrailFunctionOutput,
    RunConfig,
    Runner,
    ToolGuardrailFunctionOutput,
    function_tool,
)
from agents.extensions.handoff_filters import remove_all_tools
from agents.tool_context import ToolContext
from openai import AsyncOpenAI
from parity import FOLLOW_UP, QUESTION, SECRET, Answer, Call, Program, Reasoning, Script, World, compare
from pydantic import BaseModel

from runnel.adapters import openai_agents
from runnel.turns import Turn

PROGRAMS: list[Callable[[World], Program]] = []
ALLOW = ToolGuardrailFunctionOutput.allow()
# By default it gives up connecting after 5 s, which a busy event loop can take.
CLIENT = AsyncOpenAI(api_key="none", base_url="http://127.0.0.1:1", max_retries=0, timeout=None)


def model_of(world: World, name: str = "m") -> agents.Model:
    return agents.OpenAIChatCompletionsModel(name, CLIENT.with_options(base_url=world.url))


def main(world: World, **options: Any) -> Agent[Any]:
    return Agent("main", instructions="main", **{"model": model_of(world)} | options)


def program(
    agent: Agent[Any],
    script: Script,
    *,
    context: Callable[[], Any] = dict,
    reply: bool = True,
    config: RunConfig | None = None,
) -> Program:
    contexts: list[Any] = []

    async def answer(question: str, session: agents.Session) -> Answer:
        start: Any = question
        state = given = context()
        try:
            while True:
                result = Runner.run_streamed(agent, start, given, session=session, run_config=config)
                async for _ in result.stream_events():
                    pass
                if not result.interruptions:
                    output = result.final_output
                    return Answer(output if isinstance(output, str) else output.model_dump_json(), state)
                start, given = result.to_state(), None
                for asked in result.interruptions:
                    start.approve(asked) if reply else start.reject(asked)
        except agents.AgentsException:
            return Answer(None)

    async def alone() -> list[Answer]:
        session = agents.SQLiteSession("c")
        try:
            return [await answer(it, session) for it in (QUESTION, FOLLOW_UP)]
        finally:
            session.close()

    def handler(turn: Turn) -> AsyncIterator[Any]:
        contexts.append(context())
        return openai_agents.run(agent, turn, name="main", context=contexts[-1], run_config=config)

    return Program(script, alone, handler, lambda: contexts[-1], reply)


def tool(world: World, name: str, result: Callable[[Any], Any] = lambda _: "Done.", **options: Any) -> Any:
    """`result` is given the context."""

    async def run(ctx: ToolContext[Any]) -> Any:
        await world.effect(name, ctx.tool_call_id)
        return result(ctx.context)

    return function_tool(run, name_override=name, **options)


def then_refund(world: World, first: Any, **options: Any) -> tuple[Agent[Any], Script]:
    """The approval that follows the first tool has that replayed."""
    refund = tool(world, "refund", lambda context: f"Refunded to {context}.", needs_approval=True)
    script: Script = {"main": [["Let me see.", Call(first.name)], [Call("refund")], ["It is done."]]}
    return main(world, tools=[first, refund], **options), script


class Customer(BaseModel):
    card: str


@dataclasses.dataclass
class Account:
    name: str
    card: str = dataclasses.field(repr=False)


@dataclasses.dataclass
class Cart:
    card: str = "the card on file"
    items: list[Customer] = dataclasses.field(default_factory=list)
    notes: dict[str, int] = dataclasses.field(default_factory=lambda: {"old": 1})


@PROGRAMS.append
def calls_side_by_side(world: World) -> Program:
    tools = [tool(world, "look", lambda _: {"n": (1, None)}), tool(world, "refund", needs_approval=True)]
    return program(main(world, tools=tools), {"main": [[Call("look"), Call("refund")], ["It is done."]]})


@PROGRAMS.append
def a_rejected_call(world: World) -> Program:
    return program(*then_refund(world, tool(world, "look")), reply=False)


@PROGRAMS.append
def a_guardrail_of_a_typed_result(world: World) -> Program:
    @agents.tool_output_guardrail
    def withhold(data: Any) -> ToolGuardrailFunctionOutput:
        return ALLOW.reject_content("Withheld.") if isinstance(data.output, Customer) else ALLOW

    look = tool(world, "look", lambda _: Customer(card=SECRET), tool_output_guardrails=[withhold])
    return program(*then_refund(world, look))


@PROGRAMS.append
def a_guardrail_that_redacts_in_place(world: World) -> Program:
    @agents.tool_output_guardrail
    def redact(data: Any) -> ToolGuardrailFunctionOutput:
        data.output.card = "****"
        return ALLOW

    look = tool(world, "look", lambda _: Customer(card=SECRET), tool_output_guardrails=[redact])
    return program(*then_refund(world, look))


@PROGRAMS.append
def a_hidden_field_and_a_behavior_that_reads_it(world: World) -> Program:
    def behavior(_: Any, results: Any) -> agents.ToolsToFinalOutputResult:
        assert all(it.output.card == SECRET for it in results if it.tool.name == "look")
        return agents.ToolsToFinalOutputResult(False)

    look = tool(world, "look", lambda _: Account("Ada", SECRET))
    return program(*then_refund(world, look, tool_use_behavior=behavior))


@PROGRAMS.append
def guardrails_that_see_the_effects(world: World) -> Program:
    @agents.tool_input_guardrail
    def once(_: Any) -> ToolGuardrailFunctionOutput:
        return ALLOW.reject_content("Refused.") if world.effects else ALLOW

    @agents.input_guardrail
    def is_new(_context: Any, _agent: Any, input: Any) -> GuardrailFunctionOutput:
        return GuardrailFunctionOutput(None, bool(world.effects) and FOLLOW_UP not in str(input))

    credit = tool(world, "credit", tool_input_guardrails=[once])
    return program(*then_refund(world, credit, input_guardrails=[is_new]))


@PROGRAMS.append
def a_context_that_a_tool_changes(world: World) -> Program:
    def choose(cart: Cart) -> str:
        cart.card = "the new card"
        cart.items.append(Customer(card="gift"))
        cart.notes["new"] = cart.notes.pop("old")
        return "Noted."

    return program(*then_refund(world, tool(world, "choose", choose)), context=Cart)


@PROGRAMS.append
def calls_that_change_the_context_side_by_side(world: World) -> Program:
    agent, script = then_refund(
        world, tool(world, "pick", lambda cart: setattr(cart, "card", "the new card"))
    )
    agent.tools.append(tool(world, "add", lambda cart: cart.items.append(Customer(card="gift"))))
    script["main"][0].append(Call("add"))
    return program(agent, script, context=Cart)


@PROGRAMS.append
def a_tool_that_raises(world: World) -> Program:
    return program(*then_refund(world, tool(world, "look", lambda context: context["order"])))


@PROGRAMS.append
def an_image_as_a_result(world: World) -> Program:
    content = [
        agents.ToolOutputText(text="A scan."),
        agents.ToolOutputImage(image_url="data:image/png;base64,AAAA"),
    ]
    return program(*then_refund(world, tool(world, "scan", lambda _: content)))


@agents.output_guardrail
def no_cards(_context: Any, _agent: Any, output: Any) -> GuardrailFunctionOutput:
    return GuardrailFunctionOutput(None, SECRET in str(output))


@PROGRAMS.append
def a_blocked_answer(world: World) -> Program:
    agent = main(world, tools=[tool(world, "look")], output_guardrails=[no_cards])
    return program(agent, {"main": [["Let me see.", Call("look")], [f"It is {SECRET}."]]})


@PROGRAMS.append
def an_answer_that_the_configuration_s_guardrail_passes(world: World) -> Program:
    return program(*then_refund(world, tool(world, "look")), config=RunConfig(output_guardrails=[no_cards]))


@PROGRAMS.append
def a_blocked_answer_of_a_tool(world: World) -> Program:
    tools = [tool(world, "look", lambda _: SECRET)]
    agent = main(world, tools=tools, output_guardrails=[no_cards], tool_use_behavior="stop_on_first_tool")
    return program(agent, {"main": [[Call("look")]]})


@PROGRAMS.append
def an_answer_of_a_tool(world: World) -> Program:
    agent, script = then_refund(
        world, tool(world, "look"), tool_use_behavior={"stop_at_tool_names": ["refund"]}
    )
    return program(agent, script)


@PROGRAMS.append
def a_guardrail_that_asks_a_model(world: World) -> Program:
    @agents.output_guardrail
    async def screen(_context: Any, _agent: Any, output: Any) -> GuardrailFunctionOutput:
        screener: Agent[Any] = Agent("screener", instructions="screener", model=model_of(world))
        return GuardrailFunctionOutput(None, (await Runner.run(screener, output)).final_output != "Fine.")

    return program(main(world, output_guardrails=[screen]), {"main": [["Hello."]], "screener": [["Fine."]]})


@PROGRAMS.append
def an_agent_as_a_tool(world: World) -> Program:
    def note(context: dict[str, str]) -> str:
        return context.setdefault("credit", "Given.")

    tools = [tool(world, "credit", note)]
    billing: Agent[Any] = Agent("billing", instructions="billing", model=model_of(world), tools=tools)
    agent, script = then_refund(world, billing.as_tool("ask", "Asks."))
    script["main"][0] = [Call("ask", {"input": "Credit it."})]
    return program(agent, script | {"billing": [[Call("credit")], ["Credited."]]})


@PROGRAMS.append
def a_streamed_run_inside_a_tool(world: World) -> Program:
    @function_tool
    async def ask() -> str:
        tools = [tool(world, "credit")]
        billing: Agent[Any] = Agent("billing", instructions="billing", model=model_of(world), tools=tools)
        async for _ in (result := Runner.run_streamed(billing, "Credit it.")).stream_events():
            pass
        return str(result.final_output)

    agent, script = then_refund(world, ask)
    return program(agent, script | {"billing": [[Call("credit")], ["Credited."]]})


@PROGRAMS.append
def a_hook_that_asks_a_model(world: World) -> Program:
    class Hooks(agents.AgentHooks[Any]):
        async def on_end(self, context: Any, agent: Any, output: Any) -> None:
            await Runner.run(Agent("titler", instructions="titler", model=model_of(world)), output)

    return program(main(world, hooks=Hooks()), {"main": [["Hello."]], "titler": [["A greeting."]]})


@PROGRAMS.append
def an_inner_run_that_its_tool_approves(world: World) -> Program:
    @function_tool
    async def ask() -> str:
        tools = [tool(world, "credit", needs_approval=True)]
        billing: Agent[Any] = Agent("billing", instructions="billing", model=model_of(world), tools=tools)
        state = (result := await Runner.run(billing, "Credit it.")).to_state()
        state.approve(result.interruptions[0])
        return str((await Runner.run(billing, state)).final_output)

    script: Script = {"main": [[Call("ask")], ["It is done."]], "billing": [[Call("credit")], ["Credited."]]}
    return program(main(world, tools=[ask]), script)


@PROGRAMS.append
def a_handoff_to_a_subclass(world: World) -> Program:
    class Shop(Agent[Any]):
        def __init__(self) -> None:
            refund = tool(world, "refund", needs_approval=True)
            super().__init__(
                "shop", instructions=lambda _, it: it.role, model=model_of(world), tools=[refund]
            )
            self.role = "shop"

    script: Script = {"main": [[Call("transfer_to_shop")]], "shop": [[], [Call("refund")], ["It is done."]]}
    return program(main(world, handoffs=[Shop()]), script)


@PROGRAMS.append
def a_structured_output_after_a_handoff_with_a_filter(world: World) -> Program:
    tools = [tool(world, "refund", needs_approval=True)]
    options: Any = {"model": model_of(world), "tools": tools, "output_guardrails": [no_cards]}
    shop: Agent[Any] = Agent("shop", instructions="shop", output_type=Customer, **options)
    handoff = agents.handoff(shop, input_filter=remove_all_tools)
    script: Script = {"main": [[Call("transfer_to_shop")]], "shop": [[Call("refund")], ['{"card":"x"}']]}
    return program(main(world, handoffs=[handoff]), script)


@PROGRAMS.append
def an_output_that_its_guardrail_redacts_in_place(world: World) -> Program:
    @agents.output_guardrail
    def redact(_context: Any, _agent: Any, output: Any) -> GuardrailFunctionOutput:
        output.card = "****"
        return GuardrailFunctionOutput(None, False)

    options: Any = {"model": model_of(world), "output_type": Customer, "output_guardrails": [redact]}
    shop: Agent[Any] = Agent("shop", instructions="shop", **options)
    script: Script = {"main": [[Call("transfer_to_shop")]], "shop": [[], [f'{{"card":"{SECRET}"}}']]}
    return dataclasses.replace(program(main(world, handoffs=[shop]), script), has_own_history=False)


@PROGRAMS.append
def a_model_that_needs_its_reasoning(world: World) -> Program:
    agent, script = then_refund(world, tool(world, "look"), model=model_of(world, "deepseek-reasoner"))
    script["main"][0].insert(0, Reasoning("I must look."))
    return program(agent, script)


@PROGRAMS.append
def agents_as_tools_that_count_in_the_run_s_usage(world: World) -> Program:
    def delegate(name: str, *tools: Any) -> Any:
        return Agent(name, instructions=name, model=model_of(world), tools=[*tools]).as_tool(name, "Asks.")

    @function_tool(needs_approval=True)
    def spent(ctx: ToolContext[Any]) -> str:
        return f"{ctx.usage.requests} {ctx.usage.input_tokens}"

    script: Script = {
        "main": [[Call("billing", {"input": "?"})], [Call("spent")], ["It is done."]],
        "billing": [[Call("bank", {"input": "?"})], [Call("credit")], ["Credited."]],
        "bank": [["Sound."]],
    }
    return program(
        main(world, tools=[delegate("billing", delegate("bank"), tool(world, "credit")), spent]), script
    )


def result_beside_an_approval(world: World, result: str) -> Program:
    @agents.output_guardrail
    def screen(_: Any, __: Any, output: str) -> agents.GuardrailFunctionOutput:
        return agents.GuardrailFunctionOutput(None, SECRET in output)

    tools = [tool(world, "look", lambda _: result), tool(world, "mail", needs_approval=True)]
    stops = agents.StopAtTools(stop_at_tool_names=["look"])
    agent = main(world, tools=tools, tool_use_behavior=stops, output_guardrails=[screen])
    return program(agent, {"main": [[Call("look"), Call("mail")]]})


@PROGRAMS.append
def a_blocked_result_beside_an_approval(world: World) -> Program:
    return result_beside_an_approval(world, f"It is {SECRET}.")


@PROGRAMS.append
def a_passed_result_beside_an_approval(world: World) -> Program:
    return result_beside_an_approval(world, "It ships.")


@pytest.mark.parametrize("make", PROGRAMS, ids=lambda it: it.__name__)
async def test_a_program_does_the_same(make: Callable[[World], Program], new_turns: Any) -> None:
    await compare(make, new_turns)
