"""A replay leaves alone what is not the turn's own: shared objects, newer records and clients' states."""

from __future__ import annotations

import asyncio
import dataclasses
import itertools
import json
import time
from collections.abc import AsyncIterator
from typing import Any

import agents
import httpx
import test_parity_openai_agents as openai
import test_parity_pydantic_ai as pydantic
from conftest import answering, latest
from parity import SECRET, Call, Program, World, worlds
from test_contexts import approve_all, both, changing
from test_parity_openai_agents import Customer

from runnel.turns import Turn, Turns


def site(request: httpx.Request) -> httpx.Response:
    if request.url.path == "/login":
        return httpx.Response(200, headers={"set-cookie": "session=1"})
    return httpx.Response(200 if "cookie" in request.headers else 401)


class Shop:
    """An application's own wrapper of a library's client."""

    def __init__(self) -> None:
        self.http = httpx.Client(transport=httpx.MockTransport(site), base_url="http://shop.test")
        self.is_logged_in, self.calls = False, 0
        self.latest: httpx.Response | None = None

    def post(self) -> int:
        if not self.is_logged_in:
            self.http.post("/login")
            self.is_logged_in = True
        return self.http.post("/orders").status_code

    def mail(self) -> str:
        self.calls, self.latest = self.calls + 1, self.http.post("/mail")
        return "Sent."


@both
async def test_a_tool_changes_the_shared_objects_of_a_list_that_has_grown(
    framework: Any, turns: Turns
) -> None:
    store = [Customer(card="old")]
    make = changing(
        framework,
        lambda: {"customers": list(store)},
        lambda it: setattr(it["customers"][0], "card", "checked"),
        lambda it: setattr(it["customers"][0], "card", "new"),
    )
    turn = await approve_all(turns, make, lambda: store.append(Customer(card="another turn's")))
    assert (turn["status"], store[0].card) == ("completed", "new")


async def test_a_stored_tool_that_has_used_a_shared_client_is_not_run_again(turns: Turns) -> None:
    shop = Shop()
    async with worlds() as new_world:
        world = new_world()
        world.script = {"main": [[Call("mail")], [Call("look")], ["It is done."]]}
        tools = [pydantic.tool(world, "mail", lambda it: it["shop"].mail()), pydantic.tool(world, "look")]
        made = pydantic.program(pydantic.agent_of(world, tools=tools), {}, deps=lambda: {"shop": shop})
        # The server ends inside the second tool.
        world.cut_at = 3
        await turns.send("c", "?")
        async with answering(turns, made.handler):
            await world.is_cut.wait()
        world.goes_on.set()
        async with answering(turns, made.handler):
            await latest(turns, status="completed")
    assert shop.calls == 1


@both
async def test_a_new_client_is_not_taken_for_logged_in(framework: Any, turns: Turns) -> None:
    statuses: list[int] = []

    def post(context: Any) -> None:
        statuses.append(context["shop"].post())

    turn = await approve_all(turns, changing(framework, lambda: {"shop": Shop()}, post, post))
    assert (turn["status"], statuses) == ("completed", [200, 200])


@both
async def test_a_client_that_keeps_its_latest_response_fails_no_turn(framework: Any, turns: Turns) -> None:
    make = changing(framework, lambda: {"shop": Shop()}, lambda it: it["shop"].mail())
    assert (await approve_all(turns, make))["status"] == "completed"


@both
async def test_an_object_from_a_pool_is_not_set_back(framework: Any, turns: Turns) -> None:
    keys = [{"used": it} for it in (0, 50, 60, 70, 80)]
    pool = itertools.cycle(keys)
    make = changing(framework, lambda: {"key": next(pool)}, lambda it: it["key"].update(used=1))
    turn = await approve_all(turns, make)
    assert (turn["status"], [it["used"] for it in keys]) == ("completed", [1, 50, 60, 70, 80])


@both
async def test_a_record_that_each_attempt_loads_is_not_set_back(framework: Any, turns: Turns) -> None:
    database = {"balance": 100}

    def pay(record: dict[str, int]) -> None:
        record["balance"] -= 10
        database.update(record)

    make = changing(framework, lambda: dict(database), pay, pay)
    deposits = iter([500])
    turn = await approve_all(
        turns, make, lambda: database.update(balance=database["balance"] + next(deposits, 0))
    )
    assert (turn["status"], database) == ("completed", {"balance": 580})


async def test_no_step_has_the_token_that_a_shared_client_has_fetched(turns: Turns) -> None:
    shop, given = Shop(), list[Turn]()

    def make(world: World) -> Program:
        def handler(turn: Turn) -> AsyncIterator[Any]:
            given.append(turn)
            return made.handler(turn)

        refresh = changing(openai, lambda: {"shop": shop}, lambda it: setattr(it["shop"], "_token", SECRET))
        return dataclasses.replace(made := refresh(world), handler=handler)

    await approve_all(turns, make)
    assert SECRET not in json.dumps(given[-1].steps)


async def test_a_hook_finds_what_it_has_noted_at_its_tool_s_start(turns: Turns) -> None:
    def make(world: World) -> Program:
        class Timing(agents.AgentHooks[Any]):
            async def on_tool_start(self, context: Any, agent: Any, tool: Any) -> None:
                context.context["began"][tool.name] = time.monotonic_ns()

            async def on_tool_end(self, context: Any, agent: Any, tool: Any, result: Any) -> None:
                await has_begun.wait()
                del context.context["began"][tool.name]
                context.context["active"] = time.monotonic_ns()
                has_ended.set()

        @agents.function_tool
        async def slow() -> None:
            has_begun.set()
            await has_ended.wait()

        has_begun, has_ended = asyncio.Event(), asyncio.Event()
        agent, script = openai.then_refund(world, openai.tool(world, "look"), hooks=Timing())
        agent.tools.append(slow)
        script["main"][0].append(Call("slow"))
        return openai.program(agent, script, context=lambda: {"began": {}, "active": time.monotonic_ns()})

    assert (await approve_all(turns, make))["status"] == "completed"
