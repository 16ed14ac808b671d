"""Every call, against a real cluster."""

from __future__ import annotations

import asyncio
import math
import re
import time
from collections.abc import Awaitable
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster, free_ports, until

import runnel
from runnel import Client, Code, Held, HoldLost, Position, Refused
from runnel.history import History


async def refusal(call: Awaitable[object]) -> Code:
    with pytest.raises(Refused) as raised:
        await call
    return raised.value.code


async def test_a_conversation_resumes_on_another_client(cluster: Cluster, client: Client) -> None:
    positions = await asyncio.gather(
        *(client.send("resume", f"é{n}", headers={"n": str(n)}) for n in range(3))
    )
    assert [position.seq for position in positions] == [1, 2, 3]
    old = await client.attach("resume")
    first = await old.next()
    assert (first.text, first.headers, first.position) == ("é0", (("n", b"0"),), positions[0])
    assert abs(first.time - datetime.now(timezone.utc)) < timedelta(minutes=1)
    await old.commit(first)

    async with cluster.client("second") as other, other.attach("resume") as new:
        assert (new.committed, new.token > old.token) == (positions[0], True)
        assert (await new.next()).text == "é1"
        assert await refusal(old.commit(positions[2])) == Code.DISPLACED
        with pytest.raises(HoldLost, match="DISPLACED"):
            await anext(old)
        group = (await client.inspect("resume")).groups["default"]
        assert (group.holder, group.unread, group.committed) == ("second", 2, positions[0])
    assert (await client.inspect("resume")).groups["default"].holder is None


async def test_suspensions_hand_back_what_is_uncommitted(client: Client) -> None:
    first, second = await asyncio.gather(client.send("pause", "1"), client.send("pause", "2"))
    async with client.attach("pause") as hold:
        message = await hold.next()
        assert (await hold.suspend(math.inf, commit=message)).suspended_until_ms
        held = await hold.next_event()
        assert isinstance(held, Held) and held.committed == first
        await client.resume("pause")
        again = await hold.next()
        assert (again.position, again.round > message.round) == (second, True)

        end = datetime.now(timezone.utc) + timedelta(hours=1)
        paused = await client.suspend("pause", end, group="default")
        assert paused.suspended_until_ms == pytest.approx(end.timestamp() * 1000, abs=1)
        assert await refusal(hold.resume()) == Code.SUSPENDED_BY_OPERATOR
        await client.resume("pause")
        await hold.suspend(end)
        await hold.resume()
        assert (await hold.next()).position == second
        assert (await hold.fail()).attempts == 1
        assert (await hold.next()).position == second
        await hold.detach()
        assert [message async for message in hold] == []


async def test_reading_listing_and_deleting(client: Client) -> None:
    before = datetime.now(timezone.utc) - timedelta(minutes=1)
    positions = await asyncio.gather(*(client.send("look/long", str(n)) for n in range(1_500)))
    assert [message.position async for message in client.replay("look/long")] == positions
    assert (await client.read("look/long", positions[7], limit=2)).next_start == positions[9]
    assert [message.text for message in (await client.read("look/long", last=1)).messages] == ["1499"]
    assert (await client.read("look/long", before, limit=1)).messages[0].text == "0"
    assert Position.parse(str(positions[9])) == positions[9] and str(positions[8]) < str(positions[9])

    names = {f"look/{n}" for n in range(20)}
    await asyncio.gather(*(client.send(name, b"") for name in names))
    assert {info.name async for info in client.channels("look/")} == names | {"look/long"}
    location = client.locate("look/1")
    assert location and location.shard == (await client.inspect("look/1")).location.shard

    assert await refusal(client.delete("look/1")) == Code.UNREAD
    await client.delete("look/1", force=True)
    assert not (await client.inspect("look/1")).exists
    assert await refusal(client.read("look/1")) == Code.NO_SUCH_CHANNEL


