"""Exports, imports and a standby, in the world of the feed's model. EXPORT_SEEDS=0-40 runs other seeds.

A follower mirrors the topic `turns` to `standby`. Meanwhile users export conversations and import them
again, and import turns from elsewhere, which the feed must never report.
"""

from __future__ import annotations

import asyncio
import contextlib
import json
import os
from collections.abc import AsyncIterator
from typing import Any

import pytest
from cluster import until
from test_turns_export import LONG_AGO, line, lines_of, shown
from test_turns_feed_model import NAMES, STEPS, Node, World, answer, command, node  # noqa: F401

from runnel.turns import Turn, Turns

FIRST_SEED, _, END_SEED = os.environ.get("EXPORT_SEEDS", "200-204").partition("-")


class MirroredWorld(World):
    async def connect(self) -> None:
        self.answered: set[str] = set()
        # Each turn's line, without what depends on the other turns of its export.
        self.exported: dict[str, Any] = {}
        self.mirrored: list[str] = []
        self.spared = 0
        await super().connect()
        await self.ops.subscribe("standby")
        self.standby = await Turns.open(self.clients[0], "standby")
        self.copies = await Turns.open(self.clients[0], "copies")
        self.following = asyncio.create_task(self.ops.follow("standby", self.mirror, linger=0.02))

    async def stop_following(self) -> None:
        self.following.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.following

    def begin_loop(self, index: int) -> asyncio.Task[None]:
        def note(turn: Turn) -> AsyncIterator[str]:
            self.answered.add(turn.id)
            return answer(turn)

        if index == 2:
            return super().begin_loop(index)
        return asyncio.create_task(Turns(self.clients[2 + index], "turns").serve(note, flush_interval=0))

    def note(self, lines: list[str]) -> None:
        for turn in (it for it in map(json.loads, lines) if it["type"] == "turn"):
            own = {**turn, "title": None, "may_lack_parent": None, "place": None, "follows": None}
            assert self.exported.setdefault(turn["id"], own) == own, "a finished turn has changed"

    async def mirror(self, lines: list[str]) -> None:
        self.mirrored += lines
        is_cut_short = self.random.random() < 0.05
        counts = await self.standby.import_(
            lines[: self.random.randrange(len(lines))] if is_cut_short else lines
        )
        self.spared += counts["spared"]
        if is_cut_short:
            raise OSError("the link has failed")

    async def copy(self, name: str, number: int) -> None:
        self.note(lines := await lines_of(self.web, name))
        lines = [json.dumps({**json.loads(it), "conversation": f"copy/{number}"}) for it in lines]
        await self.copies.import_(lines)
        if lines:
            assert [json.loads(it) for it in await lines_of(self.copies, f"copy/{number}")] == [
                *map(json.loads, lines)
            ]

    async def step(self) -> None:
        name, draw, number = self.random.choice(NAMES), self.random.random(), self.number
        self.number += 1
        if draw < 0.08:
            ids = [f"imported{number}-{index}" for index in range(self.random.choice([1, 2, 12]))]
            lines = [line(id, name, created_at=LONG_AGO + number, usage={"tokens": 1}) for id in ids]
            self.call(lambda: self.web.import_(lines))
        elif draw < 0.14:
            self.call(lambda: self.copy(name, number))
        elif draw < 0.18:
            self.call(lambda: self.web.rename(name, f"title {number}"))
        elif draw < 0.2:
            await self.stop_following()
            self.following = asyncio.create_task(self.ops.follow("standby", self.mirror, linger=0.02))
        await super().step()

    async def compare(self) -> None:
        """A conversation's next turn brings all that has no event: imports, renames and expiry."""

        async def is_followed() -> bool:
            unread = self.clients[0].channels(topic="turns.feed", group="standby", unread=True)
            return not [it async for it in unread]

        await until(is_followed)
        for name in NAMES:
            own = [it for it in await shown(self.ops, name) if it["id"].startswith("t")]
            mirrored = [it for it in await shown(self.standby, name) if it["id"].startswith("t")]
            assert own == [it for it in mirrored if it["id"] not in self.ledger.expired or it in own]
        for name in NAMES:
            self.ledger.sent[id := f"t-last-{name}"] = 1
            await self.ops.stop(name, await self.ops.send(name, {"plan": "hang", "seconds": 0}, id=id))
        await self.settle()
        await until(is_followed)
        for name in NAMES:
            own, mirrored = await shown(self.ops, name), await shown(self.standby, name)
            assert mirrored and mirrored == own
        self.note(self.mirrored)
        assert not self.spared


@pytest.mark.parametrize("seed", range(int(FIRST_SEED), int(END_SEED)))
async def test_a_standby_has_what_users_see(seed: int, node: Node, clean_loop: None) -> None:  # noqa: F811
    await (world := MirroredWorld(node, seed)).connect()
    try:
        for number in range(STEPS):
            await world.step()
            if number == STEPS // 4:
                await world.expire()
        await world.settle()
        await world.compare()
        left = await world.settle()
        assert not any(id.startswith("imported") for id in world.answered)
        seen = world.ledger.seen
        world.ledger.seen = {id: turn for id, turn in seen.items() if not id.startswith("imported")}
        assert all(turn["status"] == "completed" for id, turn in seen.items() if id.startswith("imported"))
        world.check([turn for turn in left if not turn["id"].startswith("imported")])
        print(len(world.exported), "turns,", len(seen) - len(world.ledger.seen), "imported")
    finally:
        await world.stop_following()
        await world.disconnect()
