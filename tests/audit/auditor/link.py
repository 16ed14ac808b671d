"""Connections to single nodes."""

import asyncio
import os
import socket
import struct

from . import credentials, wire
from .record import now

REQUESTS_PER_FRAME = 3  # of up to 1 MiB each, where a frame holds 4
# Linux's `tcp_info`, as far as `tcpi_bytes_acked`, in which the SYN counts as one.
BYTES_ACKED = struct.Struct("120xQ")
# In the act `relays` the filter hides the nodes from the clients' host, so the audit's own connections come from this one.
OPERATOR = "127.0.0.2"


def source():
    return (OPERATOR, 0) if "AUDIT_OPERATOR" in os.environ else None


def balancer():
    """The address at which this process's clients must ask for relays, if it has been given one."""
    return os.environ.get("AUDIT_BALANCER")


async def ask_node(address, request):
    """Greets a node and returns its first `welcome` or `status`, or None if it gives none."""

    async def converse():
        options = {"ssl": credentials.tls(), "local_addr": source()}
        reader, writer = await asyncio.open_connection(*address.rsplit(":", 1), **options)
        try:
            hello = {"client": os.urandom(16), **credentials.hello("operator")}
            writer.write(wire.MAGIC + wire.frame([{"hello": hello}, {"status": {}}]))
            while True:
                size = int.from_bytes(await reader.readexactly(4), "big")
                for event in wire.decode("ServerFrame", await reader.readexactly(size)).get("events", ()):
                    if request in event:
                        return event[request]
        finally:
            writer.close()

    try:
        return await asyncio.wait_for(converse(), 2)
    except (OSError, EOFError, asyncio.TimeoutError):
        return None


class Link(asyncio.Protocol):
    """One connection to one address. Its node is whoever the `Welcome` says."""

    def __init__(self, client, host, dialled, relay_to):
        self.relay_to = relay_to
        self.client, self.host, self.node = client, host, None
        self.dialled = self.greeted = self.unacknowledged = dialled
        self.received, self.waiting = bytearray(), []
        self.heard = self.pinged = self.renewed = now()
        self.closed = asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport
        hello = {"client": self.client.id, "name": self.client.name, "cluster_id": self.client.cluster["id"]}
        hello |= {"relay_to": self.relay_to} if self.relay_to else {}
        transport.write(wire.MAGIC + wire.frame([{"hello": hello | credentials.hello(self.client.name)}]))
        self.greeted = now()

    def watch_hello(self):
        """Notes the last time at which the node's machine had acknowledged no byte of the greeting."""
        if not self.node and not self.transport.is_closing():
            time, connection = now(), self.transport.get_extra_info("socket")
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, BYTES_ACKED.size)
            if BYTES_ACKED.unpack(info)[0] <= 1:
                self.unacknowledged = time

    def note_fatal(self, error):
        self.watch_hello()
        self.client.record.write(
            "fatal",
            **{"client": self.client.name, "host": self.host, "welcomed": bool(self.node), "relay_to": self.relay_to},
            **{"code": wire.CODES[error.get("code", 0)], "message": error.get("message", b"").decode()},
            **{"dialled": self.dialled, "greeted": self.greeted, "unacknowledged": self.unacknowledged},
        )

    def renew(self, time):
        if self.node and credentials.folder() and time - self.renewed > credentials.RENEW_AFTER:
            self.renewed = time
            self.send({"renew": credentials.token(self.client.name)})

    def send(self, request):
        if not self.waiting:
            asyncio.get_running_loop().call_soon(self.flush)
        self.waiting.append(request)

    def flush(self):
        requests, self.waiting = self.waiting, []
        if not self.transport.is_closing():
            starts = range(0, len(requests), REQUESTS_PER_FRAME)
            self.transport.write(b"".join(wire.frame(requests[at : at + REQUESTS_PER_FRAME]) for at in starts))

    def data_received(self, data):
        self.heard = now()
        self.received += data
        while len(self.received) >= (end := 4 + int.from_bytes(self.received[:4], "big")):
            body = bytes(self.received[4:end])
            del self.received[:end]
            for event in wire.decode("ServerFrame", body).get("events", ()):
                for kind, fields in event.items():
                    self.client.handle(self, kind, fields)

    def connection_lost(self, error):
        self.closed.set()
