"""No function that gives tokens can hold up a client."""

from __future__ import annotations

import asyncio
import subprocess
import sys
import threading

import pytest
from cluster import PATIENCE, Cluster, until
from stage import Stage

import runnel
from runnel._bearer import Bearer


async def test_a_call_ends_while_a_plain_function_blocks(stage: Stage) -> None:
    may_answer, has_answered = threading.Event(), threading.Event()

    def provide() -> str:
        may_answer.wait(PATIENCE)
        has_answered.set()
        return "late"

    with pytest.raises(runnel.Refused):
        await stage.client(token=provide).send("chat", "a", timeout=0.1)
    assert not has_answered.is_set()
    may_answer.set()
    await until(lambda: stage.a.hellos)
    assert stage.a.hellos[0].access_token == "late"


async def test_a_plain_function_s_late_answer_counts(monkeypatch: pytest.MonkeyPatch) -> None:
    calls: list[threading.Event] = []

    def provide() -> str:
        calls.append(may_answer := threading.Event())
        may_answer.wait(PATIENCE)
        return str(calls.index(may_answer))

    bearer = Bearer(provide)
    for _ in range(2):
        with monkeypatch.context() as patch, pytest.raises(TimeoutError):
            patch.setattr("runnel._bearer.PATIENCE", 0.1)
            await bearer.provide()
    await until(lambda: calls)
    calls[0].set()
    assert (await bearer.provide(), len(calls)) == ("0", 1)


async def test_a_plain_function_that_hangs_is_called_again(monkeypatch: pytest.MonkeyPatch) -> None:
    has_hung, may_end = threading.Event(), threading.Event()

    def provide() -> str:
        if has_hung.is_set():
            return "second"
        has_hung.set()
        may_end.wait()
        return "first"

    bearer = Bearer(provide)
    for _ in range(3):
        with monkeypatch.context() as patch, pytest.raises(TimeoutError):
            patch.setattr("runnel._bearer.PATIENCE", 0.01)
            await bearer.provide()
    await until(has_hung.is_set)
    assert await bearer.provide() == "second"
    may_end.set()


async def test_a_function_that_was_cancelled_is_asked_again(stage: Stage) -> None:
    troubles = [asyncio.CancelledError()]

    async def provide() -> str:
        if troubles:
            raise troubles.pop()
        return "second"

    stage.a.refusals = 1
    await stage.client(token=provide).ready()
    assert stage.a.hellos[0].access_token == "second"


# Only the client's own thread can end the send while the function blocks unknown to gevent.
GEVENT_SCRIPT = """
import _thread
lock = _thread.allocate_lock()
import gevent.monkey; gevent.monkey.patch_all()
import runnel.blocking

lock.acquire()
client = runnel.blocking.Client(token=lambda: str(lock.acquire(timeout=20) or print("stuck")))
try:
    client.send("chat", "a", timeout=0.1)
except runnel.Refused:
    print("refused")
client.abort()
"""


def test_a_plain_function_has_a_real_thread_under_gevent(cluster: Cluster) -> None:
    command = [sys.executable, "-c", GEVENT_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, "refused\n"), ran.stderr


GEVENT_SOCKET_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all()
import asyncio, gevent
from runnel._bearer import Bearer

hubs = []
bearer = Bearer(lambda: str(hubs.append(gevent.get_hub())))
for _ in range(3):
    asyncio.run(bearer.provide())
print(len(set(hubs)))
"""
GEVENT_LOOKUP_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all(select=False)
import os, runnel.blocking

with runnel.blocking.Client(os.environ["RUNNEL_SERVERS"].replace("127.0.0.1", "localhost")) as client:
    print(client.send("found-by-name", "a").seq)
"""
# Two threads that both made the first hub could recurse in its imports, or wait for each other.
GEVENT_FIRST_HUB_SCRIPT = """
import gevent.monkey; gevent.monkey.patch_all(select=False)
from gevent._hub_local import get_hub_if_exists
import runnel.blocking

assert get_hub_if_exists() is None
client = runnel.blocking.Client()
print(int(get_hub_if_exists() is not None))
client.abort()
"""


def test_gevent_has_its_first_hub_before_the_client_has_a_thread(cluster: Cluster) -> None:
    command = [sys.executable, "-c", GEVENT_FIRST_HUB_SCRIPT]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, "1\n"), ran.stderr


@pytest.mark.parametrize("script", [GEVENT_SOCKET_SCRIPT, GEVENT_LOOKUP_SCRIPT], ids=["token", "lookup"])
def test_blocking_work_has_one_real_thread_under_gevent(script: str, cluster: Cluster) -> None:
    command = [sys.executable, "-c", script]
    ran = subprocess.run(command, env=cluster.environment(), capture_output=True, text=True, timeout=PATIENCE)
    assert (ran.returncode, ran.stdout) == (0, "1\n"), ran.stderr
