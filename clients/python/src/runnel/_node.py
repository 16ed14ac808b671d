"""Questions for one node about itself.

Each takes a connection of its own and needs no leader, for they matter most when the cluster is unwell.
With `node`, the question is for the member with that id, and whichever node is at `address` relays it.
"""

from __future__ import annotations

import asyncio

from . import _records as records
from ._bearer import Bearer, TokenOption, source_of
from ._connection import Dialer, new_client_id
from ._engine import Engine, Settings
from ._errors import Refused
from ._limits import MAX_UINT32, integer, seconds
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
    return await _ask(
        pb.Request(status=pb.StatusRequest()), address, node, timeout, Tls.of(tls, tls_name), token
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
    return await _ask(pb.Request(vouch=pb.Empty()), address, node, timeout, Tls.of(tls, tls_name), token)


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
    return await _ask(pb.Request(salvage=order), address, node, timeout, Tls.of(tls, tls_name), token)


async def _ask(
    request: pb.Request, address: str, node: int | None, timeout: float, tls: Tls | None, token: TokenOption
) -> pb.NodeStatus:
    timeout = seconds(timeout)
    relay_to = 0 if node is None else integer("a node's id", node, 1, MAX_UINT32)
    try:
        text = await asyncio.wait_for(Bearer(source_of(token)).provide(), timeout)
    except Exception as error:
        raise Refused(Code.UNAUTHENTICATED, f"no access token was provided: {error}") from error

    def write(call: int, _: float, timeout: float) -> bytes:
        return records.ask(
            call, timeout, address, relay_to, new_client_id(), text, request.SerializeToString()
        )

    engine = Engine(Settings(Dialer(tls), timeout))
    status: asyncio.Future[pb.NodeStatus] = engine.loop.create_future()
    try:
        return await engine.call(status, None, None, write)
    finally:
        engine.abort()
