"""A seeded model of `langgraph.run`, crossed with edits, stops, waits, takeovers, trims and deletes."""

from __future__ import annotations

import asyncio
import contextlib
import operator
import os
import random
from dataclasses import dataclass, field
from datetime import timedelta
from typing import Annotated, Any

import pytest
from conftest import answering, latest, until
from langgraph.graph import MessagesState
from test_langgraph_run import SECRET, Shop, chain, handler_of

from runnel.turns import Turns


class State(MessagesState):
    log: Annotated[list[tuple[str]], operator.add]


@dataclass
class Expected:
    parent: str | None
    # What the turn adds to later prompts, and the `log` that it leaves.
    messages: list[str] = field(default_factory=list)
    log: list[tuple[str]] = field(default_factory=list)


class World:
    def __init__(self, turns: Turns, seed: int) -> None:
        self.turns, self.random = turns, random.Random(seed)
        self.shop = Shop(checkpointer=[None, True][seed % 2])
        self.shop.model.hook = self.pause
        self.handler = handler_of(chain(State, self.note, self.shop.graph))
        self.server = contextlib.AsyncExitStack()
        self.stored: dict[str, Expected] = {}
        self.logs: list[list[tuple[str]]] = []
        self.runs: list[Any] = []
        self.pauses = self.is_paused = False

    def note(self, state: State) -> Any:
        self.logs.append(state["log"])
        return {"log": [(state["messages"][-1].text,)]}

    async def pause(self, messages: Any) -> None:
        if self.pauses and messages[-1].type == "tool":
            self.is_paused = True
            await asyncio.Event().wait()

    async def take_over(self) -> None:
        await self.server.aclose()
        self.pauses = self.is_paused = False
        await self.server.enter_async_context(answering(self.turns, self.handler))

    async def trim(self) -> None:
        await self.turns.trim("c", timedelta(0))
        left = {it["id"] for it in await self.turns.read("c")}
        self.stored = {id: it for id, it in self.stored.items() if id in left}

    def before(self, id: str | None) -> list[str]:
        return self.before(it.parent) + it.messages if (it := self.stored.get(id or "")) else []

    async def turn(self, number: int) -> None:
        turns, choose = self.turns, self.random.choice
        parent = choose([*self.stored]) if self.stored and choose([0, 0, 1]) else None
        options = {"parent": parent} if parent else {}
        parent = parent or next(reversed(self.stored), None)
        log = self.stored[parent].log if parent else []
        asks, stop, self.pauses = choose([0, 1]), choose([None, None, "waiting", "paused"]), True
        look, refund = f"look:{number}", f"refund:{number}"
        text = f"do {look} {refund}" if asks else f"do {look}"
        id = await turns.send("c", text, **options)
        own = self.stored[id] = Expected(parent, [text, "Wait", SECRET], log)
        self.runs.append(look)
        if asks:
            waiting = await latest(turns, id=id, status="waiting")
            assert self.shop.model.prompts[-1] == [*self.before(parent), text]
            if stop == "waiting":
                return await self.stop()
            for event in self.random.sample([self.trim, self.take_over], choose([0, 1, 2])):
                await event()
            self.pauses = True
            await turns.reply("c", id, number, name=waiting["wait"]["name"])
            self.runs.append((refund, number))
            own.messages.append("refunded")
        await until(lambda: self.is_paused)
        assert self.shop.model.prompts[-1] == self.before(id)
        assert self.logs[-1] == log
        if stop:
            await latest(turns, id=id, text="Wait\n\nre ")
            own.messages.append("re ")
            return await self.stop()
        await self.take_over()
        await latest(turns, id=id, status="completed", text="Wait\n\nre tools")
        assert self.shop.model.prompts[-1] == self.before(id)
        own.messages.append("re tools")
        own.log = [*log, (text,)]

    async def stop(self) -> None:
        await self.turns.stop("c")
        await latest(self.turns, status="stopped")
        self.is_paused = False


@pytest.mark.parametrize("seed", range(int(os.environ.get("GRAPH_SEEDS", "6"))))
async def test_the_graph_sees_its_branch_and_repeats_nothing(turns: Turns, seed: int) -> None:
    world = World(turns, seed)
    async with world.server:
        await world.take_over()
        for number in range(14):
            await world.turn(number)
            assert (world.shop.runs, len(world.logs)) == (world.runs, number + 1)
            assert SECRET not in str(await turns.read("c"))
            if (chance := world.random.random()) < 0.1:
                await world.trim()
            elif chance < 0.2:
                await turns.delete("c")
                world.stored.clear()
