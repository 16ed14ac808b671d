"""A deletion or a trim happens whole or not at all, beside missing rights, quotas and removers that die."""

from __future__ import annotations

import asyncio
import base64
import contextlib
import functools
import json
import os
import subprocess
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Any

import pytest
from cluster import PATIENCE, until
from test_turns_feed import CLOSING, DELETE, EVENT, Store, answer, is_consumed, reaches, store  # noqa: F401
from test_turns_feed_model import Node, command, node  # noqa: F401
from turns_kit import Device, Gate, Spawn, background, statuses

import runnel
from runnel.turns import Turns

BOTH = "--topic turns --topic turns.output"
ALL = f"{BOTH} --topic turns.feed"
OLD_TURN = {
    "conversation": "c",
    "id": "1",
    "content": "?",
    "created_at": 1_700_000_000_000,
    "ended_at": 1_700_000_000_000,
}


def token_with(flags: str, *more: str) -> str:
    """`token create` gives all topics the same actions. Each of `more` is another grant, as ACTION:TOPIC."""
    token = command("token", "create", *flags.split()).strip()
    if not more:
        return token
    header, payload, _ = token.split(".")
    claims = json.loads(base64.urlsafe_b64decode(payload + "=="))
    claims["runnel"] += [dict(zip(("action", "topic"), it.split(":"), strict=True), prefix="") for it in more]
    signed = f"{header}.{base64.urlsafe_b64encode(json.dumps(claims).encode()).decode().rstrip('=')}"
    Path("signed").write_text(signed)
    signature = subprocess.check_output(
        ["openssl", "pkeyutl", "-sign", "-rawin", "-inkey", "signing-key.pem", "-in", "signed"]
    )
    return f"{signed}.{base64.urlsafe_b64encode(signature).decode().rstrip('=')}"


@contextlib.asynccontextmanager
async def opened(flags: str, *more: str) -> AsyncIterator[tuple[runnel.Client, Turns]]:
    async with runnel.Client(token=token_with(flags, *more), timeout=PATIENCE) as client:
        yield client, await Turns.open(client)


async def dies_at(gate: Gate, pattern: bytes, removal: Any) -> None:
    async def crash() -> None:
        gate.client.abort()

    gate.before(pattern, crash)
    with pytest.raises(runnel.Unknown):
        await removal


