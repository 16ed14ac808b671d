"""Connects to one of a name's addresses. asyncio's race would look the name up on a shared thread."""

from __future__ import annotations

import asyncio
import random
import socket

# How many seconds an address may be silent before the next is tried beside it, as in RFC 8305.
HEAD_START = 0.25


async def race(addresses: list[str], port: int) -> socket.socket:
    """Connects to whichever numeric address answers first.

    Their order is random, because a frozen node still accepts connections, and could get every attempt.
    """
    # The shared generator may have been seeded by the application, whose numbers this must not change.
    untried = random.SystemRandom().sample(addresses, len(addresses))
    attempts: set[asyncio.Task[socket.socket]] = set()
    failure: BaseException = OSError("the name has no address")
    try:
        while untried or attempts:
            if untried:
                attempts.add(asyncio.create_task(_connect(untried.pop(), port)))
            patience = HEAD_START if untried else None
            ended, _ = await asyncio.wait(attempts, timeout=patience, return_when=asyncio.FIRST_COMPLETED)
            for attempt in ended:
                attempts.remove(attempt)
                if (error := attempt.exception()) is None:
                    return attempt.result()
                failure = error
        raise failure
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.cancelled() and attempt.exception() is None:
                attempt.result().close()


async def _connect(address: str, port: int) -> socket.socket:
    # asyncio turns Nagle's algorithm off only if the socket names its protocol.
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    connected = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        connected.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connected, (address, port))
    except BaseException:
        connected.close()
        raise
    return connected
