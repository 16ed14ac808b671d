"""The feed's events for a conversation whose messages are damaged on the only disk."""

from __future__ import annotations

import asyncio
from pathlib import Path

import pytest
from cluster import until
from test_turns_feed import Store, answer, is_consumed, reaches
from test_turns_feed_model import Node, command, node  # noqa: F401
from test_turns_removal import opened
from turns_kit import background

import runnel
from runnel.turns import Turns

OPS = "ops --admin --topic *"
MARK = "the-message-that-will-rot"


def damage(node: Node) -> None:  # noqa: F811
    # An erasure takes a checkpoint, so the node does not replay the message.
    command("cluster", "erase")
    node.kill()
    files = [it for it in Path("first").rglob("*") if it.is_file() and MARK.encode() in it.read_bytes()]
    assert files
    for file in files:
        file.write_bytes(file.read_bytes().replace(MARK.encode(), MARK.upper().encode()))
    node.start()


async def events_after_skips(client: runnel.Client, turns: Turns, count: int) -> list[tuple[object, ...]]:
    async def is_damaged() -> bool:
        return "DAMAGED" in repr(await asyncio.gather(turns.read("c"), return_exceptions=True))

    await until(is_damaged)
    for _ in range(count):
        committed = (await client.inspect("c", topic="turns")).groups["default"].committed
        await client.skip("c", runnel.Position(committed.life, committed.seq + 1), topic="turns")
    await turns.delete("c")
    async with background() as spawn:
        spawn(turns.consume("billing", store := Store(), linger=0))
        await until(lambda: is_consumed(client, "turns"))
    return [(it["id"], it["status"], it["usage"]) for it in store.of_type("ended")]


async def test_a_damaged_message_s_turn_is_reported_with_its_usage(
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with opened(OPS) as (_, turns), background() as spawn:
        await turns.subscribe("billing")
        spawn(turns.serve(answer))
        await turns.send("c", "wait", id="started", headers={"mark": MARK})
        await reaches(turns, "waiting")
    await asyncio.to_thread(damage, node)
    async with opened(OPS) as (client, turns):
        assert await events_after_skips(client, turns, 1) == [("started", "failed", {"tokens": 5})]


@pytest.mark.parametrize(
    "id",
    [
        "sound",
        pytest.param("damaged", marks=pytest.mark.xfail(strict=True, reason="only its message has its id")),
    ],
)
async def test_skipped_turns_that_never_started_are_reported_beside_damage(
    id: str,
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with opened(OPS) as (_, turns):
        await turns.subscribe("billing")
        await turns.send("c", MARK, id="damaged")
        await turns.send("c", "?", id="sound")
    await asyncio.to_thread(damage, node)
    async with opened(OPS) as (client, turns):
        assert (id, "failed", {}) in await events_after_skips(client, turns, 2)
