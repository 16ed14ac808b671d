"""One connection that follows no rules, and keeps all that it is sent."""

import asyncio
import contextlib
import os

from . import credentials, wire

# Hostile callers have a host of their own, since the limits on connections go by host.
HOST = "127.0.0.99"
PATIENCE = 2
TROUBLE = (OSError, EOFError, asyncio.TimeoutError)


def code(error):
    return wire.CODES[error.get("code", 0)]


class Caller:
    """An asynchronous context in which losing the connection, or waiting in vain, just ends the block."""

    def __init__(self, host=HOST):
        self.host, self.events, self.writer = host, [], None

    async def __aenter__(self):
        return self

    async def __aexit__(self, kind, *_):
        if self.writer:
            self.writer.transport.abort()
        return bool(kind) and issubclass(kind, TROUBLE)

    async def dial(self, address, certificate=None, plain=False):
        options = {"ssl": None if plain else credentials.tls(certificate), "local_addr": (self.host, 0)}
        opening = asyncio.open_connection(*address.rsplit(":", 1), **options)
        self.reader, self.writer = await asyncio.wait_for(opening, PATIENCE)

    def greet(self, token, client=None):
        hello = {"client": client or os.urandom(16), "name": "intruder", "access_token": token}
        self.writer.write(wire.MAGIC + wire.frame([{"hello": hello}]))

    def send(self, *requests):
        if not self.writer.is_closing():
            self.writer.write(wire.frame(requests))

    async def hear(self):
        size = int.from_bytes(await self.reader.readexactly(4), "big")
        events = wire.decode("ServerFrame", await self.reader.readexactly(size)).get("events", ())
        self.events += [pair for event in events for pair in event.items()]

    async def until(self, *kinds, count=1, patience=PATIENCE):
        async with asyncio.timeout(patience):
            while len(self.heard(*kinds)) < count:
                await self.hear()
        return self.heard(*kinds)[count - 1]

    async def rest_of_bytes(self, patience=PATIENCE):
        received = b""
        with contextlib.suppress(*TROUBLE):
            async with asyncio.timeout(patience):
                while part := await self.reader.read(1 << 16):
                    received += part
        return received

    def heard(self, *kinds):
        return [fields for kind, fields in self.events if kind in kinds]

    def summary(self):
        fatal = self.heard("fatal")
        return {"heard": sorted({kind for kind, _ in self.events}), "fatal": code(fatal[0]) if fatal else None}


async def fetch(host, route, token, body=None, source=HOST):
    """The status and the whole answer of one HTTPS request, or None and nothing."""
    async with Caller(source) as caller:
        await caller.dial(f"{host}:7480")
        lines = [f"{'POST' if body else 'GET'} {route} HTTP/1.0", f"Host: {host}:7480", "Runnel-Console: 1"]
        lines += ["Content-Type: application/json", f"Content-Length: {len(body or '')}"]
        lines += [f"Authorization: Bearer {token}"] * bool(token)
        caller.writer.write("\r\n".join([*lines, "", body or ""]).encode())
        if answer := await caller.rest_of_bytes(2 * PATIENCE):
            return int(answer.split()[1]), answer.partition(b"\r\n\r\n")[2]
    return None, b""
