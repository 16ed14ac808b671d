"""Contexts that do not yet come back after an approval as their framework alone has them."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Callable
from typing import Any

import agents
import pydantic_ai
import pytest
import test_parity_pydantic_ai as pydantic
from parity import Call, Program, World, compare
from test_changes import changes_of, stored
from test_parity_openai_agents import Customer, program, then_refund, tool

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def with_context(context: Callable[[], Any], change: Callable[[Any], object]) -> Callable[[World], Program]:
    return lambda world: program(*then_refund(world, tool(world, "change", change)), context=context)


def test_a_change_to_what_each_attempt_makes_afresh_comes_back() -> None:
    first, second = {"id": "the first attempt's"}, {"id": "the second attempt's"}
    changes_of(second).restore([stored(changes_of(first), lambda: first.update(id="the tool's"))])
    assert second == first


class Basket:
    def __init__(self, lock: object = None) -> None:
        self.card, self.lock = "the card on file", lock

    def __repr__(self) -> str:
        return self.card

    def __eq__(self, other: object) -> bool:
        return repr(self) == repr(other)


async def test_a_context_may_open_a_resource_at_its_first_use(new_turns: Any) -> None:
    await compare(with_context(Basket, lambda it: setattr(it, "lock", threading.Lock())), new_turns)


async def test_a_change_beside_a_resource_comes_back(new_turns: Any) -> None:
    def context() -> Any:
        return {"basket": Basket(threading.Lock())}

    await compare(with_context(context, lambda it: setattr(it["basket"], "card", "the new card")), new_turns)


async def test_an_object_that_a_context_has_twice_stays_one(new_turns: Any) -> None:
    def make(world: World) -> Program:
        agent, script = then_refund(world, tool(world, "pick", lambda it: it.update(chosen=it["all"][0])))
        edit = tool(world, "edit", lambda it: setattr(it["chosen"], "card", "new"), needs_approval=True)
        agent.tools.append(edit)
        script["main"].insert(1, [Call("edit")])
        return program(agent, script, context=lambda: {"all": [Customer(card="old")]})

    await compare(make, new_turns)


async def test_a_hook_s_change_beside_a_running_tool_is_made_once(new_turns: Any) -> None:
    def make(world: World) -> Program:
        class Hooks(agents.AgentHooks[Any]):
            async def on_tool_end(self, context: Any, agent: Any, tool: Any, result: Any) -> None:
                await has_begun.wait()
                context.context["calls"] = context.context.get("calls", 0) + 1
                has_counted.set()

        @agents.function_tool
        async def slow() -> None:
            has_begun.set()
            await has_counted.wait()

        has_begun, has_counted = asyncio.Event(), asyncio.Event()
        agent, script = then_refund(world, tool(world, "look"), hooks=Hooks())
        agent.tools.append(slow)
        script["main"][0].append(Call("slow"))
        return program(agent, script)

    await compare(make, new_turns)


async def test_a_pydantic_tool_s_change_before_it_asks_comes_back(new_turns: Any) -> None:
    async def pay(ctx: pydantic_ai.RunContext[Any]) -> str:
        if not ctx.tool_call_approved:
            ctx.deps["quote"] = 5
            raise pydantic_ai.ApprovalRequired
        return f"Paid {ctx.deps}."

    def make(world: World) -> Program:
        return pydantic.program(pydantic.agent_of(world, tools=[pay]), {"main": [[Call("pay")], ["Done."]]})

    await compare(make, new_turns)
