"""The client on event loops that the application has set up in its own way, against scripted nodes."""

from __future__ import annotations

import asyncio
import concurrent.futures
import threading
from collections.abc import Coroutine
from typing import Any

from cluster import PATIENCE, until
from stage import Stage

import runnel
from runnel.wire import runnel_pb2 as pb


async def test_names_are_looked_up_while_the_default_executor_is_busy(stage: Stage) -> None:
    loop, is_over = asyncio.get_running_loop(), threading.Event()
    loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
    busy = loop.run_in_executor(None, is_over.wait)
    try:
        (await runnel.Client(stage.a.address.replace("127.0.0.1", "localhost"), timeout=PATIENCE)).abort()
    finally:
        is_over.set()
        await busy


def start_eagerly(loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, Any], **options: Any) -> Any:
    """Runs the first step of the client's own tasks at once, as Python 3.12's `eager_task_factory` does."""
    if getattr(work, "__qualname__", "") not in ("Bearer._ask", "Connection._dial"):
        return asyncio.Task(work, loop=loop, **options)
    try:
        assert work.send(None) is None
    except StopIteration:
        return asyncio.Task(asyncio.sleep(0), loop=loop)
    return asyncio.Task(work, loop=loop, **options)


async def test_a_token_is_renewed_when_tasks_start_eagerly(stage: Stage) -> None:
    factory: Any = getattr(asyncio, "eager_task_factory", start_eagerly)
    asyncio.get_running_loop().set_task_factory(factory)
    tokens = iter(["first", "second"])
    await stage.client(token=lambda: next(tokens))
    await until(lambda: stage.a.is_connected)
    stage.a.push(renewed=pb.Renewed(expires_in=100))
    assert (await stage.a.expect("renew")).renew == "second"
