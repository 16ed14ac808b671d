"""Calls, routes and connections, against scripted nodes."""

from __future__ import annotations

import asyncio
import time

import pytest
from cluster import free_ports, until
from stage import SHARD, TOKEN, Stage, at, error, failure

import runnel
from runnel import Code, Position, Refused, Unknown
from runnel.wire import runnel_pb2 as pb

# How many outcomes a shard always has room for in each session.
RESERVED_OUTCOMES = 8


async def test_a_failover_repeats_what_is_unanswered_in_order_with_the_old_numbers(stage: Stage) -> None:
    client = await stage.opened()
    sends = [client.send("chat", body) for body in "xyz"]
    x, y, z = [await stage.a.call("send") for _ in sends]
    assert [call.awaited for call in (x, y, z)] == [0, 1, 2]
    stage.a.answer(y, sent=at(2))
    await sends[1]

    assert (await stage.fail_over()).term == 1
    assert [await stage.b.call("send"), await stage.b.call("send")] == [x, z]
    # The deposed leader's word no longer counts.
    stage.a.answer(x, refused=error(Code.OVERLOADED))
    await stage.b.settle(client)
    stage.b.answer(z, sent=at(3))
    stage.b.answer(x, sent=at(1))
    assert await asyncio.gather(*sends) == [Position(1, seq) for seq in (1, 2, 3)]


async def test_at_its_deadline_a_call_is_unknown_only_if_it_may_have_had_an_effect(stage: Stage) -> None:
    client = stage.client()
    assert await failure(client.send("chat", "never sent", timeout=0.05)) == (Refused, Code.UNAVAILABLE)
    patient = client.send("chat", "patient")
    await stage.a.open()
    assert (await stage.a.call("send")).send.body == b"patient"
    send, look = client.send("chat", "sent", timeout=0.05), client.inspect("chat", timeout=0.05)
    assert await failure(send) == (Unknown, Code.DEADLINE)
    assert await failure(look) == (Refused, Code.UNAVAILABLE)

    await until(lambda: stage.b.is_connected)
    await stage.fail_over()
    stage.b.answer(await stage.b.call("send"), sent=at(1))
    await patient
    await stage.b.settle(client)


async def test_an_attach_or_a_lease_that_the_node_calls_unknown_is_unknown(stage: Stage) -> None:
    client = await stage.opened()
    attaching, leasing = client.attach("chat"), client.lease("other")
    for kind in ("attach", "lease"):
        stage.a.answer(await stage.a.call(kind), unknown=error(Code.HOLD_LOST))
    assert await failure(attaching) == await failure(leasing) == (Unknown, Code.HOLD_LOST)


async def test_a_forgotten_session_repeats_only_what_is_safe(stage: Stage) -> None:
    client, hold = await stage.holding()
    send, look = client.send("chat", "x"), client.inspect("chat")
    await stage.a.call("send"), await stage.a.call("inspect")
    await stage.fail_over(session=8)
    assert await failure(send) == (Unknown, Code.SESSION_FORGOTTEN)
    assert await failure(hold.next()) == (runnel.HoldLost, Code.SESSION_FORGOTTEN)
    stage.b.answer(await stage.b.call("inspect"), channel=pb.ChannelInfo(exists=True))
    assert (await look).exists
    await stage.b.settle(client)


async def test_idle_holds_wait_to_be_invited_and_calls_do_not_wait_for_them(stage: Stage) -> None:
    client, _ = await stage.holding()
    idle = []
    for token in (1, 2, 3, 4):
        attaching = client.attach(f"chat-{token}")
        stage.a.grant(await stage.a.call("attach"), token)
        idle.append(await attaching)
    stage.a.deliver(1)
    await stage.a.settle(client)

    async def reattached() -> int:
        call = await stage.b.call("reattach")
        stage.b.grant(call, call.token)
        return call.token

    assert (await stage.fail_over(invites=True)).holds == 5
    assert await reattached() == TOKEN, "the hold with a buffered message is not deferred"
    await stage.b.settle(client)
    stage.b.push(invite=pb.Invite(shard=SHARD, tokens=[2, 2, TOKEN, 77]))
    assert await reattached() == 2
    detached = idle[0].detach()
    stage.b.answer(await stage.b.call("detach"))
    await detached
    for others, left, token in [(1, 1, 3), (16, 0, 4)]:
        stage.b.push(invite=pb.Invite(shard=SHARD, others=others, wants_report=True))
        assert await reattached() == token
        assert (await stage.b.expect("deferred")).deferred.holds == left
    await stage.b.settle(client)


async def test_idle_holds_take_turns_across_changes_of_leader(stage: Stage) -> None:
    client = await stage.opened()
    holds = []
    for token in (1, 2, 3):
        attaching = client.attach(f"chat-{token}")
        stage.a.grant(await stage.a.call("attach"), token)
        holds.append(await attaching)
    invited = []
    for term, node in enumerate([stage.b, stage.a, stage.b, stage.a], 2):
        node.push(route=pb.Route(shard=SHARD, term=term, leader=node.number))
        await node.open(term=term, invites=True)
        node.push(invite=pb.Invite(shard=SHARD, others=1))
        call = await node.call("reattach")
        node.grant(call, call.token)
        await node.settle(client)
        invited.append(call.token)
    assert invited == [1, 2, 3, 1]


