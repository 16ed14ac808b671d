"""After an approval, a stop or a kill, an agent's context is what its framework alone makes of it."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import threading
from collections.abc import AsyncIterator, Callable
from typing import Any

import agents
import httpx
import pydantic_ai
import pytest
import test_parity_openai_agents as openai
import test_parity_pydantic_ai as pydantic
from conftest import answering, latest
from parity import Call, Program, World, compare, worlds
from test_parity_openai_agents import Customer, program, then_refund, tool

from runnel.adapters import openai_agents
from runnel.turns import Turn, Turns

Change = Callable[[Any], object]
Make = Callable[[World], Program]

both = pytest.mark.parametrize("framework", [openai, pydantic], ids=["openai", "pydantic"])


def changing(framework: Any, context: Callable[[], Any], first: Change, *later: Change) -> Make:
    """Each later change needs an approval, and so does a last tool, which tells the model the context."""
    context_option, approval = ("context", "needs") if framework is openai else ("deps", "requires")

    def make(world: World) -> Program:
        asks = {f"{approval}_approval": True}
        tools = [framework.tool(world, "first", first)]
        for number, change in enumerate([*later, lambda it: f"Refunded to {it}."]):
            tools.append(framework.tool(world, f"later_{number}", change, **asks))
        agent = (openai.main if framework is openai else pydantic.agent_of)(world, tools=tools)
        script = {"main": [*([Call(it.name)] for it in tools), ["It is done."]]}
        made: Program = framework.program(agent, script, **{context_option: context})
        return made

    return make


async def approve_all(turns: Turns, make: Make, meanwhile: Callable[[], object] = dict) -> Any:
    async with worlds() as new_world:
        made = make(world := new_world())
        world.script = made.script
        await turns.send("c", "?")
        async with answering(turns, made.handler), contextlib.aclosing(turns.watch("c")) as events:
            async for _ in events:
                if (turn := await latest(turns))["ended_at"]:
                    break
                if turn["status"] == "waiting" and turn["wait"]:
                    meanwhile()
                    await turns.reply("c", turn["id"], True, name=turn["wait"]["name"])
    return turn


def alike() -> dict[str, Any]:
    return {"id": "the handler's", "notes": ["none"]}


def overwrite(context: dict[str, Any]) -> None:
    context["id"], context["notes"][0] = "the tool's", "first"


class Basket:
    def __init__(self, resource: object = None) -> None:
        self.card, self.resource = "the card on file", resource

    def __repr__(self) -> str:
        return self.card

    def __eq__(self, other: object) -> bool:
        return repr(self) == repr(other)


@both
async def test_what_turns_share_is_not_set_back_beside_a_turn_s_own_change(
    framework: Any, turns: Turns
) -> None:
    shared, pool, customer = {"ledger": ["old"], "stock": 100}, Basket(threading.Lock()), Customer(card="old")
    contexts: list[Any] = []

    def context() -> Any:
        contexts.append(alike() | {"shared": shared, "pool": pool, "all": [customer]})
        return contexts[-1]

    def change(it: Any) -> None:
        overwrite(it)
        shared["ledger"].append("mine")
        shared["stock"], pool.card, customer.card = 99, "busy", "mine"

    def other_turns() -> None:
        shared.update(ledger=["another turn's"], stock=40)
        pool.card, customer.card = "the card on file", "another turn's"

    turn = await approve_all(turns, changing(framework, context, change), other_turns)
    assert (turn["status"], contexts[-1]["id"]) == ("completed", "the tool's")
    assert (shared, pool.card) == ({"ledger": ["another turn's"], "stock": 40}, "the card on file")
    assert contexts[-1]["all"][0] is customer
    assert customer.card == "another turn's"


@both
async def test_a_context_that_begins_alike_is_made_once_in_each_attempt(framework: Any, turns: Turns) -> None:
    contexts: list[Any] = []

    def context() -> Any:
        contexts.append({"notes": [], "client": client})
        return contexts[-1]

    def change(it: Any) -> None:
        it["notes"].append(1)
        it["client"].cookies.set("a library's", "own business")

    async with httpx.AsyncClient() as client:
        turn = await approve_all(turns, changing(framework, context, change))
    assert (turn["status"], turn["attempt"], len(contexts), contexts[-1]["notes"]) == ("completed", 2, 2, [1])


class LazyBasket(Basket):
    async def connection(self) -> object:
        if self.resource is None:
            self.resource, self.is_open = threading.Lock(), True
        return self.resource


@both
async def test_a_class_may_open_its_resource_at_the_first_use(framework: Any, new_turns: Any) -> None:
    def use(it: LazyBasket) -> None:
        it.card += f", open: {bool(it.resource) == hasattr(it, 'is_open')}"
        with contextlib.suppress(StopIteration):
            it.connection().send(None)

    await compare(changing(framework, LazyBasket, use, use), new_turns)


def open_resource(basket: Basket) -> None:
    basket.resource = threading.Lock()


@both
async def test_no_tool_runs_without_a_resource_that_an_earlier_one_has_opened(
    framework: Any, turns: Turns
) -> None:
    seen: list[Basket] = []
    turn = await approve_all(turns, changing(framework, Basket, open_resource, seen.append))
    assert (turn["status"], seen) == ("failed", [])


def edit_chosen(context: Any) -> None:
    context["chosen"].card += ", edited"


def add_to_both(context: Any) -> None:
    context["chosen"] = Customer(card="new")
    context["pair"] = (context["chosen"], [context["chosen"]])


@both
@pytest.mark.parametrize(
    "choose",
    [
        lambda it: it.update(chosen=it["all"][0]),
        lambda it: it.update(chosen=it["named"]["ada"]),
        lambda it: it["all"].append(it["chosen"]),
        lambda it: it.update(chosen=it["all"].pop()),
        add_to_both,
    ],
    ids=["from a list", "from a dict", "into a list", "moved", "new"],
)
async def test_an_object_that_a_context_has_twice_stays_one(
    framework: Any, choose: Change, turns: Turns
) -> None:
    def context() -> Any:
        listed, named, chosen = (Customer(card=it) for it in ("listed", "named", "chosen"))
        contexts.append({"all": [listed], "named": {"ada": named}, "chosen": chosen})
        return contexts[-1]

    contexts: list[Any] = []
    changes = choose, edit_chosen, lambda it: it["all"].insert(0, Customer(card="last")), edit_chosen
    alone = context()
    for change in changes:
        change(alone)
    assert (await approve_all(turns, changing(framework, context, *changes)))["status"] == "completed"
    assert contexts[-1] == alone


async def test_an_object_stays_one_through_stops_and_kills(new_turns: Any) -> None:
    def context() -> Any:
        return {"all": [Customer(card="old")]}

    await compare(
        changing(openai, context, lambda it: it.update(chosen=it["all"][0]), edit_chosen), new_turns
    )


@pytest.mark.parametrize("is_logged", [False, True], ids=["a count", "a list that tools add to"])
async def test_a_hook_s_change_beside_a_running_tool_is_made_once(is_logged: bool, new_turns: Any) -> None:
    def note(context: Any, name: str) -> None:
        if is_logged:
            context.setdefault("log", []).append(name)
        elif name.startswith("after"):
            context["calls"] = context.get("calls", 0) + 1

    def make(world: World) -> Program:
        class Hooks(agents.AgentHooks[Any]):
            async def on_tool_end(self, context: Any, agent: Any, tool: Any, result: Any) -> None:
                await has_begun.wait()
                note(context.context, f"after {tool.name}")
                has_counted.set()

        @agents.function_tool
        async def slow(context: agents.RunContextWrapper[Any]) -> None:
            has_begun.set()
            await has_counted.wait()
            note(context.context, "slow")

        has_begun, has_counted = asyncio.Event(), asyncio.Event()
        agent, script = then_refund(world, tool(world, "look", lambda it: note(it, "look")), hooks=Hooks())
        agent.tools.append(slow)
        script["main"][0].append(Call("slow"))
        return program(agent, script)

    await compare(make, new_turns)


async def test_a_pydantic_tool_s_change_before_it_asks_comes_back(new_turns: Any) -> None:
    async def pay(ctx: pydantic_ai.RunContext[Any]) -> str:
        if not ctx.tool_call_approved:
            ctx.deps["quote"] = ctx.deps.get("quote", 0) + 5
            raise pydantic_ai.ApprovalRequired(metadata={"quote": 5})
        return f"Paid {ctx.deps}."

    def make(world: World) -> Program:
        agent = pydantic.agent_of(world, tools=[pay, pydantic.tool(world, "look")])
        return pydantic.program(agent, {"main": [[Call("pay"), Call("look")], ["Done."]]})

    await compare(make, new_turns)


async def test_a_hook_s_change_beside_a_guardrail_is_made_once(new_turns: Any) -> None:
    def make(world: World) -> Program:
        class Hooks(agents.AgentHooks[Any]):
            async def on_llm_start(self, context: Any, *_: Any) -> None:
                await has_begun.wait()
                context.context["requests"] = context.context.get("requests", 0) + 1
                has_counted.set()

        @agents.input_guardrail
        async def screen(context: Any, *_: Any) -> agents.GuardrailFunctionOutput:
            has_begun.set()
            await has_counted.wait()
            context.context["screened"] = True
            return agents.GuardrailFunctionOutput(None, False)

        has_begun, has_counted = asyncio.Event(), asyncio.Event()
        return program(*then_refund(world, tool(world, "look"), hooks=Hooks(), input_guardrails=[screen]))

    async with worlds() as new_world:
        made = make(alone := new_world())
        alone.script = made.script
        expected = (await made.alone())[0].state
    programs: list[Program] = []
    await approve_all(await new_turns(), lambda world: programs.append(make(world)) or programs[0])
    assert programs[0].state() == expected == {"requests": 3, "screened": True}


async def test_an_inner_agent_s_change_comes_back(new_turns: Any) -> None:
    def make(world: World) -> Program:
        tools = [tool(world, "first", overwrite), tool(world, "second", repr)]
        inner = agents.Agent("inner", instructions="inner", model=openai.model_of(world), tools=tools)
        agent, script = then_refund(world, inner.as_tool("ask", "Asks."))
        script["main"][0] = [Call("ask", {"input": "?"})]
        script["inner"] = [[Call("first")], [Call("second")], ["Fine."]]
        return program(agent, script, context=alike)

    await compare(make, new_turns)


@pytest.mark.parametrize("how", ["in turn", "side by side", "in steps"])
async def test_each_of_two_runs_gets_its_own_context_back(how: str, turns: Turns) -> None:
    contexts: dict[str, Any] = {}

    def make(world: World) -> Program:
        agent, script = then_refund(world, tool(world, "first", overwrite))

        async def answer(turn: Turn, name: str) -> str:
            contexts[name] = alike()
            parts = openai_agents.run(agent, turn, name=name, context=contexts[name])
            return "".join([it async for it in parts if isinstance(it, str)])

        async def handler(turn: Turn) -> AsyncIterator[str]:
            yield "Hello. "
            if how == "side by side":
                yield "".join(await asyncio.gather(answer(turn, "a"), answer(turn, "b")))
            for name in "" if how == "side by side" else "ab":
                ask = functools.partial(answer, turn, name)
                yield await (turn.step(name, ask) if how == "in steps" else ask())

        return dataclasses.replace(program(agent, script), handler=handler)

    turn = await approve_all(turns, make)
    assert (turn["status"], turn["text"].count("Hello. "), turn["text"].count("It is done.")) == (
        "completed",
        1,
        2,
    )
    assert contexts == {name: {"id": "the tool's", "notes": ["first"]} for name in "ab"}


@both
async def test_an_object_that_a_tool_edits_and_then_replaces_is_replaced(
    framework: Any, turns: Turns
) -> None:
    def context() -> Any:
        contexts.append({"cart": {"pen": 1}})
        return contexts[-1]

    def check_out(it: Any) -> None:
        it["cart"]["paid"] = True
        it["order"], it["cart"] = it["cart"], {}

    contexts: list[Any] = []
    await approve_all(turns, changing(framework, context, check_out))
    assert contexts[-1] == {"cart": {}, "order": {"pen": 1, "paid": True}}
