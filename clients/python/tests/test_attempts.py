"""Attempts in a pool, against a real cluster: reasons, and the deaths of workers."""

from __future__ import annotations

import asyncio
import math
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import AsyncIterator
from pathlib import Path
from unittest.mock import Mock

import pytest
from cluster import PATIENCE, PROGRAM, Cluster, child, until
from stage import Stage, error

import runnel
from runnel import blocking
from runnel.turns import Turn, Turns
from runnel.wire import runnel_pb2 as pb

# This worker borrows two channels and dies.
VICTIM = """
import asyncio, os, sys, runnel

async def main():
    async with runnel.Client(timeout=60) as client, client.join(topic=sys.argv[1]) as pool:
        loans = [await anext(pool), await anext(pool)]
        os._exit(0)

asyncio.run(main())
"""


@pytest.fixture
async def topic(client: runnel.Client) -> str:
    name = f"attempts-{uuid.uuid4().hex}"
    await client.admin.create_topic(name, backoff=0.05)
    return name


async def test_a_handler_s_exception_is_the_reason(client: runnel.Client, topic: str) -> None:
    retries: asyncio.Queue[tuple[int, str]] = asyncio.Queue()

    async def handle(loan: runnel.Loan) -> None:
        if loan.attempt == 1:
            raise ValueError("\ud83d" + "é" * 1_000)
        group = (await client.inspect("c", topic=topic)).groups["default"]
        await loan.commit(await loan.next())
        retries.put_nowait((loan.attempt, group.failure_reason))

    await client.send("c", "hello", topic=topic)
    async with client.join(topic=topic) as pool:
        running = asyncio.create_task(pool.run(handle))
        assert await asyncio.wait_for(retries.get(), PATIENCE) == (2, "ValueError: ?" + "é" * 121)
    await running


@pytest.mark.parametrize("style", ["async with", "finally", "blocking"])
async def test_a_handler_that_lets_go_of_its_loan_while_it_raises_has_made_an_attempt(
    style: str, client: runnel.Client, topic: str
) -> None:
    attempts: list[int] = []

    def crash(attempt: int) -> None:
        attempts.append(attempt)
        raise ValueError

    async def handle(loan: runnel.Loan) -> None:
        if style == "async with":
            async with loan:
                crash(loan.attempt)
        try:
            crash(loan.attempt)
        finally:
            loan.release()

    def handle_in_thread(loan: blocking.Loan) -> None:
        with loan:
            crash(loan.attempt)

    await client.send("c", "hello", topic=topic)
    async with client.join(topic=topic) as pool:
        running = asyncio.create_task(
            asyncio.to_thread(blocking.Pool(pool).run, handle_in_thread)
            if style == "blocking"
            else pool.run(handle)
        )
        await until(lambda: len(attempts) >= 3)
    await running
    assert attempts[:3] == [1, 2, 3]


async def lose_two_workers(cluster: Cluster, client: runnel.Client, topic: str) -> None:
    """Workers die until two deaths have counted against `a` and `b`. A leader that stalls counts none."""
    for name in ("a", "b"):
        await client.send(name, "hello", topic=topic)
    while True:
        looks = [(await client.inspect(name, topic=topic)).groups["default"] for name in ("a", "b")]
        if any(look.paused.attempts >= 2 for look in looks):
            return
        async with child(sys.executable, "-c", VICTIM, topic, env=cluster.environment()) as victim:
            await asyncio.wait_for(victim.wait(), PATIENCE)
        await asyncio.sleep(1)


async def test_deaths_park_nothing_and_the_channels_go_on_side_by_side(
    cluster: Cluster, client: runnel.Client, topic: str
) -> None:
    await client.admin.set_topic(topic, max_attempts=1)
    await lose_two_workers(cluster, client, topic)
    async with client.join(topic=topic, deadline=600) as pool:
        loans = [await asyncio.wait_for(anext(pool), PATIENCE) for _ in range(2)]
        assert {loan.channel for loan in loans} == {"a", "b"}


