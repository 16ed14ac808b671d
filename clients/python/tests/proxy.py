"""A TCP proxy for the tests, which has closed every socket and ended every task when its block ends."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import socket
import time
from collections.abc import AsyncIterator, Coroutine
from typing import Any

from runnel._connection import split_address


@contextlib.asynccontextmanager
async def proxy(targets: list[str], port: int = 0, one_way: float = 0) -> AsyncIterator[str]:
    """Gives each connection to the next target, healthy or not, and delays each byte by `one_way` seconds.

    It uses bare sockets, since `asyncio.Server` leaks a connection that arrives just as the server closes.
    """
    loop, turns = asyncio.get_running_loop(), itertools.cycle(targets)
    connections: list[asyncio.Task[None]] = []

    def accept() -> None:
        with contextlib.suppress(BlockingIOError, ConnectionError):
            near, _ = listener.accept()
            connections.append(asyncio.create_task(_forward(near, next(turns), one_way)))
            # A task that is cancelled before its first step runs none of its code.
            connections[-1].add_done_callback(lambda _: near.close())

    with socket.create_server(("127.0.0.1", port)) as listener:
        listener.setblocking(False)
        loop.add_reader(listener, accept)
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            loop.remove_reader(listener)
            await _end(connections)


async def _forward(near: socket.socket, target: str, one_way: float) -> None:
    with socket.socket() as far, contextlib.suppress(OSError):
        for end in (near, far):
            end.setblocking(False)
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.sleep(2 * one_way)
        await asyncio.get_running_loop().sock_connect(far, split_address(target))
        await _until_one_ends(_carry(near, far, one_way), _carry(far, near, one_way))


async def _carry(source: socket.socket, sink: socket.socket, one_way: float) -> None:
    """Returns once all that the source sent before its end has been passed on."""
    loop, on_the_line = asyncio.get_running_loop(), asyncio.Queue[tuple[float, bytes]]()

    async def receive() -> None:
        with contextlib.suppress(OSError):
            while data := await loop.sock_recv(source, 1 << 16):
                on_the_line.put_nowait((time.monotonic() + one_way, data))
                # A read that need not wait lets no other task run.
                await asyncio.sleep(0)
        on_the_line.put_nowait((0, b""))

    receiving = asyncio.create_task(receive())
    try:
        while (item := await on_the_line.get())[1]:
            if (delay := item[0] - time.monotonic()) > 0:
                await asyncio.sleep(delay)
            await loop.sock_sendall(sink, item[1])
    finally:
        await _end([receiving])


async def _until_one_ends(*works: Coroutine[Any, Any, None]) -> None:
    tasks = [asyncio.create_task(work) for work in works]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        await _end(tasks)


async def _end(tasks: list[asyncio.Task[None]]) -> None:
    """Cancels the tasks, waits for all of them, and raises what any of them raised."""
    for task in tasks:
        task.cancel()
    for outcome in await asyncio.gather(*tasks, return_exceptions=True):
        if isinstance(outcome, Exception):
            raise outcome