async def test_a_backlog_passes_through_a_small_window(cluster: Cluster, client: Client) -> None:
    bodies = [bytes([n]) * size for n, size in enumerate([0, 1 << 20, 700] * 12)]
    await asyncio.gather(*(client.send("backlog", body) for body in bodies))
    async with Client(cluster.servers, window=1_000) as narrow, narrow.attach("backlog") as hold:
        assert [(await hold.next()).body for _ in bodies] == bodies


async def test_topics_and_nodes(cluster: Cluster, client: Client) -> None:
    admin = client.admin
    await admin.create_topic("desk", groups=["agents"], idle=math.inf, history=timedelta(minutes=2))
    await admin.set_topic("desk", add_groups=["audit"], backoff=1.1)
    topic = next(topic for topic in await admin.topics() if topic.name == "desk")
    assert [group.name for group in topic.groups] == ["agents", "audit"]
    assert (topic.idle, topic.history, topic.backoff) == (2**64 - 1, 120_000, 1_100)
    await client.send("a", "hello", topic="desk")
    async with client.attach("a", topic="desk", group="audit") as hold:
        assert (hold.topic, hold.channel, (await hold.next()).text) == ("desk", "a", "hello")
    assert await refusal(client.attach("a", topic="desk")) == Code.UNKNOWN_GROUP
    await admin.delete_topic("desk")
    assert "desk" not in [topic.name for topic in await admin.topics()]

    await admin.set_heal_after(600)
    assert (await admin.describe()).heal_after == 600_000
    assert await refusal(admin.drain_node(1)) == Code.UNSAFE
    assert await refusal(admin.remove_node(9)) == Code.UNKNOWN_NODE
    await admin.undrain_node(1)
    assert (await runnel.node_status(cluster.servers[1])).node == 2
    assert (await runnel.vouch(cluster.servers[0])).state == runnel.NodeStatus.SERVING
    assert await refusal(runnel.salvage(cluster.servers[0], runnel.Salvage(cluster_id=1))) != Code.UNAVAILABLE
    assert await refusal(runnel.vouch(f"127.0.0.1:{free_ports(1)[0]}")) == Code.UNAVAILABLE


async def test_only_what_is_unread_or_in_one_shard_can_be_listed(cluster: Cluster, client: Client) -> None:
    async def names(**options: Any) -> list[str]:
        return sorted([info.name async for info in client.channels(topic="census", **options)])

    await client.admin.create_topic("census", groups=["agents", "audit"])
    await asyncio.gather(*(client.send(name, bytes(1000), topic="census") for name in "abcdef"))
    async with client.attach("a", topic="census", group="agents") as hold:
        await hold.commit(message := await hold.next())
    assert await names(unread=True, group="agents") == list("bcdef")
    assert await names(unread=True, group="audit") == await names() == list("abcdef")
    assert await names(after="d") == list("ef")
    homes = {info.name: info.location.shard async for info in client.channels(topic="census")}
    neighbours = sorted(name for name in homes if homes[name] == homes["a"])
    assert await names(shard=homes["a"]) == neighbours != await names()
    assert await refusal(names(shard=0)) == await refusal(names(shard=-1)) == Code.WRONG_SHARD

    info = await client.inspect("a", topic="census")
    assert info.unread_bytes >= 1000 and 0 < info.unread_since_ms <= message.time_ms

    async def is_counted() -> bool:
        statuses = await asyncio.gather(*map(runnel.node_status, cluster.servers))
        return sum(it.unread_channels for node in statuses for it in node.topics if it.topic == "census") == 6

    await until(is_counted)


async def test_a_history_numbers_bodies_as_documented(cluster: Cluster, tmp_path: Path) -> None:
    with History(tmp_path / "history") as history:
        async with Client(cluster.servers, history=history) as client:
            await client.send("digest", "hello")
    assert re.search(r'"body": ?49419197767600\b', (tmp_path / "history").read_text())


