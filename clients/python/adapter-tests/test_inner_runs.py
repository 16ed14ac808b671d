"""A run that a tool begins is told from the tool's others, is billed, and may be of any size."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any

import agents
import pydantic_ai
import pytest
import test_parity_openai_agents as openai
import test_parity_pydantic_ai as pydantic
from conftest import answering, latest
from model_server import StandIn, call
from openai import AsyncOpenAI
from parity import QUESTION, Call, Program, Script, World, worlds
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider

from runnel.adapters import openai_agents
from runnel.turns import Handler, Postpone, Turn


async def attempts(handler: Handler) -> str:
    """The text of the second attempt. The first is postponed."""
    first = Turn("c", "1", QUESTION, {}, [], 1, "")
    with pytest.raises(Postpone):
        [it async for it in handler(first)]
    second = Turn("c", "1", QUESTION, {}, [], 2, "", steps=first.steps)
    return "".join([it if isinstance(it, str) else it.get("text", "") async for it in handler(second)])


@pytest.mark.parametrize("differs_in", ["instructions", "context"])
@pytest.mark.parametrize("framework", ["openai", "pydantic"])
async def test_a_run_does_not_get_the_stored_answer_of_another(framework: str, differs_in: str) -> None:
    async def summary(name: str) -> Any:
        is_fixed, context = differs_in == "instructions", {"name": name}
        if framework == "openai":
            instructions: Any = name if is_fixed else lambda ctx, _: ctx.context["name"]
            agent: Any = agents.Agent("clerk", instructions=instructions, model=openai.model_of(world))
            return (await agents.Runner.run(agent, "Sum up.", context=is_fixed or context)).final_output
        instructions = name if is_fixed else lambda ctx: ctx.deps["name"]
        agent = pydantic.agent_of(world, instructions)
        return (await agent.run("Sum up.", deps=is_fixed or context)).output

    async def ask() -> str:
        results.append({name: await summary(name) for name in orders.pop(0)})
        if orders:
            raise Postpone(0)
        return "Done."

    results: list[dict[str, str]] = []
    orders = [["ada", "bob"], ["bob", "ada"]]
    async with worlds() as new_world:
        world = new_world()
        world.script = {
            "main": [[Call("ask")], ["Done."]],
            "ada": [["Ada owes 1."]],
            "bob": [["Bob owes 2."]],
        }
        if framework == "openai":
            program = openai.program(openai.main(world, tools=[agents.function_tool(ask)]), world.script)
        else:
            program = pydantic.program(pydantic.agent_of(world, tools=[ask]), world.script)
        assert await attempts(program.handler) == "Done."
    assert results == 2 * [{"ada": "Ada owes 1.", "bob": "Bob owes 2."}] and len(world.prompts) == 4


async def test_an_inner_result_or_response_may_be_larger_than_a_step(model: StandIn, turns: Any) -> None:
    @agents.function_tool
    async def ask() -> str:
        scan = agents.function_tool(lambda: large, name_override="scan")
        result = await agents.Runner.run(agents.Agent("clerk", tools=[scan], model=inner), "Scan.")
        outputs.append(result.final_output)
        if len(outputs) == 1:
            raise Postpone(0)
        return "Scanned."

    large, outputs = "x" * (1100 << 10), list[str]()
    model.script = [[call("1", "ask")], ["Done."]]
    async with worlds() as new_world:
        (world := new_world()).script = {"": [[Call("scan")], [large]]}
        inner = openai.model_of(world)
        async with answering(
            turns, partial(openai_agents.run, agents.Agent("shop", tools=[ask]), name="shop")
        ):
            await turns.send("c", QUESTION)
            await latest(turns, status="completed", text="Done.")
    assert outputs == [large, large] and [it[-1]["content"] == large for it in world.prompts] == [
        False,
        True,
        True,
    ]


async def test_a_pydantic_run_in_a_tool_s_thread_is_billed(new_turns: Callable[[], Any]) -> None:
    def make(world: World) -> Program:
        async def run() -> str:
            async with AsyncOpenAI(api_key="none", base_url=world.url, max_retries=0, timeout=None) as client:
                model = OpenAIChatModel("m", provider=OpenAIProvider(openai_client=client))
                return (await pydantic_ai.Agent(model, instructions="billing").run("Go.")).output

        def ask() -> str:
            return asyncio.run(run())

        script: Script = {"main": [[Call("ask")], ["Done."]], "billing": [["Credited."]]}
        return pydantic.program(pydantic.agent_of(world, tools=[ask]), script)

    async with worlds() as new_world:
        program, turns = make(world := new_world()), await new_turns()
        world.script = program.script
        async with answering(turns, program.handler):
            await turns.send("c", QUESTION)
            await latest(turns, status="completed", usage={"input_tokens": 30, "output_tokens": 3})
