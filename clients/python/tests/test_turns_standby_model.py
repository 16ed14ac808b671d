"""Removals and a standby under a seeded mix of faults, judged all the while.

Removers lack rights, are at their quota, or die at any of their writes. Two followers share the group. Their
imports freeze, fail, come twice, or leave an append on its way that arrives long after. Nobody stops a turn.
STANDBY_SEEDS=0-40 runs other seeds.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import os
import random
from collections.abc import AsyncIterator
from typing import Any

import pytest
from cluster import PATIENCE, until
from test_turns_export import shown
from test_turns_feed import Store, is_consumed
from test_turns_feed_model import Node, command, node  # noqa: F401
from test_turns_removal import ALL, BOTH, opened
from turns_kit import Gate, Spawn, background

import runnel
from runnel.turns import Busy, FeedEvent, Turn, Turns

FIRST_SEED, _, END_SEED = os.environ.get("STANDBY_SEEDS", "0-3").partition("-")
STEPS = 250
NAMES = ["ada/1", "ada/2", "bob/1", "loose"]
REMOVERS = {
    "allowed": f"a --admin {ALL}",
    "dying": f"b --admin {ALL}",
    "at its quota": f"c --admin {ALL} --quota-stored-bytes 1MiB",
    "without admin": f"d --send --consume {ALL}",
    "without the feed": f"e --admin {BOTH}",
}


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "word"
    await asyncio.sleep(turn.content)


class World:
    def __init__(self, seed: int, client: runnel.Client, turns: Turns, standby: Turns, spawn: Spawn) -> None:
        self.random, self.client, self.turns, self.standby = random.Random(seed), client, turns, standby
        self.spawn, self.events, self.has_faults = spawn, Store(), True
        self.tokens = {kind: command("token", "create", *flags.split()) for kind, flags in REMOVERS.items()}
        self.operator = command("token", "create", "importer", "--admin", "--topic", "*")
        self.sent: dict[str, list[str]] = {name: [] for name in NAMES}
        # The turns that the standby has had and lost, and the names that an allowed deleter has tried.
        self.left_standby: set[str] = set()
        self.may_be_deleted: set[str] = set()
        self.faults: list[str] = []
        self.late_work: list[asyncio.Task[None]] = []

    async def source_ids(self, name: str) -> set[str]:
        """A closed conversation is past its deletion's point of no return."""
        # After the read, one that was closed might have gone, and would then look open.
        if (await self.client.inspect(name, topic="turns")).form.closed:
            return set()
        return {it["id"] for it in await self.turns.read(name)}

    async def judge_events(self, events: list[FeedEvent]) -> None:
        event: Any
        for event in events:
            name = event["conversation"]
            if event["type"] == "ended":
                if event["status"] != "completed" and name not in self.may_be_deleted:
                    self.faults.append(f"a refused deletion has ended {event}")
                continue
            places = {it["id"]: it["cursor"].split("-")[1:] for it in await self.turns.read(name)}
            named = {
                id
                for id, (life, seq) in places.items()
                if int(life) == event["life"] and int(seq) <= event["seq"]
            }
            if named & await self.source_ids(name):
                self.faults.append(f"the removal {event} has not happened")
        await self.events(events)

    async def judge_standby(self, name: str) -> None:
        had: set[str] = set()
        while True:
            has = [it["id"] for it in await self.standby.read(name)]
            self.left_standby |= (lost := had - set(has))
            if lost and (kept := lost & await self.source_ids(name)):
                self.faults.append(f"the standby has lost {kept}, which the source has")
            if back := self.left_standby & set(has):
                self.faults.append(f"{back} are back on the standby")
            if has and has != self.sent[name][self.sent[name].index(has[0]) :][: len(has)]:
                self.faults.append(f"the standby's {has} have a gap")
            had = set(has)
            await asyncio.sleep(0.01)

    async def import_late(self, lines: list[str], delay: float, held_write: bytes | None) -> None:
        async with runnel.Client(token=self.operator, timeout=PATIENCE) as client, background() as spawn:
            gate = Gate(client, "standby", spawn)
            if held_write:
                gate.before(held_write, lambda: asyncio.sleep(delay))
            else:
                await asyncio.sleep(delay)
            with contextlib.suppress(runnel.Refused, Busy):
                await gate.turns.import_(lines)

    async def mirror(self, lines: list[str]) -> None:
        draw = self.random.random() if self.has_faults else 1
        if draw < 0.3:
            held_write = self.random.choice([None, rb'"imported"', rb'"copied"|"trim"', rb"\x92\x01"])
            self.late_work.append(self.spawn(self.import_late(lines, self.random.random() * 2, held_write)))
        if draw < 0.08:
            await self.standby.import_(lines[: self.random.randrange(len(lines))])
            raise OSError("the link has failed")
        if 0.3 < draw < 0.4:
            await asyncio.sleep(self.random.random())
        await self.standby.import_(lines)

    async def remove(self, name: str, kind: str, is_trim: bool) -> None:
        async with runnel.Client(token=self.tokens[kind], timeout=PATIENCE) as client, background() as spawn:
            gate, writes = Gate(client, "turns", spawn), itertools.count(self.random.randrange(-12, 0))

            async def crash_in_time() -> None:
                if not next(writes):
                    client.abort()

            if kind == "dying":
                gate.before(b"", crash_in_time, times=100)
            if not is_trim and not kind.startswith("without"):
                self.may_be_deleted.add(name)
            try:
                await (gate.turns.trim(name, 0.1) if is_trim else gate.turns.delete(name))
            except Busy:
                pass
            except runnel.Error as error:
                if kind in ("allowed", "at its quota"):
                    self.faults.append(f"a remover that is {kind} got {error!r}")

    async def fill_quota(self) -> None:
        async with runnel.Client(token=self.tokens["at its quota"], timeout=2) as client:
            for size in (100_000, 5_000, 100):
                with contextlib.suppress(runnel.Refused):
                    while True:
                        await client.send("ballast", os.urandom(size), topic="turns.output")

    async def step(self, number: int) -> None:
        name, draw = self.random.choice(NAMES), self.random.random()
        if draw < 0.75:
            self.sent[name].append(id := f"t{number}")
            await self.turns.send(name, self.random.random() / 20, id=id)
        else:
            # One conversation meets only deleters that are refused.
            kinds = [it for it in REMOVERS if name != "loose" or draw < 0.87 or it.startswith("without")]
            self.late_work.append(self.spawn(self.remove(name, self.random.choice(kinds), draw < 0.87)))
        await asyncio.sleep(self.random.random() / 25)
        assert not self.faults

    async def is_settled(self) -> bool:
        assert not self.faults
        unread = [it async for it in self.client.channels(topic="turns", unread=True)]
        is_read = not unread and all(
            [await is_consumed(self.client, "turns", it) for it in ("billing", "standby")]
        )
        return is_read and all(it.done() for it in self.late_work)


