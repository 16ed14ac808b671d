"""Questions for one node about itself.

Each takes a connection of its own and needs no leader, for they matter most when the cluster is unwell.
With `node`, the question is for the member with that id, and whichever node is at `address` relays it.
"""

from __future__ import annotations

import asyncio

from ._bearer import TokenOption, provide, source_of
from ._connection import Connection, Dialer
from ._errors import Refused, Unknown
from ._limits import seconds
from ._tls import Tls, TlsOption
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Salvage
from .wire.codes import Code


async def node_status(
    address: str,
    *,
    node: int | None = None,
    timeout: float = 10.0,
    tls: TlsOption = None,
    tls_name: str | None = None,
    token: TokenOption = None,
) -> pb.NodeStatus:
    """Asks the node at `address` for its state, its replicas and its counters.

    Through a load balancer, give its address, and the id of the node to ask in `node`.
    """
    return await _Question(Dialer(tls=Tls.of(tls, tls_name)), pb.Request(status=pb.StatusRequest())).ask(
        address, node, timeout, token
    )


async def vouch(
    address: str,
    *,
    node: int | None = None,
    timeout: float = 10.0,
    tls: TlsOption = None,
    tls_name: str | None = None,
    token: TokenOption = None,
) -> pb.NodeStatus:
    """Gives a waiting node an operator's word that its disk is current, and returns its status.

    Vouching for a disk that was rolled back can lose acknowledged messages.
    """
    return await _Question(Dialer(tls=Tls.of(tls, tls_name)), pb.Request(vouch=pb.Empty())).ask(
        address, node, timeout, token
    )


async def salvage(
    address: str,
    order: Salvage,
    *,
    node: int | None = None,
    timeout: float = 10.0,
    tls: TlsOption = None,
    tls_name: str | None = None,
    token: TokenOption = None,
) -> pb.NodeStatus:
    """Orders a node to have its cluster go on without majorities that are lost, and returns its status.

    This can lose acknowledged messages. `runnel cluster salvage` works out such an order.
    """
    return await _Question(Dialer(tls=Tls.of(tls, tls_name)), pb.Request(salvage=order)).ask(
        address, node, timeout, token
    )


class _Question:
    def __init__(self, dialer: Dialer, request: pb.Request) -> None:
        self._dialer, self._request = dialer, request
        self._is_sent = False
        self._token = ""
        self._answer: asyncio.Future[pb.NodeStatus] = asyncio.get_running_loop().create_future()

    async def ask(self, address: str, node: int | None, timeout: float, token: TokenOption) -> pb.NodeStatus:
        timeout = seconds(timeout)
        try:
            self._token = await asyncio.wait_for(provide(source_of(token)), timeout)
        except Exception as error:
            raise Refused(Code.UNAUTHENTICATED, f"no access token was provided: {error}") from error
        connection = Connection(self, self._dialer, address, node)
        timer = self._answer.get_loop().call_later(
            timeout, connection.close, "no answer came by the deadline"
        )
        try:
            return await self._answer
        finally:
            timer.cancel()
            connection.close("the question has been answered")

    def handle_connected(self, connection: Connection) -> None:
        connection.send(pb.Request(hello=self._dialer.hello(None, self._token, connection.node)))

    def handle_event(self, connection: Connection, kind: str | None, event: pb.Event) -> None:
        if kind == "welcome" and connection.node not in (None, event.welcome.node):
            connection.close(f"node {event.welcome.node} answers, and knows no node {connection.node}")
        elif kind == "welcome":
            # Only now, since a node takes little before it knows who is asking.
            self._is_sent = True
            connection.send(self._request)
        elif kind == "status" and not self._answer.done():
            self._answer.set_result(event.status)

    def handle_disconnected(self, connection: Connection, cause: Refused) -> None:
        if not self._answer.done():
            has_no_answer = cause.code in (Code.UNAVAILABLE, Code.BAD_FRAME)
            is_unknown = has_no_answer and self._is_sent and not self._request.HasField("status")
            failure = Unknown if is_unknown else Refused
            self._answer.set_exception(failure(cause.code, f"{connection.address}: {cause.message}"))