async def test_an_ignored_open_is_repeated_but_not_for_time_that_the_loop_was_blocked(stage: Stage) -> None:
    client = stage.client()
    send = client.send("chat", "a")
    await stage.a.expect("open")
    time.sleep(3.1)
    unblocked = time.monotonic()
    await until(lambda: not (stage.a.requests.empty() and stage.b.requests.empty()))
    assert time.monotonic() - unblocked > 2
    await (stage.b if stage.a.requests.empty() else stage.a).expect("open")
    send.cancel()


async def test_a_cancelled_call_goes_on_and_its_answer_harms_nothing(stage: Stage) -> None:
    client = await stage.opened(max_queued_calls=1)
    client.send("chat", "x").cancel()
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    await until(lambda: client.stats().queued_calls + client.stats().calls_in_flight == 0)
    await stage.a.settle(client)


async def test_answers_that_make_no_sense(stage: Stage) -> None:
    client = await stage.opened()
    unfitting, newer = client.send("chat", "x"), client.send("chat", "y")
    stage.a.answer(await stage.a.call("send"))
    stage.a.answer(await stage.a.call("send"), refused=error(9_999))
    stage.a.push()
    assert await failure(unfitting) == (Unknown, Code.BAD_FRAME)
    assert await failure(newer) == (Refused, Code.UNSPECIFIED)


async def test_what_is_queued_is_bounded(stage: Stage) -> None:
    client = await stage.opened(max_queued_calls=3, max_queued_bytes=10)
    first = client.send("chat", bytes(10))
    assert await failure(client.send("chat", "x")) == (Refused, Code.OVERLOADED)
    looks = [client.inspect("chat"), client.inspect("chat")]
    assert await failure(client.inspect("chat")) == (Refused, Code.OVERLOADED)
    stage.a.answer(await stage.a.call("send"), sent=at(1))
    await first
    second = client.send("chat", "x")
    client.abort()
    assert (
        [await failure(look) for look in looks] == [await failure(second)] * 2 == [(Refused, Code.CLOSED)] * 2
    )


async def test_calls_that_a_stalled_socket_never_took_are_refused(stage: Stage) -> None:
    client = await stage.opened()
    stage.a.reads.clear()
    sends = [client.send("chat", bytes(1 << 20), timeout=0.3) for _ in range(100)]
    outcomes = [(await failure(send))[0] for send in sends]
    sent = outcomes.count(Unknown)
    assert 0 < sent < 50 and outcomes == [Unknown] * sent + [Refused] * (100 - sent)
    stage.a.reads.set()
    calls = [await stage.a.call("send") for _ in range(sent)]
    done = client.resume("chat")
    stage.a.answer(await stage.a.call("resume"))
    await done
    # The first sends may have timed out before the socket took the last, so that fewer were awaited at once.
    if any(call.awaited >= RESERVED_OUTCOMES for call in calls):
        stage.a.answer(await stage.a.call("release"))
    await stage.a.settle(client)


async def test_no_call_runs_too_far_ahead_of_the_lowest(stage: Stage) -> None:
    client = await stage.opened()
    sends = [client.send("chat", b"") for _ in range(65_537)]
    await until(lambda: stage.a.requests.qsize() >= 65_536)
    calls = [stage.a.requests.get_nowait().call for _ in range(65_536)]
    assert calls[-1].awaited == 65_535 and stage.a.requests.empty()
    stage.a.answer(calls[0], sent=at(1))
    assert (await stage.a.call("send")).awaited == 65_535
    for send in sends:
        send.cancel()


async def test_an_old_opened_and_a_deposed_leader_are_not_believed(stage: Stage) -> None:
    client = await stage.opened()
    stage.b.push(route=pb.Route(shard=SHARD, term=5, leader=2))
    await until(lambda: (location := client.locate("chat")) and location.leader == 2)
    send = client.send("chat", "x")
    attempt = (await stage.b.expect("open")).open.attempt
    stage.b.push(opened=pb.Opened(shard=SHARD, term=5, session=7, attempt=attempt - 1))
    stage.b.push(opened=pb.Opened(shard=SHARD, term=4, session=7, attempt=attempt))
    await stage.b.open(term=5)
    stage.b.answer(await stage.b.call("send"), sent=at(1))
    await send


async def test_with_no_leader_known_the_nodes_are_tried_in_turn(stage: Stage) -> None:
    client = await stage.opened()
    send = client.send("chat", "x")
    await stage.a.call("send")
    stage.a.push(closed=pb.Route(shard=SHARD, term=1))
    for node in (stage.a, stage.b):
        await node.expect("open")
        node.push(closed=pb.Route(shard=SHARD, term=1))
    await stage.c.open(term=2)
    stage.c.answer(await stage.c.call("send"), sent=at(1))
    await send


