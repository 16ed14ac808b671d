"""The cluster as the client knows it, and its connections: at most one to each node, kept up once wanted.

A node is known by what its `Welcome` says, not by the address that reached it. When no node is connected,
or those that are lead nowhere, the configured servers and the other members are tried in turn. So the
client finds a cluster whose nodes have all been replaced, if any address that it knows still answers.
"""

from __future__ import annotations

import asyncio
import copy
import logging
import random
import zlib
from bisect import bisect_right
from dataclasses import dataclass

from ._connection import Connection, Dialer, Owner
from ._errors import Refused
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster
from .wire.codes import Code

# The pause before connecting again. It doubles with each failure in a row, up to the longest.
FIRST_BACKOFF = 0.02
LONGEST_BACKOFF = 1.0
CONTROL_SHARD = 0
REMOVED = "it has been removed from the cluster"

log = logging.getLogger("runnel")


def channel_hash(topic: bytes, channel: bytes) -> int:
    return zlib.crc32((topic or b"default") + b"\0" + channel) * 0x9E3779B1 & 0xFFFFFFFF


class Description:
    """One version of the cluster's description, arranged for looking things up."""

    def __init__(self, cluster: Cluster) -> None:
        # A copy, or it would keep the whole frame that it came in.
        self.cluster = copy.deepcopy(cluster)
        self.addresses = {member.id: member.address for member in cluster.members}
        self.nodes = {shard.id: [*shard.nodes, *shard.leaving] for shard in cluster.shards}
        self.data_shards = [shard.id for shard in cluster.shards[1:]]
        self._first_hashes = [shard.first_hash for shard in cluster.shards[1:]]

    def shard_of(self, topic: bytes, channel: bytes) -> int | None:
        after = bisect_right(self._first_hashes, channel_hash(topic, channel))
        return self.data_shards[after - 1] if after else None

    def has_removed(self, node: int) -> bool:
        return node <= self.cluster.last_node and node not in self.addresses


@dataclass
class _Peer:
    connection: Connection | None = None
    retry: asyncio.TimerHandle | None = None
    backoff: float = FIRST_BACKOFF

    def end_backoff(self) -> None:
        if self.retry is not None:
            self.retry.cancel()
            self.retry = None


