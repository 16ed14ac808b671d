"""Holds and loans, against scripted nodes."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Coroutine

import pytest
from stage import SHARD, TOKEN, Node, Stage, at, error, failure

import runnel
from runnel import Code, Held, HoldLost, Position, Refused, Unknown
from runnel.wire import runnel_pb2 as pb
from runnel.wire.cluster_pb2 import Shard


async def seqs(hold: runnel.Hold, count: int) -> list[int]:
    return [(await hold.next()).position.seq for _ in range(count)]


async def test_a_failover_shows_neither_a_gap_nor_a_repeat(stage: Stage) -> None:
    client, hold = await stage.holding()
    stage.a.deliver(1, 2, 3)
    await stage.a.settle(client)
    assert await seqs(hold, 1) == [1]
    await stage.fail_over()
    call = await stage.b.call("reattach")
    assert (call.token, call.reattach.round, call.reattach.taken) == (TOKEN, 1, at(1))
    stage.a.deliver(4)
    stage.b.deliver(9)
    stage.b.grant(call)
    stage.b.deliver(2, 3, 4)
    assert await seqs(hold, 3) == [2, 3, 4]


async def test_a_suspension_holds_back_what_is_buffered_from_the_moment_it_is_asked(stage: Stage) -> None:
    client, hold = await stage.holding()
    stage.a.deliver(1, 2)
    await stage.a.settle(client)
    paused = hold.suspend(1.5)
    event = asyncio.create_task(hold.next_event())
    suspend, first = await stage.a.call("suspend"), await stage.a.call("reattach")
    assert suspend.suspend == pb.Suspend(duration=1_500)
    stage.a.push(interrupt=pb.Interrupt(shard=SHARD, token=TOKEN))
    second = await stage.a.call("reattach")
    # Only the latest reattach counts.
    stage.a.grant(first)
    stage.a.deliver(1)
    stage.a.answer(suspend, paused=pb.Paused(suspended_until=5))
    await paused
    assert not event.done()
    stage.a.grant(second, round=2)
    assert isinstance(await event, Held)
    stage.a.deliver(1)
    assert (await hold.next()).round == 2


async def test_a_commit_that_crosses_a_redelivery(stage: Stage) -> None:
    _, hold = await stage.holding()
    commit = hold.commit(Position(1, 2))
    stage.a.deliver(1, 2, 3)
    stage.a.answer(await stage.a.call("commit"))
    await commit
    assert await seqs(hold, 1) == [3]


async def test_credit_follows_taking_and_not_arrival(stage: Stage) -> None:
    client, hold = await stage.holding(window=1_000)
    stage.a.deliver(1, 2, 3, body=bytes(236))
    await seqs(hold, 1)
    await stage.a.settle(client)
    await seqs(hold, 1)
    assert (await stage.a.expect("credit")).credit == pb.Credit(
        shard=SHARD, channel=b"chat", token=TOKEN, cost=600
    )


async def test_a_displaced_hold_drops_its_buffer_and_never_comes_back(stage: Stage) -> None:
    client, hold = await stage.holding()
    stage.a.deliver(1)
    stage.a.push(interrupt=pb.Interrupt(shard=SHARD, token=TOKEN, lost=error(Code.DISPLACED)))
    await stage.a.settle(client)
    assert await failure(anext(hold)) == (HoldLost, Code.DISPLACED)
    assert await failure(hold.commit(Position(1, 1))) == (Refused, Code.DISPLACED)
    send = client.resume("chat")
    await stage.fail_over()
    stage.b.answer(await stage.b.call("resume"))
    await send
    hold.release()
    await stage.b.settle(client)


@pytest.mark.parametrize("turns", range(4))
async def test_cancelling_next_loses_no_message(stage: Stage, turns: int) -> None:
    _, hold = await stage.holding()
    taken = []
    for seq in range(1, 30):
        task = asyncio.create_task(hold.next())
        stage.a.deliver(seq)
        for _turn in range(turns):
            await asyncio.sleep(0)
        taken.append((await (hold.next() if task.cancel() else task)).position.seq)
    assert taken == list(range(1, 30))


@pytest.mark.parametrize("turns", range(5))
async def test_an_attach_that_is_cancelled_at_any_moment_is_given_back(stage: Stage, turns: int) -> None:
    client = await stage.opened()

    async def converse() -> None:
        async with client.attach("chat") as hold:
            await hold.next()

    task = asyncio.create_task(converse())
    stage.a.grant(await stage.a.call("attach"))
    for _ in range(turns):
        await asyncio.sleep(0)
    task.cancel()
    assert (await stage.a.call("detach")).token == TOKEN


async def test_an_attach_that_is_cancelled_before_it_is_sent_displaces_nobody(stage: Stage) -> None:
    client = stage.client()
    with pytest.raises(asyncio.TimeoutError):
        await asyncio.wait_for(client.attach("chat"), 0.05)
    done = client.resume("chat")
    await stage.a.open()
    stage.a.answer(await stage.a.call("resume"))
    await done


async def test_a_hold_that_is_granted_too_late_or_dropped_is_given_back(stage: Stage) -> None:
    client, hold = await stage.holding()
    del hold
    assert (await stage.a.call("detach")).token == TOKEN
    assert await failure(client.attach("chat", timeout=0.05)) == (Unknown, Code.DEADLINE)
    stage.a.grant(await stage.a.call("attach"), token=51)
    assert (await stage.a.call("detach")).token == 51


async def test_an_overloaded_node_is_asked_again_to_reattach_and_to_detach(stage: Stage) -> None:
    _, hold = await stage.holding()
    stage.a.push(interrupt=pb.Interrupt(shard=SHARD, token=TOKEN))
    stage.a.answer(await stage.a.call("reattach"), refused=error(Code.OVERLOADED))
    stage.a.grant(await stage.a.call("reattach"))
    detach = hold.detach()
    first = await stage.a.call("detach")
    stage.a.answer(first, refused=error(Code.OVERLOADED))
    assert await failure(detach) == (Unknown, Code.OVERLOADED)
    assert (await stage.a.call("detach")).number > first.number


async def test_a_detach_outlives_its_deadline(stage: Stage) -> None:
    _, hold = await stage.holding()
    assert await failure(hold.detach(timeout=0.05)) == (Unknown, Code.DEADLINE)
    await stage.fail_over()
    await stage.b.call("detach")


async def test_closing_detaches_and_waits_for_what_is_under_way(stage: Stage) -> None:
    client, hold = await stage.holding()
    commit = hold.commit(Position(1, 1))
    closing = asyncio.create_task(client.close())
    calls = [await stage.a.call("commit"), await stage.a.call("detach")]
    assert await failure(client.send("chat", "x")) == (Refused, Code.CLOSED)
    assert await failure(hold.next()) == (HoldLost, Code.CLOSED)
    assert not closing.done()
    for call in calls:
        stage.a.answer(call)
    await asyncio.gather(commit, closing)


async def test_working_through_a_backlog_lets_other_tasks_run(stage: Stage) -> None:
    client, hold = await stage.holding()
    stage.a.deliver(*range(1, 21))
    await stage.a.settle(client)
    for _ in range(20):
        # A handler that computes, and never awaits anything but its messages.
        time.sleep(0.002)
        has_run = asyncio.Event()
        asyncio.get_running_loop().call_soon(has_run.set)
        await hold.next()
        assert has_run.is_set()


def offer(node: Node, channel: bytes, shard: int = SHARD) -> None:
    node.push(offer=pb.Offer(shard=shard, member=1, channel=channel, token=40, offer=3))


async def joined(stage: Stage, shards: int = 1, **settings: float) -> tuple[runnel.Client, runnel.Pool]:
    stage.cluster.shards.extend(
        Shard(id=n, first_hash=2**32 - 9 + n, nodes=[1]) for n in range(2, shards + 1)
    )
    client = await stage.opened(**settings)
    pool = client.join(concurrency=1, deadline=5)
    opens, joins = shards - 1, shards
    while opens or joins:
        request = await stage.a.requests.get()
        if request.HasField("open"):
            opens -= 1
            stage.a.push(opened=pb.Opened(shard=request.open.shard, term=1, attempt=request.open.attempt))
        else:
            joins -= 1
            assert request.call.join == pb.Join(member=1, room=1)
            stage.a.answer(request.call)
    return client, pool


async def passed(node: Node) -> pb.Pass:
    wire: pb.Pass = getattr(await node.expect("pass"), "pass")
    return wire


async def test_shards_that_were_passed_over_get_their_turn_in_order(stage: Stage) -> None:
    _, pool = await joined(stage, shards=3)
    for shard in (1, 3, 2):
        offer(stage.a, b"job", shard)
    requests = [await stage.a.requests.get() for _ in range(3)]
    passes = [getattr(request, "pass") for request in requests if request.HasField("pass")]
    assert passes == [pb.Pass(shard=shard, member=1, channel=b"job", offer=3) for shard in (3, 2)]
    (attach,) = (request.call for request in requests if request.HasField("call"))
    assert (attach.token, attach.attach.loan) == (40, pb.Loan(member=1, deadline=5_000, turn=64))
    stage.a.answer(attach, refused=error(Code.NOT_AVAILABLE))
    for shard in (3, 2):
        join = await stage.a.call("join")
        assert join.shard == shard
        stage.a.answer(join)
    pool.close()
    assert [(await passed(stage.a)).leave for _ in range(3)] == [True] * 3
    offer(stage.a, b"late")
    assert await passed(stage.a) == pb.Pass(shard=SHARD, member=1, channel=b"late", offer=3, leave=True)


async def test_a_shard_that_does_not_answer_keeps_no_room(stage: Stage) -> None:
    _, pool = await joined(stage, shards=2)
    offer(stage.a, b"stuck", 2)
    stuck = await stage.a.call("attach")
    offer(stage.a, b"job")
    # On a slow machine the room may be free already.
    request = await stage.a.requests.get()
    if request.HasField("pass"):
        join = await stage.a.call("join")
        offer(stage.a, b"job")
        stage.a.answer(join)
        request = await stage.a.expect("call")
    stage.a.grant(request.call)
    loan = await anext(pool)
    assert loan.channel == "job"
    stage.a.grant(stuck, token=51)
    assert (await stage.a.call("detach")).token == 51


async def test_only_a_loan_that_the_application_never_got_is_detached_as_untaken(stage: Stage) -> None:
    client = await stage.opened()
    pool = client.join(concurrency=3)
    stage.a.answer(await stage.a.call("join"))
    for channel in (b"taken", b"waiting", b"late"):
        offer(stage.a, channel)
    taken, waiting, late = [await stage.a.call("attach") for _ in range(3)]
    stage.a.grant(taken, token=1)
    stage.a.grant(waiting, token=2)
    loan = await anext(pool)
    await stage.a.settle(client)
    pool.close()
    loan.release()
    stage.a.grant(late, token=3)
    requests = [await stage.a.requests.get() for _ in range(4)]
    detaches = {it.call.token: it.call.untaken for it in requests if it.call.HasField("detach")}
    assert detaches == {1: False, 2: True, 3: True}


async def test_a_borrow_that_is_answered_while_the_client_closes_is_untaken(stage: Stage) -> None:
    client, _ = await joined(stage)
    offer(stage.a, b"job")
    borrow = await stage.a.call("attach")
    closing = asyncio.ensure_future(client.close())
    assert (await passed(stage.a)).leave
    stage.a.grant(borrow)
    detach = await stage.a.call("detach")
    stage.a.answer(detach)
    await closing
    assert detach.untaken


async def test_a_borrow_that_is_answered_after_its_timeout_is_untaken(stage: Stage) -> None:
    client = await stage.opened(timeout=1)
    _pool = client.join()
    stage.a.answer(await stage.a.call("join"))
    offer(stage.a, b"job")
    borrow = await stage.a.call("attach")
    await asyncio.sleep(1.1)
    stage.a.grant(borrow)
    assert (await stage.a.call("detach")).untaken


async def test_each_new_member_joins_one_random_shard_before_the_others(stage: Stage) -> None:
    client, _ = await joined(stage, shards=3)

    async def next_join() -> pb.Call:
        while not (request := await stage.a.requests.get()).call.HasField("join"):
            pass
        return request.call

    firsts = set()
    for _ in range(60):
        async with client.join():
            first = await next_join()
            stage.a.answer(first)
            assert {first.shard, (await next_join()).shard, (await next_join()).shard} == {1, 2, 3}
            firsts.add(first.shard)
    assert firsts == {1, 2, 3}

    # The others wait for a first shard that does not answer, but not for ever.
    began = time.monotonic()
    async with client.join():
        await next_join()
        await next_join()
        assert time.monotonic() - began > 0.4


@pytest.mark.parametrize("ending", ["granted", "refused", "silent"])
async def test_the_other_shards_wait_for_the_first_borrow(
    stage: Stage, monkeypatch: pytest.MonkeyPatch, ending: str
) -> None:
    client, _ = await joined(stage, shards=3)
    # Only the silent shard may be given up on, however slow the machine is.
    began = time.monotonic()
    if ending != "silent":
        monkeypatch.setattr("runnel._driver.monotonic", lambda: began)
    _pool = client.join(concurrency=16)
    first = await stage.a.call("join")
    stage.a.push(offer=pb.Offer(shard=first.shard, member=2, channel=b"far"))
    stage.a.answer(first)
    if ending == "silent":
        requests = [await stage.a.requests.get() for _ in range(3)]
        assert sum(it.call.HasField("join") for it in requests) == 2
        assert time.monotonic() - began > 0.4
        return
    borrow = await stage.a.call("attach")
    await asyncio.sleep(0.1)
    assert stage.a.requests.empty()
    if ending == "granted":
        stage.a.grant(borrow)
    else:
        stage.a.answer(borrow, refused=error(Code.NOT_AVAILABLE))
    assert {first.shard, *[(await stage.a.call("join")).shard for _ in range(2)]} == {1, 2, 3}


async def test_a_member_and_its_loan_come_through_a_failover(stage: Stage) -> None:
    _, pool = await joined(stage)
    stage.a.push(rejoin=pb.Rejoin(shard=SHARD, member=1))
    stage.a.answer(await stage.a.call("join"), refused=error(Code.OVERLOADED))
    stage.a.answer(await stage.a.call("join"))
    offer(stage.a, b"job")
    stage.a.grant(await stage.a.call("attach"))
    loan = await anext(pool)
    extended = loan.extend(9)
    stage.a.answer(await stage.a.call("extend"))
    await extended
    await stage.fail_over()
    reattach, _join = await stage.b.call("reattach"), await stage.b.call("join")
    assert reattach.reattach.deadline == 9_000
    stage.b.answer(reattach, refused=error(Code.HOLD_LOST))
    assert [message async for message in loan] == []


async def test_a_reattach_says_how_long_ago_the_loan_was_certainly_last_renewed(stage: Stage) -> None:
    async def elapsed() -> int:
        stage.a.push(interrupt=pb.Interrupt(shard=SHARD, token=TOKEN))
        return (await stage.a.call("reattach")).reattach.elapsed

    async def check_counts_from(earliest: float) -> None:
        await asyncio.sleep(0.06)
        assert 50 <= await elapsed() <= (time.monotonic() - earliest) * 1000

    _, pool = await joined(stage)
    offer(stage.a, b"job")
    stage.a.grant(await stage.a.call("attach"))
    granted, loan = time.monotonic(), await anext(pool)
    await check_counts_from(granted)

    extended, extend = loan.extend(9), await stage.a.call("extend")
    assert 50 <= extend.elapsed <= (time.monotonic() - granted) * 1000
    assert await elapsed() == 0
    answered = time.monotonic()
    stage.a.answer(extend)
    await extended
    await check_counts_from(answered)

    asked, commit = time.monotonic(), loan.commit(Position(1, 1), timeout=0.2)
    await stage.a.call("commit")
    assert await failure(commit) == (Unknown, Code.DEADLINE)
    await check_counts_from(asked + 0.19)


async def test_cancelling_run_cancels_its_handlers_and_gives_their_loans_back(stage: Stage) -> None:
    _, pool = await joined(stage)
    started = asyncio.Event()

    async def handle(loan: runnel.Loan) -> None:
        started.set()
        await loan.next()

    run = asyncio.create_task(pool.run(handle))
    offer(stage.a, b"job")
    stage.a.grant(await stage.a.call("attach"))
    await started.wait()
    run.cancel()
    assert (await passed(stage.a)).leave
    assert (await stage.a.call("detach")).token == TOKEN
    await asyncio.wait([run])


async def test_a_refused_extend_can_be_the_first_news_of_an_overrun(stage: Stage) -> None:
    _, pool = await joined(stage)
    offer(stage.a, b"job")
    stage.a.grant(await stage.a.call("attach"))
    loan = await anext(pool)
    stage.a.deliver(1)
    extended = loan.extend(9)
    stage.a.answer(await stage.a.call("extend"), refused=error(Code.LOAN_OVERRUN))
    assert await failure(extended) == (runnel.Refused, Code.LOAN_OVERRUN)
    assert await failure(loan.next()) == (runnel.HoldLost, Code.LOAN_OVERRUN)


async def test_a_refused_detach_ends_nothing(stage: Stage) -> None:
    _, hold = await stage.holding()
    async with hold:
        assert await failure(hold.detach(timeout=-1)) == (Refused, Code.BAD_REQUEST)
        stage.a.deliver(1)
        assert await seqs(hold, 1) == [1]
    assert (await stage.a.call("detach")).token == TOKEN


async def test_an_offer_is_answered_however_long_the_socket_is_full(stage: Stage) -> None:
    client, pool = await joined(stage, timeout=1)
    connections = client._engine.connections.values()
    for connection in connections:
        connection.pause_writing()
    offer(stage.a, b"job")
    await asyncio.sleep(2)
    assert stage.a.requests.empty()
    for connection in connections:
        connection.resume_writing()
    stage.a.grant(await stage.a.call("attach"))
    assert (await stage.a.call("detach")).token == TOKEN
    pool.close()


async def test_a_fail_names_the_round_that_the_application_is_in(stage: Stage) -> None:
    client, hold = await stage.holding()
    stage.a.push(interrupt=pb.Interrupt(shard=SHARD, token=TOKEN))
    stage.a.answer(await stage.a.call("reattach"), held=pb.Held(token=TOKEN, round=2))
    await stage.a.settle(client)
    for known in (1, 2):
        failed = hold.fail()
        call = await stage.a.call("fail")
        assert call.fail.round == known
        stage.a.answer(call, paused=pb.Paused())
        stage.a.answer(await stage.a.call("reattach"), held=pb.Held(token=TOKEN, round=known + 1))
        await failed
        await hold.next_event()


@pytest.mark.parametrize("wait", [runnel.Hold.next, runnel.Hold.next_event, runnel.Hold.__anext__])
async def test_a_commit_does_not_pass_over_what_a_forgotten_wait_has_taken(
    stage: Stage, wait: Callable[[runnel.Hold], Coroutine[None, None, runnel.Message]]
) -> None:
    _, hold = await stage.holding()
    forgotten = asyncio.create_task(wait(hold))
    stage.a.deliver(1, 2, 3)
    await asyncio.wait([forgotten])
    # This task has got the second message, so it need not read that.
    await hold.next()
    last = await hold.next()
    for call in (hold.commit(last), hold.suspend(1, commit=last)):
        with pytest.raises(Refused, match="pass over"):
            await call
    assert forgotten.result().position.seq == 1 and type(forgotten.result()) is runnel.Message
    committed = hold.commit(last)
    stage.a.answer(await stage.a.call("commit"), done=pb.Empty())
    await committed