async def test_a_message_that_blocks_its_server_for_a_while_backs_off(
    client: runnel.Client, topic: str
) -> None:
    async def answer(_: Turn) -> AsyncIterator[str]:
        time.sleep(2)
        await asyncio.Event().wait()
        yield ""

    await client.admin.set_topic(topic, max_attempts=1, history=math.inf)
    turns = await Turns.open(client, topic=topic)
    await turns.send("c", "poison")
    serving = asyncio.create_task(turns.serve(answer, deadline=1))
    end = time.monotonic() + 2 * PATIENCE
    while (await turns.read("c"))[0]["status"] != "postponed":
        assert time.monotonic() < end
        await asyncio.sleep(0.1)
    serving.cancel()
    await asyncio.wait([serving])


async def test_a_freeze_stays_counted_when_its_server_reconnects(
    cluster: Cluster, client: runnel.Client, topic: str
) -> None:
    has_counted = asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        if turn.failures:
            has_counted.set()
        else:
            time.sleep(2)
        await asyncio.Event().wait()
        yield ""

    await client.admin.set_topic(topic, history=math.inf)
    turns = await Turns.open(client, topic=topic)
    await turns.send("c", "poison")
    serving = asyncio.create_task(turns.serve(answer, deadline=1))
    await asyncio.wait_for(has_counted.wait(), PATIENCE)
    serving.cancel()
    await asyncio.wait([serving])
    for node in (1, 2, 3):
        cluster.kill(node)
        cluster.start(node)
    await asyncio.to_thread(cluster.wait)
    assert (await client.inspect("c", topic=topic)).groups["default"].paused.attempts >= 1


async def test_a_handler_that_raises_after_it_has_detached_has_made_an_attempt(
    client: runnel.Client, topic: str
) -> None:
    async def handle(loan: runnel.Loan) -> None:
        async for message in loan:
            if message.text == "bad":
                await loan.detach()
                raise ValueError("bad")
            await loan.commit(message)

    async def is_parked() -> bool:
        return (await client.inspect("c", topic=topic)).groups["default"].paused.parked

    await client.admin.set_topic(topic, max_attempts=3)
    await client.append("c", ["good", "bad"], topic=topic)
    async with client.join(topic=topic) as pool:
        running = asyncio.create_task(pool.run(handle))
        await until(is_parked)
    await running
    group = (await client.inspect("c", topic=topic)).groups["default"]
    assert (group.committed.seq, group.failure_reason) == (1, "ValueError: bad")


@pytest.mark.parametrize("way", ["attach", "lease"])
async def test_a_handler_that_raises_after_it_has_detached_displaces_no_named_holder(
    way: str, client: runnel.Client, topic: str
) -> None:
    holds: list[runnel.Hold | runnel.Lease] = []

    async def handle(loan: runnel.Loan) -> None:
        pool.close()
        await loan.next()
        await loan.detach()
        if way == "attach":
            hold = await client.attach("c", topic=topic)
            await hold.next()
            holds.append(hold)
        else:
            holds.append(await client.lease("c", topic=topic))
        raise ValueError

    position = await client.send("c", "first", topic=topic)
    pool = client.join(topic=topic, concurrency=1)
    await pool.run(handle)
    assert (await client.inspect("c", topic=topic)).groups["default"].paused.attempts == 0
    await holds[0].commit(position)


@pytest.mark.parametrize("way", ["commits", "fails", "is overtaken"])
async def test_a_handler_that_raises_after_it_has_detached_fails_no_other_attempt(
    way: str, client: runnel.Client, topic: str
) -> None:
    async def handle(loan: runnel.Loan) -> None:
        pool.close()
        message = await loan.next()
        if way == "commits":
            await loan.commit(message)
        elif way == "fails":
            failing = loan.fail()
            loan.release()
            await failing
            await asyncio.sleep(0.2)
        loan.release()
        if way == "is overtaken":
            await client.skip("c", message.position, topic=topic)
        raise ValueError

    await client.append("c", ["first", "second"], topic=topic)
    pool = client.join(topic=topic, concurrency=1)
    await pool.run(handle)
    assert (await client.inspect("c", topic=topic)).groups["default"].paused.attempts == (way == "fails")