@pytest.mark.parametrize("seed", range(int(FIRST_SEED), int(END_SEED)))
async def test_no_removal_is_half_done_and_no_follower_undoes_the_standby(
    seed: int,
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with contextlib.AsyncExitStack() as stack:
        client, turns = await stack.enter_async_context(opened("ops --admin --topic *"))
        for group in ("billing", "standby"):
            await turns.subscribe(group)
        users = [await stack.enter_async_context(opened(f"u{it} --send --consume {ALL}")) for it in range(3)]
        spawn = await stack.enter_async_context(background())
        world = World(seed, client, turns, await Turns.open(client, "standby"), spawn)
        await world.fill_quota()
        spawn(users[0][1].serve(answer))
        spawn(turns.consume("billing", world.judge_events, linger=0.02))
        for _, follower in users[1:]:
            spawn(follower.follow("standby", world.mirror, linger=0.02))
        for name in NAMES:
            spawn(world.judge_standby(name))
        for number in range(STEPS):
            await world.step(number)
        world.has_faults = False
        await until(world.is_settled)
        for name in NAMES:
            assert await shown(world.standby, name) == await shown(turns, name)
        ended = [it["id"] for it in world.events.of_type("ended")]
        assert sorted(ended) == sorted(itertools.chain(*world.sent.values())) and not world.faults
