"""One connection: how it is made, its frames, and whether it is alive.

It holds no calls, only the sessions that have some. They are encoded when the socket can take them, so a
stalled socket costs no memory, and a call that never left can be refused.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import hashlib
import ipaddress
import os
import re
import socket
import ssl
import threading
import time
from collections import OrderedDict
from dataclasses import dataclass, field
from typing import Protocol, cast

from google.protobuf.message import DecodeError

from ._addresses import race
from ._errors import Refused, refusal
from ._limits import MAX_FRAME_BYTES
from ._tls import Tls, explain
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster
from .wire.codes import Code

PREAMBLE = b"RUNNELC\x02"
# One frame takes no further requests past this size.
FULL_FRAME_BYTES = 256 << 10
# The most that one read takes. Left to itself, asyncio has the system map and unmap 256 KiB for each.
READ_BYTES = 64 << 10
# Silence is counted in sweeps and not in time, so that a client that was itself paused, or whose loop was
# blocked, does not blame its nodes.
SWEEP = 0.25
# 1 s: a connection that owes an answer and is silent for longer is pinged.
SUSPECT_SWEEPS = 4
# 3 s: a connection is dead if it takes longer to welcome the client, or to react to a ping.
DEAD_SWEEPS = 12
# 1 s: a server that takes longer to welcome the client is dialled again meanwhile. It may be a load balancer
# that has picked a frozen node.
REDIAL_SWEEPS = 4
# 5 s: a connection on which nothing was sent for this long is pinged.
KEEP_ALIVE_SWEEPS = 20


def until_sweep(time_of_day: float) -> float:
    """All clients sweep on the same quarters of a second, so that an idle node wakes once for many pings."""
    return 1.5 * SWEEP - (time_of_day + SWEEP / 2) % SWEEP


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 1 << 16):
        raise Refused(Code.BAD_REQUEST, f"the server {address!r} is not host:port")
    return host.strip("[]"), int(port)


def parse_cluster_id(text: str | None) -> int:
    """Reads an id as `runnel cluster status` shows it. `None` means `$RUNNEL_CLUSTER`, and empty gives 0."""
    text = os.environ.get("RUNNEL_CLUSTER", "") if text is None else text
    if not (isinstance(text, str) and re.fullmatch("(?!0{16})[0-9a-fA-F]{16}|", text)):
        raise Refused(Code.BAD_REQUEST, f"{text!r} is not a cluster's id, which is 16 hexadecimal digits")
    return int(text or "0", 16)


def new_client_id() -> bytes:
    """16 random bytes. The time is mixed in, since copies of a machine may draw the same random numbers."""
    return hashlib.sha256(os.urandom(16) + time.time_ns().to_bytes(16, "big")).digest()[:16]


def _resolve(host: str, lookup: concurrent.futures.Future[list[str]]) -> None:
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        lookup.set_result(list(dict.fromkeys(str(address[0]) for *_, address in found)))
    except Exception as error:
        lookup.set_exception(error)


@dataclass
class Dialer:
    """Opens every socket of a client, and introduces the client on it."""

    name: str = ""
    tls: Tls | None = None
    # The only cluster that the client may speak to, or 0.
    cluster_id: int = 0
    # Shards recognise retries by this.
    client: bytes = field(default_factory=new_client_id)
    # The names that are being looked up. Attempts share a lookup, so a slow resolver gets one thread a name.
    _lookups: dict[str, concurrent.futures.Future[list[str]]] = field(default_factory=dict, init=False)

    async def dial(self, address: str, protocol: asyncio.BaseProtocol) -> None:
        """Looks the name up each time, and races its addresses. asyncio sets TCP_NODELAY."""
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
        lookup = self._lookups.get(host)
        if lookup is None or lookup.done():
            lookup = concurrent.futures.Future()
            # A future that is running stays as it is when one of the attempts is cancelled.
            lookup.set_running_or_notify_cancel()
            threading.Thread(target=_resolve, args=(host, lookup), name="runnel-lookup", daemon=True).start()
            self._lookups[host] = lookup
        return await asyncio.wrap_future(lookup)

    def hello(self, cluster: Cluster | None, token: str, relay_to: int | None = None) -> pb.Hello:
        hello = pb.Hello(client=self.client, name=self.name, access_token=token, relay_to=relay_to)
        hello.cluster_id = self.cluster_id
        if cluster is not None:
            hello.cluster_id, hello.cluster_version = cluster.id, cluster.version
        return hello


class Owner(Protocol):
    """Hears of all that happens to a connection."""

    def handle_connected(self, connection: Connection) -> None: ...
    def handle_event(self, connection: Connection, kind: str | None, event: pb.Event) -> None: ...
    def handle_disconnected(self, connection: Connection, cause: Refused) -> None: ...


class Source(Protocol):
    """Has requests for a connection."""

    def fill(self, connection: Connection, frame: pb.ClientFrame, room: int) -> int:
        """Adds requests until about `room` bytes are used, and returns the room that is left."""


class Connection(asyncio.BufferedProtocol):
    def __init__(self, owner: Owner, dialer: Dialer, address: str, node: int | None) -> None:
        self.address = address
        # Whom it is meant to reach, if anyone in particular. Once it is welcomed, whom it has reached.
        self.node = node
        # Whether the node at `address` is asked to relay the connection to `node`.
        self.is_relayed = False
        self.is_established = False
        # The access token that was in its `Hello`, and the one that it was given last.
        self.first_token: str | None = None
        self.token: str | None = None
        self.is_welcomed = False
        # The node has said that a restore has replaced the client's cluster.
        self.is_cluster_replaced = False
        self.is_closed = False
        # Set before each sweep if the node owes an answer.
        self.is_awaited = False
        # The version of the description that the node has told of, until it is asked for.
        self.newest = 0
        self._owner = owner
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._buffer = memoryview(bytearray(READ_BYTES))
        # The start of a frame whose end has not arrived.
        self._received = bytearray()
        # What belongs to no session. It goes first.
        self._frame = pb.ClientFrame()
        self._sources: OrderedDict[Source, None] = OrderedDict()
        self._is_flush_due = False
        self._is_full = False
        self._silent_sweeps = 0
        self._unused_sweeps = 0
        self._is_pinged = False
        self._dialling = self._loop.create_task(self._dial(dialer))

    def send(self, request: pb.Request) -> None:
        self._frame.requests.append(request)
        self._flush_soon()

    def enlist(self, source: Source) -> None:
        """Notes that a session has something to send."""
        self._sources[source] = None
        self._flush_soon()

    def close(self, cause: Refused | str) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._dialling.cancel()
        if self._transport is not None:
            self._transport.abort()
        if isinstance(cause, str):
            cause = Refused(Code.UNAVAILABLE, cause)
        self._owner.handle_disconnected(self, cause)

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

    def is_responsive(self) -> bool:
        """Whether the node has welcomed the client, and has not left a ping unanswered for a whole sweep."""
        return self.is_welcomed and not (self._is_pinged and self._silent_sweeps > 0)

    def occupies_address(self) -> bool:
        """Whether a second connection to the same address would be of no use for finding a node."""
        return not self.is_relayed and (self.is_welcomed or self._silent_sweeps < REDIAL_SWEEPS)

    def ping(self) -> None:
        """Pings the node, unless a ping or the `Welcome` is already awaited."""
        if self.is_welcomed and not self._is_pinged:
            self._is_pinged, self._silent_sweeps, self._unused_sweeps = True, 0, 0
            self.send(pb.Request(ping=pb.Empty()))

    def sweep(self) -> None:
        """Pings if it is time to, and closes if that has been in vain."""
        is_awaited, self.is_awaited = self.is_awaited, False
        self._unused_sweeps += 1
        self._silent_sweeps += 1
        if self._is_pinged or not self.is_welcomed:
            if self._silent_sweeps > DEAD_SWEEPS:
                self.close("it does not answer")
            return
        if not is_awaited:
            self._silent_sweeps = 0
        if self._silent_sweeps > SUSPECT_SWEEPS or self._unused_sweeps >= KEEP_ALIVE_SWEEPS:
            self.ping()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # Other event loops have transports that only look like asyncio's.
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed:
            self._transport.abort()
        else:
            self._transport.write(PREAMBLE)
            self.is_established = True
            self._owner.handle_connected(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc or "the node closed the connection"))

    def eof_received(self) -> None:
        self.close("the node closed the connection")

    def pause_writing(self) -> None:
        self._is_full = True

    def resume_writing(self) -> None:
        self._is_full = False
        self._flush_soon()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._silent_sweeps, self._is_pinged = 0, False
        received = self._received
        received += self._buffer[:nbytes]
        while len(received) >= 4 and not self.is_closed:
            end = 4 + int.from_bytes(received[:4], "big")
            if end > 4 + MAX_FRAME_BYTES:
                self.close(Refused(Code.BAD_FRAME, "the bytes received are not a Runnel frame"))
            elif end > len(received):
                return
            else:
                frame = bytes(received[4:end])
                del received[:end]
                self._handle_frame(frame)

    def _handle_frame(self, frame: bytes) -> None:
        try:
            events = pb.ServerFrame.FromString(frame).events
        except DecodeError:
            return self.close(Refused(Code.BAD_FRAME, "the bytes received are not a Runnel frame"))
        for event in events:
            kind = event.WhichOneof("kind")
            if kind == "fatal":
                self.is_cluster_replaced = event.fatal.HasField("replaced_by")
                self.close(refusal(event.fatal))
            if self.is_closed:
                return
            self._owner.handle_event(self, kind, event)

    async def _dial(self, dialer: Dialer) -> None:
        # An eager task starts inside the constructor, before the owner knows of this connection.
        await asyncio.sleep(0)
        try:
            await dialer.dial(self.address, self)
        except ssl.SSLError as error:
            self.close(explain(error))
        except (OSError, ValueError, RuntimeError, Refused) as error:
            self.close(str(error) or "the node closed the connection")

    def _flush_soon(self) -> None:
        """Whatever else is asked for in this turn of the loop goes in the same frame."""
        if not self._is_flush_due:
            self._is_flush_due = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._is_flush_due = False
        transport = self._transport
        while transport is not None and not self._is_full and not transport.is_closing():
            frame, room = self._frame, FULL_FRAME_BYTES
            while room > 0 and self._sources:
                source, _ = self._sources.popitem(last=False)
                room = source.fill(self, frame, room)
                if room <= 0:
                    self._sources[source] = None
            if not frame.requests:
                return
            self._frame, self._unused_sweeps = pb.ClientFrame(), 0
            encoded = frame.SerializeToString()
            transport.write(len(encoded).to_bytes(4, "big") + encoded)