@pytest.mark.parametrize("style", ["asyncio", "blocking"])
async def test_a_handler_that_releases_its_loan_in_an_except_block_gets_no_later_message(
    style: str, client: runnel.Client, topic: str
) -> None:
    handled: list[str] = []

    def work(message: runnel.Message, loan: runnel.Loan | blocking.Loan) -> bool:
        handled.append(message.text)
        try:
            if len(handled) == 1:
                raise ConnectionError
        except ConnectionError:
            loan.release()
            return False
        return True

    async def handle(loan: runnel.Loan) -> None:
        async for message in loan:
            if work(message, loan):
                await loan.commit(message)

    def handle_in_thread(loan: blocking.Loan) -> None:
        for message in loan:
            if work(message, loan):
                loan.commit(message)

    await client.append("c", ["first", "second"], topic=topic)
    async with client.join(topic=topic) as pool:
        running = asyncio.create_task(
            asyncio.to_thread(blocking.Pool(pool).run, handle_in_thread)
            if style == "blocking"
            else pool.run(handle)
        )
        await until(lambda: "second" in handled)
    await running
    assert handled == ["first", "first", "second"]


async def test_a_handler_that_releases_its_loan_in_an_except_block_need_not_return(
    client: runnel.Client, topic: str
) -> None:
    tokens: list[int] = []

    async def handle(loan: runnel.Loan) -> None:
        tokens.append(loan.token)
        try:
            raise ConnectionError
        except ConnectionError:
            loan.release()
        await until(lambda: len(tokens) > 1)

    await client.send("c", "hello", topic=topic)
    async with client.join(topic=topic, concurrency=1) as pool:
        running = asyncio.create_task(pool.run(handle))
        await until(lambda: len(tokens) > 1)
    await running


async def test_a_server_that_wakes_to_a_new_leader_takes_no_freeze_back(tmp_path: Path) -> None:
    """It learns of the failover, and opens the shard, before any of its timers has run."""
    failures: list[int] = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        failures.append(turn.failures)
        if "SIGSTOP" not in signals:
            time.sleep(2)
            # A leader that stalls counts no freeze.
            inspect = [PROGRAM, "channel", "inspect", "c", "--topic", "turns"]
            if b"worker died" in subprocess.check_output(inspect, env=cluster.environment()):
                signals.append("SIGSTOP")
                cluster.signal(leader, signal.SIGSTOP)
                time.sleep(3)
                failures.clear()
        await asyncio.Event().wait()
        yield ""

    signals: list[str] = []
    with Cluster(tmp_path, shards=1) as cluster:
        async with cluster.client() as client:
            turns = await Turns.open(client)
            await turns.send("c", "poison")
            location = client.locate("c")
            assert location and location.leader
            leader = location.leader
            serving = asyncio.create_task(turns.serve(answer, deadline=1))
            await until(lambda: signals and failures)
            await asyncio.sleep(2)
            assert (await client.inspect("c", topic="turns")).groups["default"].paused.attempts >= 1
            serving.cancel()
            await asyncio.wait([serving])


async def next_call(stage: Stage, *kinds: str) -> pb.Call:
    while True:
        call = (await asyncio.wait_for(stage.a.requests.get(), PATIENCE)).call
        if call.WhichOneof("kind") in kinds:
            return call


async def lend_a_conversation(stage: Stage) -> None:
    join = await next_call(stage, "join")
    stage.a.answer(join)
    stage.a.push(offer=pb.Offer(shard=join.shard, member=join.join.member, channel=b"c", offer=1))
    stage.a.grant(await next_call(stage, "attach"))


@pytest.mark.parametrize("code", [pb.DISK_FULL, pb.QUOTA_EXCEEDED])
async def test_a_server_of_turns_fails_no_loan_for_the_cluster_s_trouble(code: int, stage: Stage) -> None:
    serving = asyncio.create_task(Turns(await stage.opened(), "default").serve(Mock(), deadline=PATIENCE))
    await lend_a_conversation(stage)
    stage.a.answer(await next_call(stage, "inspect"), refused=error(code))
    assert (await next_call(stage, "suspend", "fail", "detach")).HasField("suspend")
    serving.cancel()
    await asyncio.wait([serving])