@pytest.mark.parametrize("flags", [f"--admin {BOTH}", f"--send --consume {ALL}"], ids=["feed", "admin"])
async def test_a_refused_removal_changes_nothing_and_tells_nobody(
    flags: str,
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with opened("ops --admin --topic *") as (ops, turns), background() as spawn:
        await turns.subscribe("billing")
        spawn(turns.consume("billing", events := Store(), linger=0))
        spawn(turns.serve(answer))
        await turns.send("c", "?")
        await reaches(turns, "completed")
        for content in ("wait", "later"):
            await turns.send("c", content, id=content)
        await reaches(turns, "completed", "waiting", "queued")
        before = await turns.read("c")
        async with opened(f"web {flags}") as (_, limited):
            for removal in (limited.delete("c"), limited.trim("c", 0)):
                with pytest.raises(runnel.Refused):
                    await removal
        assert await turns.read("c") == before
        await turns.reply("c", "wait", True)
        assert [it["status"] for it in await events.gets(3)] == ["completed"] * 3
        await until(lambda: is_consumed(ops, "turns"))
        assert {it["type"] for it in events.all} == {"ended"}


async def test_a_deletion_that_may_not_take_the_outputs_takes_nothing(
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    grants = ("web --admin --topic turns", "send:turns.output", "consume:turns.output")
    async with opened("ops --admin --topic *") as (ops, turns), opened(*grants) as (_, limited):
        await turns.send("ada/1", "?")
        await ops.send("ada/1/7", "{}", topic="turns.output")
        for removal in (limited.delete("ada/1"), limited.delete_all("ada/")):
            with pytest.raises(runnel.Refused, match="FORBIDDEN"):
                await removal
        assert await statuses(turns, "ada/1") == ["queued"]


async def test_a_subject_at_its_quota_trims_and_deletes_beside_a_feed(
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with opened("ops --admin --topic *") as (_, turns), background() as spawn:
        await turns.subscribe("billing")
        spawn(turns.consume("billing", events := Store(), linger=0))
        async with opened(f"tenant --admin {ALL} --quota-stored-bytes 20KiB") as (client, tenant):
            await tenant.stop("trimmed", await tenant.send("trimmed", "?"))
            await tenant.send("deleted", "?")
            for size in (2_000, 1):
                with pytest.raises(runnel.Refused, match="QUOTA_EXCEEDED"):
                    for _ in range(1_000):
                        await client.send("other", "x" * size, topic="turns", timeout=2)
            assert await tenant.trim("trimmed", 0) == 1
            await tenant.delete("deleted")
        assert await events.gets(2) and await events.gets(1, "trimmed") and await events.gets(1, "deleted")


@pytest.mark.parametrize("step", [EVENT, rb'"type":"deleted","key"', DELETE], ids=["end", "event", "delete"])
@pytest.mark.parametrize("finisher", ["worker", "sender", "deleter"])
async def test_whoever_comes_later_finishes_a_deletion(
    step: bytes,
    finisher: str,
    client: runnel.Client,
    topic: str,
    turns: Turns,
    store: Store,  # noqa: F811
    gate: Gate,
    spawn: Spawn,
) -> None:
    serving = spawn(turns.serve(answer))
    for content in ("hang", "never"):
        await turns.send("c", content, id=content)
    await reaches(turns, "running", "queued")
    serving.cancel()
    await dies_at(gate, step, gate.turns.delete("c"))
    if finisher == "worker":
        spawn(turns.serve(answer))
    else:
        await (turns.send("c", "?", id="new") if finisher == "sender" else turns.delete("c"))

    async def has_gone() -> bool:
        return [it["id"] for it in await turns.read("c")] == ["new"] * (finisher == "sender")

    await until(has_gone)
    await until(lambda: is_consumed(client, topic))
    ends = [(it["id"], it["status"], it["usage"]) for it in store.of_type("ended")]
    assert ends == [("hang", "stopped", {"tokens": 5}), ("never", "stopped", {})]
    assert len(store.of_type("deleted")) == 1


async def test_a_skip_in_a_closed_conversation_hides_no_turn(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    store: Store,  # noqa: F811
    gate: Gate,
) -> None:
    await turns.send("c", "?", id="a")
    await dies_at(gate, EVENT, gate.turns.delete("c"))
    await client.skip("c", (await client.follow("c", topic=topic)).messages[0], topic=topic)
    await turns.delete("c")
    await until(lambda: is_consumed(client, topic))
    assert [it["id"] for it in store.of_type("ended")] == ["a"]


async def test_a_deleter_that_dies_before_its_point_of_no_return_has_done_nothing(
    turns: Turns,
    store: Store,  # noqa: F811
    gate: Gate,
    spawn: Spawn,
) -> None:
    spawn(turns.serve(answer))
    await turns.send("c", "wait", id="a")
    await reaches(turns, "waiting")
    await dies_at(gate, CLOSING, gate.turns.delete("c"))
    await turns.reply("c", "a", True)
    await store.gets(1)
    assert [(it["type"], it["status"]) for it in store.all] == [("ended", "completed")]


async def test_a_worker_reports_the_trim_of_a_trimmer_that_has_died(
    turns: Turns,
    store: Store,  # noqa: F811
    gate: Gate,
    spawn: Spawn,
) -> None:
    await turns.stop("c", await turns.send("c", "?"))
    await asyncio.sleep(0.05)
    await dies_at(gate, rb'"type":"trimmed"', gate.turns.trim("c", 0))
    spawn(turns.serve(answer))
    assert await store.gets(1, "trimmed") and await turns.read("c") == []


async def test_a_server_without_admin_finishes_a_deletion_but_no_forged_one(
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async def has(turns: Turns, name: str, expected: list[str]) -> bool:
        return await statuses(turns, name) == expected

    async with opened("ops --admin --topic *") as (_, turns), background() as spawn:
        await turns.subscribe("billing")
        async with (
            opened(f"web --admin {ALL}") as (web, _),
            opened(f"s --send --consume {ALL}") as (own, server),
        ):
            for name in ("c", "forged"):
                await turns.send(name, "?")
            await own.send("forged", '{"type":"deleted"}', topic="turns")
            gate = Gate(web, "turns", spawn)
            await dies_at(gate, EVENT, gate.turns.delete("c"))
            serving = spawn(server.serve(answer))
            await until(functools.partial(has, turns, "c", []))
            await until(functools.partial(has, turns, "forged", ["completed"]))
            serving.cancel()


async def test_a_folder_s_token_gets_no_answer_of_the_conversation_with_the_folder_s_name(
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    async with opened("ops --admin --topic *") as (ops, _):
        for name in ("lobby/7", "lobby/a/7"):
            await ops.send(name, "{}", topic="turns.output")
        async with opened(f"watcher --read {BOTH} --prefix lobby/") as (client, _):
            assert [it.name async for it in client.channels(topic="turns.output", prefix="lobby/")] == [
                "lobby/a/7"
            ]
            assert (await client.read("lobby/a/7", topic="turns.output")).messages
            with pytest.raises(runnel.Refused, match="FORBIDDEN"):
                await client.read("lobby/7", topic="turns.output")
        async with opened(f"owner --read {BOTH} --prefix lobby/ --channel lobby") as (client, _):
            assert (await client.read("lobby/7", topic="turns.output")).messages


async def fill(client: runnel.Client, topic: str, channels: Sequence[str], body: str) -> None:
    async def is_full(channel: str) -> bool:
        [outcome] = await asyncio.gather(client.send(channel, body, topic=topic), return_exceptions=True)
        return "TOPIC_FULL" in repr(outcome) or "LIMIT_REACHED" in repr(outcome)

    await asyncio.gather(*(until(functools.partial(is_full, it)) for it in channels))


@pytest.mark.parametrize("limit", ["max_unread_messages", "max_unread_bytes", "max_topic_unread_bytes"])
async def test_a_feed_at_a_limit_refuses_a_removal_before_it_begins(
    limit: str, client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.subscribe("billing")
    await turns.import_([OLD_TURN])
    limits: dict[str, Any] = {limit: 1}
    await client.admin.set_topic(f"{topic}.feed", **limits)
    await fill(client, f"{topic}.feed", [str(it) for it in range(64)], "{}")
    for removal in (turns.delete("c"), turns.trim("c", 0)):
        with pytest.raises(runnel.Refused):
            await removal
    await turns.send("c", "?")
    assert await statuses(turns, "c") == ["completed", "queued"]


async def test_an_event_that_is_refused_after_the_trial_waits_in_an_outbox(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    store: Store,  # noqa: F811
    gate: Gate,
) -> None:
    async def refuse_events() -> None:
        await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10)

        async def refuses(channel: int) -> bool:
            sent = client.send(str(channel), "x" * 100, topic=f"{topic}.feed")
            return isinstance((await asyncio.gather(sent, return_exceptions=True))[0], runnel.Refused)

        for channel in range(64):
            await until(functools.partial(refuses, channel))

    await turns.send("c", "?")
    gate.before(CLOSING, refuse_events)
    await gate.turns.delete("c")
    assert await turns.read("c") == []
    await client.admin.set_topic(f"{topic}.feed", max_message_bytes=10_000)
    assert await store.gets(1) and await store.gets(1, "deleted")


@pytest.mark.parametrize("limit", ["max_unread_messages", "max_topic_unread_bytes"])
async def test_a_limit_on_what_is_unread_refuses_no_deletion(
    limit: str, client: runnel.Client, topic: str, turns: Turns
) -> None:
    await turns.subscribe("billing")
    limits: dict[str, Any] = {limit: 5}
    await client.admin.set_topic(topic, **limits)
    await fill(client, topic, ["c"], "{}")
    await turns.delete("c")
    assert not (await client.inspect("c", topic=topic)).exists


@pytest.mark.parametrize("owner", ["topic", "token"])
async def test_a_subject_far_over_a_quota_deletes_beside_a_feed(
    owner: str,
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    def quota(size: str) -> str:
        if owner == "topic":
            command("topic", "set", "turns", "--quota-stored-bytes", size)
        return f"tenant --admin {ALL}" + f" --quota-stored-bytes {size}" * (owner == "token")

    async with opened("ops --admin --topic *") as (_, turns):
        await turns.subscribe("billing")
        async with opened(quota("10MiB")) as (_, tenant):
            await tenant.send("ada/kept", os.urandom(100_000).hex())
            await tenant.send("ada/gone", os.urandom(100_000).hex())
        async with opened(quota("10KiB")) as (client, _):

            async def is_refused() -> bool:
                sent = client.send("other", "x", topic="turns", timeout=2)
                return "QUOTA_EXCEEDED" in repr(await asyncio.gather(sent, return_exceptions=True))

            await until(is_refused)
        async with runnel.Client(token=token_with(quota("10KiB")), timeout=PATIENCE) as client:
            await Turns(client, "turns").delete("ada/gone")
            index = await asyncio.gather(
                client.read("ada/.conversations", topic="turns"), return_exceptions=True
            )
        assert await turns.read("ada/gone") == [] and "gone" not in repr(index)
        assert [it["name"] for it in await turns.list("ada/")] == ["ada/kept"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a committed trim counts as reported")
async def test_a_trim_has_its_event_though_an_earlier_server_commits_it(
    client: runnel.Client,
    topic: str,
    turns: Turns,
    store: Store,  # noqa: F811
    gate: Gate,
) -> None:
    await turns.import_([OLD_TURN])
    await dies_at(gate, rb'"type":"trimmed"', gate.turns.trim("c", 0))
    # A server of 38686322 does only this with a trim's record.
    async with await client.attach("c", topic=topic) as consumer:
        await consumer.commit(await consumer.next())
    await turns.trim("c", 0)
    await until(lambda: is_consumed(client, topic))
    assert store.of_type("trimmed")


async def test_a_watcher_looks_for_a_closed_conversation_s_deletion_before_its_next_heartbeat(
    turns: Turns,
    store: Store,  # noqa: F811
    gate: Gate,
    device: Device,
) -> None:
    """A heartbeat comes first only if the machine stalls, so the test has several tries."""

    async def is_prompt() -> bool:
        await device.sees(await turns.send("c", "?"))
        gate.before(EVENT, lambda: asyncio.sleep(0.1))
        seen = len(device.events)
        await gate.turns.delete("c")
        await until(lambda: not device.turns)
        return bool(device.events[seen]["type"] == "snapshot")

    await until(is_prompt)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a proviso it looks like a new one")
async def test_a_woken_server_s_message_revives_no_deleted_conversation(turns: Turns, gate: Gate) -> None:
    async def repeat_elsewhere_and_delete() -> None:
        await turns.send("c", "secret", id="a")
        await turns.delete("c")

    gate.before(rb"secret", repeat_elsewhere_and_delete)
    with contextlib.suppress(runnel.Refused):
        await gate.turns.send("c", "secret", id="a")
    assert await turns.read("c") == []


async def test_a_deleted_conversation_s_name_and_ids_are_free_at_once(turns: Turns, gate: Gate) -> None:
    for number in range(20):
        await gate.turns.send("c", number, id="a")
        assert [turn["content"] for turn in await turns.read("c")] == [number]
        await gate.turns.delete("c")
