"""The readers that go on by themselves pass each answer's generation to their next follow.

A first answer is changed to name a generation that the cluster has never had, as after a salvage that has
undone it. The real broker must then refuse the next follow. The Rust process tests make real salvages.
"""

from __future__ import annotations

import asyncio
import dataclasses
import subprocess
import uuid
from pathlib import Path

import pytest
from cluster import PATIENCE, PROGRAM, Cluster, free_ports
from stage import Stage, at, error

import runnel
from runnel._values import generation_of
from runnel.turns import Turns
from runnel.wire import runnel_pb2 as pb


async def test_a_tail_is_told(stage: Stage) -> None:
    messages = (await stage.opened()).tail("chat")
    taking = asyncio.ensure_future(anext(messages))
    page = pb.Followed(messages=[pb.Message(position=at(1))], after=at(0), end=at(1), generation=7)
    stage.a.answer(await stage.a.call("follow"), followed=page)
    assert generation_of((await taking).position) == 7

    taking = asyncio.ensure_future(anext(messages))
    second = await stage.a.call("follow")
    assert (second.follow.after, second.follow.generation) == (at(1), 7)
    stage.a.answer(second, refused=error(pb.NOT_HELD))
    with pytest.raises(runnel.Refused, match="NOT_HELD"):
        await taking


async def test_a_tail_from_an_undone_position_is_refused(client: runnel.Client) -> None:
    name = uuid.uuid4().hex
    with pytest.raises(runnel.Refused, match="restored or salvaged"):
        await anext(client.tail(name, await client.send(name, "before"), generation=7))


async def test_a_watcher_gets_a_new_snapshot(client: runnel.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    turns = await Turns.open(client, f"turns-{uuid.uuid4().hex}")
    await turns.send("c", "hello")
    write = client._engine.on_write
    real, undone = (pb.Follow(generation=it, await_creation=True).SerializeToString() for it in (0, 7))

    def write_undone_once(connection: int, data: bytes) -> None:
        if real in data:
            monkeypatch.undo()
        write(connection, data.replace(real, undone))

    monkeypatch.setattr(client._engine, "on_write", write_undone_once)
    events = turns.watch("c")
    first, second = [await asyncio.wait_for(anext(events), PATIENCE) for _ in range(2)]
    await events.aclose()
    assert (first["type"], second) == ("snapshot", first)


async def test_only_the_reader_of_an_undone_page_is_told(client: runnel.Client) -> None:
    name = uuid.uuid4().hex
    await client.append(name, ["first", "second"])
    page = await client.read(name, limit=1)
    undone = dataclasses.replace(page, generation=7).next_start
    assert undone == page.next_start == page.end
    assert [it.text for it in (await client.read(name, page.next_start)).messages] == ["second"]
    with pytest.raises(runnel.Refused, match="salvage"):
        await client.read(name, undone)
    with pytest.raises(runnel.Refused, match="salvage"):
        await anext(client.replay(name, page.end, generation=7))


async def test_a_generation_without_a_position_is_ignored(client: runnel.Client) -> None:
    name = uuid.uuid4().hex
    await client.send(name, "first")
    answer = await client.follow(name, generation=runnel.ANY_GENERATION)
    assert [it.text for it in answer.messages] == ["first"]


async def test_after_a_restore_only_positions_with_their_generation_are_met(tmp_path: Path) -> None:
    archive, address = str(tmp_path / "archive"), f"127.0.0.1:{free_ports(1)[0]}"
    with Cluster(tmp_path, shards=1) as original:
        async with original.client() as client:
            await client.send("chat", "kept")
            subprocess.run([PROGRAM, "backup", "--to", archive], env=original.environment(), check=True)
            lost = (await client.append("chat", "lost")).end
    data = ["--data", str(tmp_path / "restored")]
    restore = [PROGRAM, "restore", "--as-copy", "--from", archive, "--address", address, *data]
    subprocess.run(restore, check=True)
    with subprocess.Popen([PROGRAM, "serve", "--listen", address, *data]) as node:
        try:
            async with runnel.Client(address, timeout=PATIENCE) as client:
                await check_stored_position(client, lost)
        finally:
            node.kill()


async def check_stored_position(client: runnel.Client, lost: runnel.Position) -> None:
    appended, info = await client.append("chat", "new"), await client.inspect("chat")
    page, followed = await client.read("chat"), await client.follow("chat")
    assert info.last is not None and followed.end is not None
    await client.skip("chat", page.messages[0])
    for call in (
        lambda: client.append("chat", "x", expected_last=lost),
        lambda: client.append("chat", "x", expected_unread=lost),
        lambda: client.skip("chat", lost),
    ):
        with pytest.raises(runnel.Refused) as refusal:
            await call()
        assert refusal.value.code == runnel.Code.NOT_HELD
    ends = [appended.end, info.last, page.end, followed.end]
    for fresh in [*ends, page.messages[-1].position, followed.messages[-1].position]:
        assert fresh == lost
        await client.append("chat", expected_last=fresh, expected_unread=fresh)
    await client.append("chat", expected_last=lost, generation=info.generation)
    await client.skip("chat", page.messages[-1])
    await check_commits(client)


async def check_commits(client: runnel.Client) -> None:
    async with client.attach("chat") as hold:
        bare = await client.send("chat", "later")
        with pytest.raises(runnel.Refused, match="restored"):
            await hold.commit(bare)
        await hold.commit((await client.read("chat")).end)
        await client.send("chat", "delivered")
        await hold.commit(await hold.next())
    bare, lease = await client.send("chat", "last"), await client.lease("chat")
    for call in (lease.follow, lease.commit, lambda it: lease.suspend(0, commit=it)):
        with pytest.raises(runnel.Refused, match="restored"):
            await call(bare)
    after = (await lease.follow()).next_after
    assert not (await lease.follow(after)).messages
    await lease.commit(after)
    assert (await client.inspect("chat")).groups["default"].unread == 0
