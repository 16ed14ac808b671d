"""One connection: how it is made, and how its bytes reach the core."""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
import ipaddress
import os
import re
import socket
import ssl
import time
from collections import deque
from dataclasses import dataclass, field
from typing import Protocol, cast

from . import _records as records
from ._addresses import race
from ._errors import Refused
from ._spawning import DaemonThread, reporting_to_loop, unpatched
from ._tls import Tls, explain
from .wire.codes import Code

# The most that one read takes. Left to itself, asyncio has the system map and unmap 256 KiB for each.
READ_BYTES = 64 << 10
# An attempt to connect may not outlast a lookup of so many seconds, so its answer is kept for the next.
SLOW_LOOKUP = 1.0
# That is longer than any pause between attempts.
ANSWER_LIFETIME = 15.0


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 1 << 16):
        raise Refused(Code.BAD_REQUEST, f"the server {address!r} is not host:port")
    return host.strip("[]"), int(port)


def check_cluster_id(text: str | None) -> str:
    """Checks an id as `runnel cluster status` shows it. `None` means `$RUNNEL_CLUSTER`, and empty any."""
    text = os.environ.get("RUNNEL_CLUSTER", "") if text is None else text
    if not (isinstance(text, str) and re.fullmatch("(?!0{16})[0-9a-fA-F]{16}|", text)):
        raise Refused(Code.BAD_REQUEST, f"{text!r} is not a cluster's id, which is 16 hexadecimal digits")
    return text


def new_client_id() -> bytes:
    """16 random bytes. The time is mixed in, since copies of a machine may draw the same random numbers."""
    return hashlib.sha256(os.urandom(16) + time.time_ns().to_bytes(16, "big")).digest()[:16]


@dataclass
class Dialer:
    """Opens every socket of a client."""

    tls: Tls | None = None
    # The names that are being looked up. Attempts share a lookup, so a slow resolver gets one thread a name.
    _lookups: dict[str, asyncio.Future[object]] = field(default_factory=dict, init=False)
    # The answers of slow lookups, each with the end of its life.
    _kept: dict[str, tuple[list[str], float]] = field(default_factory=dict, init=False)

    async def dial(self, address: str, protocol: asyncio.BaseProtocol) -> None:
        """Looks the name up, and races its addresses. asyncio sets TCP_NODELAY."""
        host, port = split_address(address)
        context, name = (self.tls.context(), self.tls.name or host) if self.tls else (None, None)
        connected = await race(await self._look_up(host), port)
        await asyncio.get_running_loop().create_connection(
            lambda: protocol, sock=connected, ssl=context, server_hostname=name
        )

    async def _look_up(self, host: str) -> list[str]:
        """asyncio would use its default executor, all of whose threads may be waiting for this client."""
        with contextlib.suppress(ValueError):
            return [str(ipaddress.ip_address(host))]
        addresses, until = self._kept.get(host, ([], 0.0))
        if time.monotonic() < until:
            return addresses
        lookup = self._lookups.get(host)
        if lookup is None or lookup.done():
            run, lookup = reporting_to_loop(lambda: self._resolve(host), "the lookup")
            # All the attempts that wait for it may be given up, and then its error is of no interest.
            lookup.add_done_callback(asyncio.Future.exception)
            DaemonThread("runnel-lookup").run(run)
            self._lookups[host] = lookup
        await asyncio.wait([lookup])
        return cast("list[str]", lookup.result())

    def _resolve(self, host: str) -> list[str]:
        began = time.monotonic()
        # gevent's own lookup would give this thread a hub, and a pool of further threads.
        found = unpatched(socket, "getaddrinfo")(host, None, type=socket.SOCK_STREAM)
        addresses = list(dict.fromkeys(str(address[0]) for *_, address in found))
        if time.monotonic() - began >= SLOW_LOOKUP:
            self._kept[host] = (addresses, time.monotonic() + ANSWER_LIFETIME)
        return addresses


class Owner(Protocol):
    """What a connection asks of the driver that has opened it."""

    loop: asyncio.AbstractEventLoop
    notices: deque[bytes]

    def exchange(self, command: bytes = b"") -> None: ...
    def on_flush_wanted(self) -> None: ...


class Connection(asyncio.BufferedProtocol):
    def __init__(self, driver: Owner, id: int, dialer: Dialer, address: str) -> None:
        self._driver, self._id = driver, id
        self._is_closed = False
        self._transport: asyncio.Transport | None = None
        self._buffer = memoryview(bytearray(READ_BYTES))
        self._dialling = driver.loop.create_task(self._dial(dialer, address))

    def write(self, data: bytes) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(data)

    def close(self) -> None:
        self._is_closed = True
        self._dialling.cancel()
        if self._transport is not None:
            self._transport.abort()

    def disown(self) -> None:
        """Lets go of the socket in a forked child, without disturbing the parent, which shares it.

        Closing the transport would remove the socket from the selector, which the parent shares too. So the
        descriptor is pointed at the null device instead, and the child can neither read nor write the socket.
        """
        transport, self._transport = self._transport, None
        shared = transport.get_extra_info("socket") if transport else None
        if shared is not None and shared.fileno() >= 0:
            with open(os.devnull, "rb") as null:
                os.dup2(null.fileno(), shared.fileno(), inheritable=False)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # Other event loops have transports that only look like asyncio's.
        self._transport = cast(asyncio.Transport, transport)
        if self._is_closed:
            self._transport.abort()
        else:
            self._driver.exchange(records.connected(self._id))

    def connection_lost(self, exc: Exception | None) -> None:
        self._report_end(str(exc or ""))

    def eof_received(self) -> None:
        self._report_end()

    def pause_writing(self) -> None:
        # This comes during a write, and so in the middle of a batch of events.
        self._driver.notices.append(records.congested(self._id, True))

    def resume_writing(self) -> None:
        self._driver.notices.append(records.congested(self._id, False))
        self._driver.on_flush_wanted()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._driver.exchange(records.received(self._id, self._buffer[:nbytes].tobytes()))

    async def _dial(self, dialer: Dialer, address: str) -> None:
        # An eager task starts inside the constructor, before the driver knows of this connection.
        await asyncio.sleep(0)
        try:
            await dialer.dial(address, self)
        except ssl.SSLError as error:
            self._report_end(explain(error))
        except (OSError, ValueError, RuntimeError, Refused) as error:
            self._report_end(str(error))

    def _report_end(self, cause: str = "") -> None:
        if not self._is_closed:
            self._driver.exchange(records.disconnected(self._id, cause or "the node closed the connection"))
