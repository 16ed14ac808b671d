"""The cluster as the client knows it, and its connections: at most one to each node, kept up once wanted.

A node is known by what its `Welcome` says, not by the address that reached it. When no node is connected,
or those that are lead nowhere, the configured servers and the other members are tried in turn. So the
client finds a cluster whose nodes have all been replaced, if any address that it knows still answers.

A node that cannot be reached at its own address is reached through a relay, which is any other node. The
direct path is dialled as if there were no relays, and wins whenever it works.
"""

from __future__ import annotations

import asyncio
import copy
import logging
import random
import zlib
from bisect import bisect_right
from dataclasses import dataclass, field

from ._connection import Connection, Dialer, Owner
from ._errors import Refused
from ._fallback import Fallback
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster
from .wire.codes import Code

# The pause before connecting again. It doubles with each failure in a row, up to the longest.
FIRST_BACKOFF = 0.02
LONGEST_BACKOFF = 1.0
# The longest pause before the direct path is tried again, while a relay works.
RELAYED_BACKOFF = 10.0
# With this many relayed attempts under way, a node gets one at a time. Otherwise a large cluster that falls
# silent would cost a client seven sockets a node, and more open files than it may have.
MAX_OVERLAPPING_RELAYS = 16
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
    # The direct connection, which may still await its `Welcome`.
    connection: Connection | None = None
    # The relayed connection that the node has welcomed. There is none while it has welcomed a direct one.
    relayed: Connection | None = None
    fallback: Fallback = field(default_factory=Fallback)
    retry: asyncio.TimerHandle | None = None
    backoff: float = FIRST_BACKOFF
    was_welcomed: bool = False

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
        # How many welcomes came from a node that had welcomed the client before.
        self.reconnects = 0
        self._owner, self._dialer, self._servers = owner, dialer, servers
        self._is_closed = False
        self._peers: dict[int, _Peer] = {}
        # Its own, so that an application's seed does not make all clients come back in step.
        self._random = random.Random()
        self._turn = self._random.randrange(len(servers))
        # Where this client begins among the relays, so that clients spread over them.
        self._first_relay = self._random.randrange(1 << 16)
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
        if peer is None:
            return None
        return peer.connection if peer.connection and peer.connection.is_welcomed else peer.relayed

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

    def connect_to_leader(self, node: int) -> None:
        """A node has become a leader. Connects to it without delay, by every path that may work."""
        if not self.welcomed(node):
            self.connect_now(node)
            if node in self._peers and self._peers[node].fallback.hurry_if_indirect():
                self._relay_at_once(node)

    def sweep_relays(self, waiting_shards: list[int]) -> None:
        """Tries relays for the nodes that have no responsive connection, and most often for these shards'."""
        shards = self.description.nodes if self.description else {}
        urgent = {node for shard in waiting_shards for node in shards.get(shard, [])}
        urgent |= {self.leaders[shard][1] for shard in waiting_shards if shard in self.leaders}
        for node, peer in self._peers.items():
            present = self.welcomed(node)
            if not peer.fallback.sweep(present is not None and present.is_responsive(), node in urgent):
                continue
            if present:
                # Whatever has silenced this connection may have silenced others, which are then no relays.
                for connection in self.connections:
                    connection.ping()
            # While no node at all is connected, `explore` looks for one.
            if (not present or peer.fallback.may_replace()) and self.is_connected():
                self._relay(node)
                if peer.fallback.is_bypass_due():
                    self._bypass_balancer(node)

    def explore(self) -> None:
        """Tries the next of the configured servers, and of the members that are not wanted anyway."""
        members = self.description.addresses if self.description else {}
        addresses = self._servers + [address for node, address in members.items() if node not in self._peers]
        in_use = {connection.address for connection in self.connections if connection.occupies_address()}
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
        for node in [node for node in self._peers if description.has_removed(node)]:
            self._peers.pop(node).end_backoff()
            for connection in self._connections_to(node):
                connection.close(REMOVED)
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
        whom += f" through {connection.address}" if connection.is_relayed else ""
        self._trouble = f"{whom}: {cause.message if cause.code == Code.UNAVAILABLE else cause}"
        log.debug("no connection to %s", self._trouble)
        if connection.node in self._peers:
            self._replace(connection, connection.node)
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

    def _replace(self, lost: Connection, node: int) -> None:
        peer = self._peers[node]
        if lost is peer.connection:
            self._back_off(node)
        elif lost is peer.relayed:
            peer.relayed = None
            self.connect_now(node)
        if lost.is_welcomed:
            peer.fallback.handle_loss(was_direct=lost.address == self._address_of(node))
        self._relay_at_once(node)

    def _adopt(self, connection: Connection, node: int) -> None:
        meant, was_relayed, present = connection.node, connection.is_relayed, self.welcomed(node)
        # A node that does not know the target answers for itself.
        is_relayed = was_relayed and meant == node
        is_direct = not was_relayed and meant == node
        peer = self._peers.setdefault(node, _Peer())
        if present:
            replaces_silent = is_relayed and not present.is_responsive() and peer.fallback.may_replace()
            if not (is_direct or replaces_silent):
                return connection.close("that node is connected already")
        # A direct attempt goes on beside a relayed connection. Every other connection to the node ends.
        others = [
            other
            for other in self._connections_to(node)
            if other is not connection and (not is_relayed or other.is_relayed or other.is_welcomed)
        ]
        connection.node, connection.is_welcomed, connection.is_relayed = node, True, is_relayed
        if meant is not None and meant != node and not was_relayed:
            self._back_off(meant)
        self.reconnects += peer.was_welcomed
        peer.was_welcomed = True
        peer.fallback.handle_welcome(has_replaced_silent=is_relayed and present is not None)
        if is_relayed:
            peer.relayed = connection
            if present and present is peer.connection:
                self._back_off(node)
        else:
            peer.end_backoff()
            peer.connection, peer.relayed, peer.backoff = connection, None, FIRST_BACKOFF
        for other in others:
            del self.connections[other]
            other.close("another connection has replaced it")

    def _relay_at_once(self, node: int) -> None:
        """Tries a relay without waiting for a sweep, if the node is not expected to be reached directly."""
        is_under_way = any(other.is_welcomed or other.is_relayed for other in self._connections_to(node))
        peer = self._peers.get(node)
        if peer and not is_under_way and self.is_connected() and peer.fallback.take_immediate_attempt():
            self._relay(node)

    def _relay(self, node: int) -> None:
        """Asks the next relay for a connection to a node.

        Relays are sought at the addresses that work at present, and only if there are none at the configured
        servers. A load balancer's address counts like any other.
        """
        attempts = [each.node for each in self.connections if each.is_relayed and not each.is_welcomed]
        if len(attempts) >= MAX_OVERLAPPING_RELAYS and node in attempts:
            return
        own, fallback = {self._address_of(node)}, self._peers[node].fallback
        working = {connection.address for connection in self.connections if connection.is_responsive()}
        if addresses := sorted(working - own or set(self._servers) - own):
            fallback.turn += 1
            address = addresses[(self._first_relay + fallback.turn) % len(addresses)]
            self._connect(address, node).is_relayed = True

    def _bypass_balancer(self, node: int) -> None:
        """Asks a node that has answered through a load balancer to be a relay, at its own address.

        The balancer may lead mostly to nodes that are cut off from this client. There is no need if some
        node's own address is in use already.
        """
        addresses = self.description.addresses if self.description else {}
        responsive = [each for each in self.connections if each.is_responsive()]
        if any(each.address in addresses.values() for each in responsive):
            return
        for each in responsive:
            if not each.is_relayed and each.node in addresses:
                self._connect(addresses[each.node], node).is_relayed = True
                return

    def _address_of(self, node: int) -> str | None:
        return self.description.addresses.get(node) if self.description else None

    def _connections_to(self, node: int) -> list[Connection]:
        return [connection for connection in self.connections if connection.node == node]

    def _connect(self, address: str, node: int | None) -> Connection:
        connection = Connection(self._owner, self._dialer, address, node)
        self.connections[connection] = None
        return connection

    def _back_off(self, node: int) -> None:
        peer = self._peers[node]
        longest = RELAYED_BACKOFF if peer.relayed else peer.backoff
        pause = self._random.uniform(longest / 2, longest)
        peer.connection, peer.backoff = None, min(2 * peer.backoff, LONGEST_BACKOFF)
        peer.retry = asyncio.get_running_loop().call_later(pause, self.connect_now, node)
