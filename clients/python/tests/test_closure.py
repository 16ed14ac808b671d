"""The end of a closed channel comes once in a round, and never ahead of a message."""

from __future__ import annotations

import asyncio
from pathlib import Path

import pytest
from cluster import PATIENCE, Cluster
from stage import Stage, failure

import runnel
from runnel import Code, EndOfChannel, Finished, Held, Position, Refused
from runnel.wire import runnel_pb2 as pb


async def rest(hold: runnel.Hold) -> list[int]:
    async def take() -> list[int]:
        return [message.position.seq async for message in hold]

    return await asyncio.wait_for(take(), PATIENCE)


async def test_a_failover_neither_hastens_nor_repeats_the_end(stage: Stage) -> None:
    client, hold = await stage.holding()
    stage.a.deliver(1, 2)
    stage.a.finish(2)
    await stage.a.settle(client)
    await hold.next()

    await stage.fail_over()
    stage.b.grant(await stage.b.call("reattach"))
    taking = asyncio.ensure_future(rest(hold))
    await stage.b.settle(client)
    stage.b.deliver(2)
    stage.b.finish(2)
    assert (await taking, hold.finished) == ([2], Position(1, 2))

    stage.c.push(route=pb.Route(shard=1, term=3, leader=3))
    await stage.c.open(term=3)
    stage.c.grant(await stage.c.call("reattach"))
    stage.c.finish(2)
    stage.c.deliver(3)
    assert ((await hold.next()).position.seq, hold.finished) == (3, None)


async def test_a_commit_of_the_end_does_not_pass_over_a_forgotten_wait_s_message(stage: Stage) -> None:
    _, hold = await stage.holding()
    forgotten = asyncio.create_task(hold.next())
    stage.a.deliver(1)
    stage.a.finish(1)
    await asyncio.wait([forgotten])
    assert await rest(hold) == [] and hold.finished
    assert await failure(hold.commit(hold.finished, timeout=1)) == (Refused, Code.BAD_REQUEST)


async def test_what_is_handed_back_comes_before_the_end(stage: Stage) -> None:
    client, hold = await stage.holding()
    for round in (2, 3):
        failed = hold.fail()
        stage.a.finish(1)
        stage.a.answer(await stage.a.call("fail"), paused=pb.Paused())
        stage.a.grant(await stage.a.call("reattach"), round=round)
        await failed
        assert isinstance(await hold.next_event(), Held)
        taking = asyncio.ensure_future(rest(hold))
        await stage.a.settle(client)
        stage.a.deliver(1)
        stage.a.finish(1)
        assert await taking == [1]


async def test_the_end_precedes_what_lies_beyond_it(stage: Stage) -> None:
    client, hold = await stage.holding()
    stage.a.finish(0)
    stage.a.deliver(1)
    await stage.a.settle(client)
    assert await hold.next_event() == Finished(Position(1, 0))


async def test_an_empty_channel_and_a_loan_end_too(client: runnel.Client) -> None:
    async with client.attach("closed-empty") as hold:
        assert (await client.close_channel("closed-empty")).seq == 0
        with pytest.raises(EndOfChannel):
            await asyncio.wait_for(hold.next(), PATIENCE)

    end = (await client.append("closed-job", ["a", "b"], close=True)).end
    async with client.join(prefix="closed-job") as pool, await anext(pool) as loan:
        assert await rest(loan) == [1, 2]
        await loan.commit(end)


async def test_a_hold_and_a_tail_end_through_leader_kills(tmp_path: Path, clean_loop: None) -> None:
    with Cluster(tmp_path) as cluster:
        async with cluster.client() as client, client.attach("chat") as hold:

            async def kill_leader() -> int:
                leader = (await client.inspect("chat")).location.leader
                assert leader is not None
                cluster.kill(leader)
                return leader

            async def tail() -> list[str]:
                return [message.text async for message in client.tail("chat")]

            await client.append("chat", ["a", "b", "c"])
            tailing = asyncio.ensure_future(tail())
            await hold.next()
            killed = await kill_leader()
            sent, closed = client.send("chat", "d"), client.close_channel("chat")
            assert await rest(hold) == [2, 3, 4]
            assert await asyncio.wait_for(tailing, PATIENCE) == ["a", "b", "c", "d"]
            assert await sent == await closed == hold.finished
            assert await failure(client.send("chat", "late")) == (Refused, Code.CHANNEL_CLOSED)

            cluster.start(killed)
            await asyncio.to_thread(cluster.wait)
            await kill_leader()
            await hold.commit(await closed)
            assert (await client.inspect("chat")).form.closed
            await client.delete("chat")
            await client.append("chat", "again", close=True)
            assert await rest(hold) == [1]
