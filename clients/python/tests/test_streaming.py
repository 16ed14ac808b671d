"""Both ends of an answer: writers, and commits that are merged."""

from __future__ import annotations

import asyncio
import contextlib
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import PROGRAM, Cluster, until
from stage import SHARD, TOKEN, Stage, at, error, failure

import runnel
from runnel import Code, Position, Refused, blocking
from runnel.history import History
from runnel.wire import runnel_pb2 as pb


async def test_a_writer_stores_all_in_order_within_any_bounds(cluster: Cluster, topic: str) -> None:
    async with runnel.Client(cluster.servers, timeout=60, max_queued_calls=8) as client:
        async with client.writer(topic) as writer:
            assert await writer.flush() == Position()
            for number in range(5_000):
                await writer.write(str(number), headers={"n": str(number)} if number % 2 else ())
        assert writer.stored == 5_000
        stored = [(message.text, message.headers) async for message in client.replay(topic)]
    assert stored == [(str(n), (("n", b"%d" % n),) if n % 2 else ()) for n in range(5_000)]
    assert await failure(writer.write("late")) == (Refused, Code.CLOSED)


def test_a_blocking_writer_stores_all_in_order(cluster: Cluster, topic: str) -> None:
    with blocking.Client(cluster.servers, timeout=60) as client:
        with client.writer(topic) as writer:
            for body in "abc":
                writer.write(body)
        assert (writer.stored, [message.text for message in client.replay(topic)]) == (3, [*"abc"])


async def test_a_writer_waits_for_room_and_hears_of_a_refusal(stage: Stage) -> None:
    client = await stage.opened()
    writer = client.writer("chat")
    rooms = (writer.write("a") for _ in range(10_000))
    room = next(room for room in rooms if not room.done())
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    stage.a.answer(await stage.a.call("send"), refused=error(Code.LIMIT_REACHED))
    await asyncio.wait([room])
    unaware = client.close_channel("chat")
    for call in (room, writer.write("b"), writer.flush()):
        assert await failure(call) == (Refused, Code.LIMIT_REACHED)
    assert writer.stored == 1
    assert await failure(unaware) == (Refused, Code.EARLIER_SEND_REFUSED)


async def test_a_bad_message_ends_its_writer(client: runnel.Client, topic: str) -> None:
    with pytest.raises(Refused, match="surrogate"):
        async with client.writer(topic) as writer:
            for body in ("a", "\ud800", "c"):
                with contextlib.suppress(Refused):
                    await writer.write(body)
    assert (writer.stored, (await client.send(topic, "b")).seq) == (1, 2)


async def test_writers_store_the_start_of_each_answer_through_faults(tmp_path: Path) -> None:
    # For each answer: how many of its 50 chunks were said to be stored, and how it failed.
    outcomes: dict[str, tuple[int, runnel.Error | None]] = {}
    is_running = True

    async def answer(name: int, timeout: float) -> None:
        # A fault then meets answers at every stage.
        await asyncio.sleep(name / 25)
        while is_running:
            channel, failed = f"{name}/{len(outcomes)}", None
            try:
                async with client.writer(channel, timeout=timeout) as writer:
                    for number in range(50):
                        await writer.write(str(number))
                        await asyncio.sleep(0.01)
            except runnel.Error as raised:
                failed = raised
            outcomes[channel] = (writer.stored, failed)
            assert timeout < 1 or failed is None

    async def progress() -> None:
        goal = len(outcomes) + 2 * len(tasks)
        await until(lambda: len(outcomes) >= goal)

    with Cluster(tmp_path) as cluster, History(tmp_path / "history") as history:
        async with runnel.Client(cluster.servers, timeout=60, history=history) as client:
            history.topic((await client.admin.topics())[0])
            # The short timeouts end within a failover.
            tasks = [asyncio.create_task(answer(n, [0.1, 60][n % 2])) for n in range(12)]
            await progress()
            history.fault("crash", "node 1")
            cluster.kill(1)
            await progress()
            cluster.start(1)
            await asyncio.to_thread(cluster.wait)
            for node in (2, 3):
                history.fault("pause", f"node {node}")
                cluster.signal(node, signal.SIGSTOP)
            await progress()
            for node in (2, 3):
                cluster.signal(node, signal.SIGCONT)
            history.healed()
            is_running = False
            await asyncio.gather(*tasks)
            for channel, (stored, failed) in outcomes.items():
                await client.send(channel, "end")
                *texts, _ = [message.text async for message in client.replay(channel)]
                assert texts == [str(number) for number in range(len(texts))]
                assert len(texts) >= stored if isinstance(failed, runnel.Unknown) else len(texts) == stored
                assert failed or stored == 50
    assert any(failed for _, failed in outcomes.values())
    await asyncio.to_thread(subprocess.run, [PROGRAM, "check", str(tmp_path / "history")], check=True)