class Nodes:
    def __init__(self, owner: Owner, dialer: Dialer, servers: list[str]) -> None:
        self.description: Description | None = None
        # The newest leader that has been heard of for each shard: its term and its node.
        self.leaders: dict[int, tuple[int, int]] = {}
        self.connections: dict[Connection, None] = {}
        self._owner, self._dialer, self._servers = owner, dialer, servers
        self._is_closed = False
        self._peers: dict[int, _Peer] = {}
        # Its own, so that an application's seed does not make all clients come back in step.
        self._random = random.Random()
        self._turn = self._random.randrange(len(servers))
        # A server that fails is followed by the next at once, until each has had a try.
        self._untried = len(servers)
        # Why the latest connection ended, to explain calls that find no node.
        self._trouble: str | None = None

    def unavailable(self) -> str:
        if self._trouble is None:
            return ""
        what = "no leader answered by the deadline" if self.description else "no node was reached"
        return f"{what}; {self._trouble}"

    def welcomed(self, node: int) -> Connection | None:
        peer = self._peers.get(node)
        return peer.connection if peer and peer.connection and peer.connection.is_welcomed else None

    def is_connected(self) -> bool:
        return any(connection.is_welcomed for connection in self.connections)

    def want(self, node: int) -> None:
        """Connects to a node, and keeps connecting from now on."""
        if node not in self._peers:
            self.connect_now(node)

    def connect_now(self, node: int) -> None:
        """Connects to a node unless that is under way, cutting short any back-off."""
        peer = self._peers.setdefault(node, _Peer())
        if peer.connection is None:
            peer.end_backoff()
            if self.description and node in self.description.addresses and not self._is_closed:
                peer.connection = self._connect(self.description.addresses[node], node)
            else:
                del self._peers[node]

    def explore(self) -> None:
        """Tries the next of the configured servers, and of the members that are not wanted anyway."""
        members = self.description.addresses if self.description else {}
        addresses = self._servers + [address for node, address in members.items() if node not in self._peers]
        in_use = {connection.address for connection in self.connections}
        self._untried = max(self._untried - 1, 0)
        for _ in addresses:
            self._turn = (self._turn + 1) % len(addresses)
            if addresses[self._turn] not in in_use:
                self._connect(addresses[self._turn], None)
                return

    def learn(self, cluster: Cluster) -> bool:
        """Keeps a description if it is newer, and says whether it was."""
        if self.description and self.description.cluster.version >= cluster.version:
            return False
        self.description = description = Description(cluster)
        for peer in [self._peers.pop(node) for node in list(self._peers) if description.has_removed(node)]:
            peer.end_backoff()
            if peer.connection is not None:
                peer.connection.close(REMOVED)
        return True

    def ask_for_newest(self) -> bool:
        """Asks one node for the description, if any has told of a newer one. Says whether it did."""
        connection = max(self.connections, key=lambda connection: connection.newest, default=None)
        if not (connection and self.description and connection.newest > self.description.cluster.version):
            return False
        connection.newest = 0
        connection.send(pb.Request(cluster=pb.Empty()))
        return True

    def welcome(self, connection: Connection, welcome: pb.Welcome) -> bool:
        """Makes a connection the one to its node, unless there is one. Says whether to heed the welcome."""
        ours, has_cluster = self.description, welcome.HasField("cluster")
        if ours is None and not has_cluster:
            connection.close(Refused(Code.BAD_FRAME, "it did not describe its cluster"))
        elif ours and has_cluster and ours.cluster.id != welcome.cluster.id:
            connection.close(
                Refused(Code.WRONG_CLUSTER, "it belongs to another cluster; check the addresses")
            )
        elif ours and ours.has_removed(welcome.node):
            connection.close(REMOVED)
        else:
            self._adopt(connection, welcome.node)
            self._trouble = None
            return True
        return False

    def forget(self, connection: Connection, cause: Refused) -> None:
        """A connection has ended. Sees to its replacement."""
        if connection not in self.connections:
            return
        del self.connections[connection]
        whom = connection.address if connection.node is None else f"node {connection.node}"
        self._trouble = f"{whom}: {cause.message if cause.code == Code.UNAVAILABLE else cause}"
        log.debug("no connection to %s", self._trouble)
        if connection.node in self._peers:
            self._back_off(connection.node)
        elif connection.node is None and self._untried and not self.is_connected():
            self.explore()

    def close(self) -> None:
        """Ends every connection for good."""
        self._is_closed = True
        for peer in self._peers.values():
            peer.end_backoff()
        connections, self.connections, self._peers = self.connections, {}, {}
        for connection in connections:
            connection.close("the client has been closed")

    def _adopt(self, connection: Connection, node: int) -> None:
        if self.welcomed(node):
            return connection.close("that node is connected already")
        meant, connection.node, connection.is_welcomed = connection.node, node, True
        if meant is not None and meant != node:
            self._back_off(meant)
        earlier = self._peers.get(node, _Peer())
        earlier.end_backoff()
        self._peers[node] = _Peer(connection)
        if earlier.connection not in (None, connection):
            del self.connections[earlier.connection]
            earlier.connection.close("another connection was faster")

    def _connect(self, address: str, node: int | None) -> Connection:
        connection = Connection(self._owner, self._dialer, address, node)
        self.connections[connection] = None
        return connection

    def _back_off(self, node: int) -> None:
        peer = self._peers[node]
        pause = self._random.uniform(peer.backoff / 2, peer.backoff)
        peer.connection, peer.backoff = None, min(2 * peer.backoff, LONGEST_BACKOFF)
        peer.retry = asyncio.get_running_loop().call_later(pause, self.connect_now, node)
