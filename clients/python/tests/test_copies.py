"""Two copies of one client, after a fork or from a snapshot of a machine."""

from __future__ import annotations

import functools
import subprocess
import sys

import pytest
from cluster import PATIENCE, Cluster, until
from stage import Stage, error, failure

import runnel
from runnel import Code, Unknown
from runnel._connection import new_client_id

# The child uses the client that it has inherited, on the event loop that it has inherited, while the parent
# has deliveries waiting in its sockets. Then it makes a client of its own.
FORKING = """
import asyncio, ctypes, os, sys, runnel

channel = sys.argv[1]
loop = asyncio.new_event_loop()

async def start():
    client = await runnel.Client()
    await client.send(channel, "before")
    return client, await client.attach(channel)

async def use_inherited():
    for use in (lambda: client.send(channel, "inherited"), hold.next):
        try:
            await use()
        except runnel.Error as error:
            print(type(error).__name__, error.code.name, flush=True)
    async with runnel.Client() as own:
        await own.send(channel, "child")
    await asyncio.sleep(0.1)

async def go_on():
    await client.send(channel, "parent")
    print(*[(await hold.next()).text for _ in range(3)])

client, hold = loop.run_until_complete(start())
child = ctypes.PyDLL(None).fork() if channel == "fork-in-c" else os.fork()
if child == 0:
    loop.run_until_complete(use_inherited())
    os._exit(0)
os.waitpid(child, 0)
loop.run_until_complete(go_on())
"""


@pytest.mark.parametrize("channel", ["fork-in-python", "fork-in-c"])
def test_a_forked_child_fails_clearly_and_leaves_its_parent_alone(cluster: Cluster, channel: str) -> None:
    command = [sys.executable, "-c", FORKING, channel]
    done = subprocess.run(
        command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE
    )
    assert done.stdout.splitlines() == [
        "Refused CLIENT_COPIED",
        "HoldLost CLIENT_COPIED",
        "before child parent",
    ], done.stderr


async def test_copies_from_a_snapshot_both_store_the_same_message(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("runnel._client.new_client_id", functools.cache(new_client_id))
    async with cluster.client() as original:
        copy = cluster.client()
        async with copy:
            sends = [await client.send("snapshot", "same") for client in (original, copy, original, copy)]
    assert [position.seq for position in sends] == [1, 2, 3, 4]


async def test_a_client_that_is_told_that_it_is_a_copy_takes_a_new_id(stage: Stage) -> None:
    client, hold = await stage.holding()
    sends = [client.send("chat", "same") for _ in range(2)]
    assert (await stage.a.call("send")).salt != (await stage.a.call("send")).salt
    stage.a.push(fatal=error(Code.CLIENT_COPIED))
    assert [await failure(send) for send in sends] == 2 * [(Unknown, Code.CLIENT_COPIED)]
    assert await failure(hold.next()) == (runnel.HoldLost, Code.CLIENT_COPIED)

    await until(lambda: all(len(node.hellos) == 2 for node in stage.nodes))
    assert all(node.hellos[0].client != node.hellos[1].client for node in stage.nodes)
    done = client.resume("chat")
    await stage.a.open(session=8)
    stage.a.answer(await stage.a.call("resume"))
    await done