async def test_bad_input_is_refused_and_costs_nothing(client: Client) -> None:
    for name in ["", "x" * 256, "\ud800"]:
        assert await refusal(client.send(name, "")) == Code.BAD_NAME
        assert await refusal(client.attach(name)) == Code.BAD_NAME
    assert await refusal(client.inspect("a", topic="a/b")) == Code.BAD_NAME
    assert await refusal(client.admin.create_topic("t", groups=["a b"])) == Code.BAD_NAME
    assert await refusal(client.send("a", bytes(5 << 20))) == Code.MESSAGE_TOO_LARGE
    assert await refusal(client.send("a", "", headers=[("h", "")] * 65)) == Code.MESSAGE_TOO_LARGE
    assert await refusal(client.send("a", "", topic="missing")) == Code.UNKNOWN_TOPIC
    assert (await client.send("x" * 255, "")).seq == 1


async def test_a_busy_handler_holds_up_no_other_channel(client: Client) -> None:
    await asyncio.gather(*(client.send("busy", bytes(64 << 10)) for _ in range(100)))
    async with client.attach("busy") as busy, client.attach("quick") as quick:
        await busy.next()
        await client.send("quick", "hello")
        assert (await quick.next()).text == "hello"


async def test_a_pool_works_off_every_channel_within_its_limit(client: Client) -> None:
    names = [f"pool/{n}" for n in range(40)]
    await asyncio.gather(*(client.send(name, str(n)) for name in [*names, "other"] for n in range(5)))
    done: dict[str, list[str]] = {}
    running: set[str] = set()
    most = 0
    failed: list[str] = []

    async def handle(loan: runnel.Loan) -> None:
        nonlocal most
        running.add(loan.channel)
        most = max(most, len(running))
        try:
            async for message in loan:
                if (loan.channel, message.text) == ("pool/7", "3") and not failed:
                    failed.append(loan.channel)
                    raise ValueError("this one comes again")
                await loan.commit(message)
                done.setdefault(loan.channel, []).append(message.text)
        finally:
            running.discard(loan.channel)

    pool = client.join(prefix="pool/", concurrency=3, turn=2)
    run = asyncio.create_task(pool.run(handle))
    await until(lambda: sum(map(len, done.values())) >= 200)
    pool.close()
    await run
    assert done == {name: ["0", "1", "2", "3", "4"] for name in names}
    assert most <= 3 and failed


async def test_a_loan_can_be_extended_overrun_and_taken(client: Client) -> None:
    await asyncio.gather(client.send("loan", "1"), client.send("loan", "2"))
    async with client.join(prefix="loan", deadline=60) as pool:
        async with await anext(pool) as loan:
            await loan.next()
            await loan.extend(0.05)
            with pytest.raises(HoldLost, match="LOAN_OVERRUN"):
                async for _ in loan:
                    pass
        async with await anext(pool) as loan:
            await loan.suspend(0.1, commit=await loan.next())
            assert [message async for message in loan] == []
        async with await anext(pool) as loan:
            assert (await loan.next()).text == "2"
            async with client.attach("loan"):
                with pytest.raises(HoldLost, match="DISPLACED"):
                    await anext(loan)
    assert await refusal(anext(client.join(topic="missing"))) == Code.UNKNOWN_TOPIC


async def test_a_read_since_a_time_has_the_messages_of_that_millisecond(client: runnel.Client) -> None:
    channel = "since-a-fraction"
    await client.send(channel, "x")
    [message] = (await client.read(channel)).messages
    stamp = datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=message.time_ms)
    for microseconds, count in [(0, 1), (1, 1), (999, 1), (1000, 0)]:
        page = await client.read(channel, stamp + timedelta(microseconds=microseconds))
        assert len(page.messages) == count


async def test_a_replay_outlasts_a_loop_that_is_busy_for_longer_than_the_timeout(
    cluster: Cluster, client: Client, topic: str
) -> None:
    await client.append(topic, [str(number) for number in range(3_500)])
    async with Client(cluster.servers, timeout=5) as hasty:
        seen: list[int] = []
        async for message in hasty.replay(topic):
            if len(seen) == 1_500:
                time.sleep(5.5)
            seen.append(int(message.text))
    assert seen == list(range(3_500))