async def test_a_server_of_turns_extends_while_answers_are_held_up_and_not_after_a_freeze(
    stage: Stage,
) -> None:
    client = await stage.opened()
    serving = asyncio.create_task(Turns(client, "default").serve(Mock(), deadline=1))
    await lend_a_conversation(stage)
    for _ in range(3):
        await next_call(stage, "extend")
    before = client.stats()
    time.sleep(1.1)
    # This exchange finds the next extension due.
    client.stats()
    after = client.stats()
    assert after.queued_calls + after.calls_in_flight <= before.queued_calls + before.calls_in_flight
    serving.cancel()
    await asyncio.wait([serving])


@pytest.mark.parametrize("way", ["commit", "suspend"])
async def test_a_handler_that_releases_its_loan_in_an_except_block_commits_nothing_afterwards(
    way: str, client: runnel.Client, topic: str
) -> None:
    async def handle(loan: runnel.Loan) -> None:
        pool.close()
        _, second = await loan.next(), await loan.next()
        try:
            raise ConnectionError
        except ConnectionError:
            loan.release()
        await (loan.commit(second) if way == "commit" else loan.suspend(1, commit=second))

    await client.append("c", ["first", "second"], topic=topic)
    pool = client.join(topic=topic, concurrency=1)
    await pool.run(handle)
    assert (await client.inspect("c", topic=topic)).groups["default"].unread == 2


async def test_a_handler_that_raises_after_it_has_detached_fails_no_message_of_the_next_life(
    client: runnel.Client, topic: str
) -> None:
    async def handle(loan: runnel.Loan) -> None:
        pool.close()
        await loan.next()
        await loan.detach()
        await client.delete("c", topic=topic, force=True)
        await client.send("c", "harmless", topic=topic)
        raise ValueError

    await client.send("c", "bad", topic=topic)
    pool = client.join(topic=topic, concurrency=1)
    await pool.run(handle)
    assert (await client.inspect("c", topic=topic)).groups["default"].paused.attempts == 0


async def test_an_outage_behind_an_earlier_send_and_inside_a_group_is_no_attempt(
    client: runnel.Client, topic: str
) -> None:
    class Group(Exception):
        exceptions: tuple[BaseException, ...]

    attempts: list[int] = []

    async def handle(loan: runnel.Loan) -> None:
        attempts.append(loan.attempt)
        while len(attempts) == 1:
            # The first send runs out of time behind the read, unless an answer beats even that deadline.
            read = client.inspect("answer", topic=topic)
            sends = [client.send("answer", "a", topic=topic, timeout=it) for it in (1e-9, 30)]
            last = (await asyncio.gather(read, *sends, return_exceptions=True))[2]
            if isinstance(last, runnel.Refused):
                group = Group()
                group.exceptions = (last,)
                raise RuntimeError from group
        await loan.commit(await loan.next())

    await client.send("c", "hello", topic=topic)
    async with client.join(topic=topic, prefix="c") as pool:
        running = asyncio.create_task(pool.run(handle))
        await until(lambda: len(attempts) == 2)
    await running
    assert attempts == [1, 1]


async def test_an_outage_that_a_handler_passes_on_is_no_attempt(client: runnel.Client, topic: str) -> None:
    attempts: list[int] = []

    async def handle(loan: runnel.Loan) -> None:
        attempts.append(loan.attempt)
        # An answer can beat even this deadline.
        while len(attempts) == 1:
            await client.inspect("c", topic=topic, timeout=1e-9)
        if len(attempts) == 2:
            raise runnel.Unknown(runnel.Code.DEADLINE, "of another client")
        await loan.commit(await loan.next())

    await client.send("c", "hello", topic=topic)
    async with client.join(topic=topic) as pool:
        running = asyncio.create_task(pool.run(handle))
        await until(lambda: len(attempts) == 3)
    await running
    assert attempts == [1, 1, 2]