async def test_a_handover_that_is_called_off(stage: Stage) -> None:
    client, _hold = await stage.holding()
    stage.a.push(closed=pb.Route(shard=SHARD, term=1))
    await stage.a.expect("open")
    stage.a.push(closed=pb.Route(shard=SHARD, term=1))
    await stage.b.expect("open")
    stage.a.push(route=pb.Route(shard=SHARD, term=1, leader=1))
    await stage.a.open()
    assert stage.c.requests.empty()
    await stage.a.call("reattach")
    await stage.a.settle(client)


async def test_a_silent_node_is_dialled_again(stage: Stage) -> None:
    client = await stage.opened()
    stage.a.answers_pings = False
    client.send("chat", "x").cancel()
    await until(lambda: len(stage.a.hellos) == 2)
    first, second = stage.a.hellos
    assert (first.cluster_id, second.cluster_id, second.client) == (0, 99, first.client)


@pytest.mark.parametrize("garbage", [b"HTTP/1.1 400", b"\0\0\0\2\xff\xff"])
async def test_bytes_that_are_no_frame_cost_only_the_connection(stage: Stage, garbage: bytes) -> None:
    await stage.opened()
    stage.a.writer.write(garbage)
    await until(lambda: len(stage.a.hellos) == 2)


async def test_a_frame_may_come_in_pieces(stage: Stage) -> None:
    client = await stage.opened()
    send = client.send("chat", "x")
    answer = pb.Answer(shard=SHARD, number=(await stage.a.call("send")).number, sent=at(1))
    frame = pb.ServerFrame(events=[pb.Event(answer=answer)]).SerializeToString()
    for byte in len(frame).to_bytes(4, "big") + frame:
        stage.a.writer.write(bytes([byte]))
        await asyncio.sleep(0.001)
    assert await send == Position(1, 1)


async def test_a_newer_description_is_asked_for_and_a_removed_node_left(stage: Stage) -> None:
    client = await stage.opened()
    stage.cluster.version = 2
    del stage.cluster.members[2]
    for shard in stage.cluster.shards:
        shard.nodes.remove(3)
    stage.b.push(newest=2)
    await stage.b.expect("cluster")
    stage.b.push(cluster=stage.cluster)
    await until(lambda: not stage.c.is_connected)
    assert (await client.ready()).version == 2


async def test_the_new_nodes_of_a_shard_that_moves_are_dialled(stage: Stage) -> None:
    stage.cluster.shards[SHARD].nodes.remove(3)
    client = stage.client()
    client.resume("chat").cancel()
    await stage.a.open()
    await stage.a.call("resume")
    assert not stage.c.hellos
    stage.a.push(placed=pb.Placed(nodes=[1, 2, 3]))
    await until(lambda: stage.c.is_connected)


async def test_a_node_is_who_it_says_it_is(stage: Stage) -> None:
    client, _hold = await stage.holding()
    # Node 4 has taken node 2's address, and leads. The client dials that address for node 2.
    stage.b.number, stage.cluster.version, stage.cluster.last_node = 4, 2, 4
    stage.cluster.members[1].id = 4
    stage.b.writer.close()
    await until(lambda: len(stage.b.hellos) == 2)
    stage.b.push(route=pb.Route(shard=SHARD, term=2, leader=4))
    await stage.b.open(term=2)
    await stage.b.call("reattach")
    assert len(stage.b.hellos) == 2 and (await client.ready()).version == 2


async def test_a_node_of_another_cluster_is_not_used(stage: Stage) -> None:
    client = await stage.opened()
    stage.cluster.id, stage.cluster.version = 100, 9
    for node in stage.nodes:
        node.writer.close()
    await until(lambda: len(stage.a.hellos) >= 3)
    with pytest.raises(Refused, match="WRONG_CLUSTER"):
        await client.send("chat", "x", timeout=0.05)
    assert (await client.ready()).id == 99


async def test_connecting_says_why_it_failed_and_tries_every_server(stage: Stage) -> None:
    dead = [f"127.0.0.1:{port}" for port in free_ports(3)]
    with pytest.raises(Refused, match=r"no node was reached; 127\.0\.0\.1"):
        await runnel.Client(dead, timeout=0.5)
    with pytest.raises(Refused, match="not host:port"):
        runnel.Client("localhost")
    async with runnel.Client(",".join([*dead, stage.a.address])):
        pass


async def test_a_node_that_lacks_the_group_is_believed_only_if_the_description_agrees(stage: Stage) -> None:
    stage.cluster.topics.add(name="default").groups.add(name="default")
    client = await stage.opened()
    pool = client.join()
    stage.a.answer(await stage.a.call("join"), refused=error(Code.UNKNOWN_TOPIC))
    again = await stage.a.call("join")

    del stage.cluster.topics[:]
    stage.cluster.version += 1
    stage.a.push(cluster=stage.cluster)
    stage.a.answer(again, refused=error(Code.UNKNOWN_TOPIC))
    assert (await failure(anext(aiter(pool))))[1] == Code.UNKNOWN_TOPIC


async def test_one_refusal_of_the_token_is_not_final(stage: Stage) -> None:
    # As if a load balancer had first picked the one node with a wrong clock.
    stage.a.refusals = 1
    await stage.client()