async def streaming(stage: Stage) -> tuple[runnel.Client, list[asyncio.Future[None]]]:
    """The commits of the messages 2 to 4 are waiting to be merged."""
    stage.cluster.topics.add(name="default")
    client, hold = await stage.holding()
    stage.tasks.append(asyncio.create_task(keep(hold)))
    stage.a.deliver(1, 2, 3, 4)
    messages = [await hold.next() for _ in range(4)]
    _, *commits = map(hold.commit, messages)
    stage.a.answer(await stage.a.call("commit"))
    return client, commits


async def keep(hold: runnel.Hold) -> None:
    await until(lambda: hold.lost)


@pytest.fixture
def stopped_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    for module in ("_driver", "_engine"):
        monkeypatch.setattr(f"runnel.{module}.monotonic", lambda: 0.0)


@pytest.mark.usefixtures("stopped_clock")
async def test_commits_that_nobody_awaits_are_merged(stage: Stage, monkeypatch: pytest.MonkeyPatch) -> None:
    _, commits = await streaming(stage)
    monkeypatch.setattr("runnel._driver.monotonic", lambda: 0.25)
    merged = await stage.a.call("commit")
    assert merged.commit == at(4) and not any(commit.done() for commit in commits)
    stage.a.answer(merged)
    await asyncio.gather(*commits)


@pytest.mark.usefixtures("stopped_clock")
async def test_an_awaited_commit_waits_for_no_interval(stage: Stage) -> None:
    client, commits = await streaming(stage)
    await stage.a.settle(client)

    async def answer() -> None:
        stage.a.answer(await stage.a.call("commit"))

    stage.tasks.append(asyncio.create_task(answer()))
    await commits[0]


@pytest.mark.usefixtures("stopped_clock")
async def test_a_takeover_logs_no_waiting_commit(stage: Stage) -> None:
    _, commits = await streaming(stage)
    stage.a.push(interrupt=pb.Interrupt(shard=SHARD, token=TOKEN, lost=error(Code.DISPLACED)))
    await until(commits[0].done)
    assert await failure(commits[0]) == (Refused, Code.DISPLACED)


@pytest.mark.parametrize("ending", ["close", "abort"])
def test_a_closed_blocking_client_s_writer_does_not_call_stored_messages_refused(
    cluster: Cluster, topic: str, ending: str
) -> None:
    with blocking.Client(cluster.servers, timeout=60) as client:
        writer = client.writer(topic)
        writer.write("a")
        assert client.send(topic, "b").seq == 2
        getattr(client, ending)()
    for call in (lambda: writer.write("c"), writer.flush):
        with pytest.raises(runnel.Unknown, match="CLOSED"):
            call()


async def test_a_new_writer_goes_on_at_once_after_a_seen_refusal(client: runnel.Client, topic: str) -> None:
    first = client.writer(topic)
    assert await failure(first.write(b"x" * (2 << 20))) == (Refused, Code.MESSAGE_TOO_LARGE)
    async with client.writer(topic) as second:
        await second.write("a")
    assert second.stored == 1
