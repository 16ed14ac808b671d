/**
 * The cluster as the client knows it, and its connections: at most one to each node, kept up once wanted.
 *
 * A node is known by what its `Welcome` says, not by the address that reached it. When no node is
 * connected, or those that are lead nowhere, the configured servers and the other members are tried in
 * turn. So the client finds a cluster whose nodes have all been replaced, if any address still answers.
 *
 * A node that cannot be reached at its own address is reached through a relay, which is any other node. The
 * direct path is dialled as if there were no relays, and wins whenever it works.
 */

import { Connection, type Owner } from "./connection.js";
import { Description } from "./description.js";
import type { Dialer } from "./dialer.js";
import { Refused } from "./errors.js";
import { Fallback } from "./fallback.js";
import type { Cluster } from "./wire/cluster.js";
import type { Welcome } from "./wire/runnel.js";

/** The pause before connecting again. It doubles with each failure in a row, up to the longest. */
const FIRST_BACKOFF_MS = 20;
const LONGEST_BACKOFF_MS = 1000;
/** The longest pause before the direct path is tried again, while a relay works. */
const RELAYED_BACKOFF_MS = 10_000;
/**
 * With this many relayed attempts under way, a node gets one at a time. Otherwise a large cluster that falls
 * silent would cost a client seven sockets a node, and more open files than it may have.
 */
const MAX_OVERLAPPING_RELAYS = 16;
const REMOVED = "it has been removed from the cluster";

class Peer {
  /** The direct connection, which may still await its `Welcome`. */
  connection?: Connection;
  /** The relayed connection that the node has welcomed. There is none while it has welcomed a direct one. */
  relayed?: Connection;
  readonly fallback = new Fallback();
  retry?: NodeJS.Timeout;
  backoff = FIRST_BACKOFF_MS;
  wasWelcomed = false;
}

export class Nodes {
  description: Description | undefined;
  /** The newest leader that has been heard of for each shard. */
  readonly leaders = new Map<number, { term: bigint; node: number }>();
  readonly connections = new Set<Connection>();
  /** How many welcomes came from a node that had welcomed the client before. */
  reconnects = 0;
  readonly #peers = new Map<number, Peer>();
  #isClosed = false;
  #turn: number;
  /** Where this client begins among the relays, so that clients spread over them. */
  readonly #firstRelay = Math.floor(Math.random() * 2 ** 16);
  /** A server that fails is followed by the next at once, until each has had a try. */
  #untried: number;
  /** Why the latest connection ended, to explain calls that find no node. */
  #trouble: string | undefined;

  constructor(
    private readonly owner: Owner,
    private readonly dialer: Dialer,
    private readonly servers: readonly string[],
  ) {
    this.#turn = Math.floor(Math.random() * servers.length);
    this.#untried = servers.length;
  }

  unavailable(): Refused {
    const what = this.description ? "no leader answered by the deadline" : "no node was reached";
    return new Refused("UNAVAILABLE", this.#trouble && `${what}; ${this.#trouble}`);
  }

  welcomed(node: number): Connection | undefined {
    const peer = this.#peers.get(node);
    return peer?.connection?.isWelcomed ? peer.connection : peer?.relayed;
  }

  isConnected(): boolean {
    return [...this.connections].some((connection) => connection.isWelcomed);
  }

  /** Connects to a node, and keeps connecting from now on. */
  want(node: number): void {
    if (!this.#peers.has(node)) this.connectNow(node);
  }

  /** Connects to a node unless that is under way, cutting short any back-off. */
  connectNow(node: number): void {
    const peer = this.#peers.get(node) ?? new Peer();
    const address = this.description?.addresses.get(node);
    if (peer.connection) return;
    clearTimeout(peer.retry);
    if (address === undefined || this.#isClosed) {
      this.#peers.delete(node);
    } else {
      this.#peers.set(node, peer);
      peer.connection = this.#connect(address, node);
    }
  }

  /** A node has become a leader. Connects to it without delay, by every path that may work. */
  connectToLeader(node: number): void {
    if (this.welcomed(node)) return;
    this.connectNow(node);
    if (this.#peers.get(node)?.fallback.hurryIfIndirect()) this.#relayAtOnce(node);
  }

  /** Tries relays for the nodes that have no responsive connection, and most often for these shards'. */
  sweepRelays(waitingShards: number[]): void {
    const urgent = new Set(
      waitingShards.flatMap((shard) => [
        this.leaders.get(shard)?.node,
        ...(this.description?.nodes.get(shard) ?? []),
      ]),
    );
    for (const [node, { fallback }] of this.#peers) {
      const present = this.welcomed(node);
      if (!fallback.sweep(present?.isResponsive() ?? false, urgent.has(node))) continue;
      // Whatever has silenced this connection may have silenced others, which would then be no use as relays.
      if (present) for (const connection of this.connections) connection.ping();
      // While no node at all is connected, `explore` looks for one.
      if ((!present || fallback.mayReplace()) && this.isConnected()) {
        this.#relay(node, fallback);
        if (fallback.isBypassDue()) this.#bypassBalancer(node);
      }
    }
  }

  /** Tries the next of the configured servers, and of the members that are not wanted anyway. */
  explore(): void {
    const members = [...(this.description?.addresses ?? [])].filter(([node]) => !this.#peers.has(node));
    const addresses = [...this.servers, ...members.map(([, address]) => address)];
    const occupants = [...this.connections].filter((connection) => connection.occupiesAddress());
    const inUse = new Set(occupants.map((connection) => connection.address));
    this.#untried = Math.max(this.#untried - 1, 0);
    for (let left = addresses.length; left > 0; left--) {
      this.#turn = (this.#turn + 1) % addresses.length;
      const address = addresses[this.#turn]!;
      if (!inUse.has(address)) return void this.#connect(address);
    }
  }

  /** Keeps a description if it is newer, and then returns it. */
  learn(cluster: Cluster): Description | undefined {
    if (this.description && this.description.cluster.version >= cluster.version) return undefined;
    const description = (this.description = new Description(cluster));
    for (const [node, peer] of [...this.#peers].filter(([node]) => description.hasRemoved(node))) {
      this.#peers.delete(node);
      clearTimeout(peer.retry);
      for (const connection of this.#connectionsTo(node)) connection.close(REMOVED);
    }
    return description;
  }

  /** Asks one node for the description, if any has told of a newer one. Says whether it did. */
  askForNewest(): boolean {
    let best: Connection | undefined;
    for (const connection of this.connections) {
      if (connection.newest > (best?.newest ?? this.description?.cluster.version ?? 0n)) best = connection;
    }
    if (!best) return false;
    best.newest = 0n;
    best.send({ $case: "cluster", value: {} });
    return true;
  }

  /** Makes a connection the one to its node, unless there is one. Says whether to heed the welcome. */
  welcome(connection: Connection, { node, cluster }: Welcome): boolean {
    const ours = this.description;
    if (!ours && !cluster) {
      connection.close(new Refused("BAD_FRAME", "it did not describe its cluster"));
    } else if (ours && cluster && ours.cluster.id !== cluster.id) {
      connection.close(new Refused("WRONG_CLUSTER", "it belongs to another cluster; check the addresses"));
    } else if (ours?.hasRemoved(node)) {
      connection.close(REMOVED);
    } else {
      this.#adopt(connection, node);
      this.#trouble = undefined;
      return true;
    }
    return false;
  }

  /** A connection has ended. Sees to its replacement. */
  forget(connection: Connection, cause: Refused): void {
    if (!this.connections.delete(connection)) return;
    const { node, address, isRelayed } = connection;
    const whom = node === undefined ? address : `node ${node}${isRelayed ? ` through ${address}` : ""}`;
    this.#trouble = `${whom}: ${cause.message}`;
    if (node !== undefined) this.#replace(connection, node);
    else if (this.#untried && !this.isConnected()) this.explore();
  }

  /** Ends every connection for good. */
  close(): void {
    this.#isClosed = true;
    for (const peer of this.#peers.values()) clearTimeout(peer.retry);
    this.#peers.clear();
    for (const connection of this.connections) {
      this.connections.delete(connection);
      connection.close("the client has been closed");
    }
  }

  #replace(lost: Connection, node: number): void {
    const peer = this.#peers.get(node);
    if (!peer) return;
    if (lost === peer.connection) {
      this.#backOff(node);
    } else if (lost === peer.relayed) {
      peer.relayed = undefined;
      this.connectNow(node);
    }
    if (lost.isWelcomed) peer.fallback.handleLoss(lost.address === this.description?.addresses.get(node));
    this.#relayAtOnce(node);
  }

  #adopt(connection: Connection, node: number): void {
    const { node: meant, isRelayed: wasRelayed } = connection;
    // A node that does not know the target answers for itself.
    const isRelayed = wasRelayed && meant === node;
    const isDirect = !wasRelayed && meant === node;
    const present = this.welcomed(node);
    const peer = this.#peers.get(node) ?? new Peer();
    const replacesSilent = isRelayed && !present?.isResponsive() && peer.fallback.mayReplace();
    if (present && !isDirect && !replacesSilent) return connection.close("that node is connected already");
    // A direct attempt goes on beside a relayed connection. Every other connection to the node ends.
    const others = this.#connectionsTo(node).filter(
      (other) => other !== connection && (!isRelayed || other.isRelayed || other.isWelcomed),
    );
    if (meant !== undefined && meant !== node && !wasRelayed) this.#backOff(meant);
    connection.node = node;
    connection.isWelcomed = true;
    connection.isRelayed = isRelayed;
    this.#peers.set(node, peer);
    if (peer.wasWelcomed) this.reconnects++;
    peer.wasWelcomed = true;
    peer.fallback.handleWelcome(isRelayed && present !== undefined);
    if (isRelayed) {
      peer.relayed = connection;
      if (present && present === peer.connection) this.#backOff(node);
    } else {
      clearTimeout(peer.retry);
      peer.connection = connection;
      peer.relayed = undefined;
      peer.backoff = FIRST_BACKOFF_MS;
    }
    for (const other of others) {
      this.connections.delete(other);
      other.close("another connection has replaced it");
    }
  }

  /** Tries a relay without waiting for a sweep, if the node is not expected to be reachable directly. */
  #relayAtOnce(node: number): void {
    const isUnderWay = this.#connectionsTo(node).some((other) => other.isWelcomed || other.isRelayed);
    const fallback = this.#peers.get(node)?.fallback;
    if (!isUnderWay && this.isConnected() && fallback?.takeImmediateAttempt()) this.#relay(node, fallback);
  }

  /**
   * Asks the next relay for a connection to a node. Relays are sought at the addresses that work at present,
   * and only if there are none at the configured servers. A load balancer's address counts like any other.
   */
  #relay(node: number, fallback: Fallback): void {
    const attempts = [...this.connections].filter((each) => each.isRelayed && !each.isWelcomed);
    if (attempts.length >= MAX_OVERLAPPING_RELAYS && attempts.some((each) => each.node === node)) return;
    const isOther = (address: string) => address !== this.description?.addresses.get(node);
    const responsive = [...this.connections].filter((connection) => connection.isResponsive());
    const working = responsive.map((connection) => connection.address).filter(isOther);
    const addresses = [...new Set(working.length > 0 ? working : this.servers.filter(isOther))].sort();
    const address = addresses[(this.#firstRelay + ++fallback.turn) % addresses.length];
    if (address !== undefined) this.#connect(address, node).isRelayed = true;
  }

  /**
   * Asks a node that has answered through a load balancer to be a relay, at its own address, unless some
   * node's own address is in use already. The balancer may lead mostly to nodes that are cut off from this client.
   */
  #bypassBalancer(node: number): void {
    const own = new Set(this.description?.addresses.values());
    const responsive = [...this.connections].filter((connection) => connection.isResponsive());
    if (responsive.some((connection) => own.has(connection.address))) return;
    const other = responsive.find((connection) => !connection.isRelayed)?.node;
    const address = other === undefined ? undefined : this.description?.addresses.get(other);
    if (address !== undefined) this.#connect(address, node).isRelayed = true;
  }

  #connectionsTo(node: number): Connection[] {
    return [...this.connections].filter((connection) => connection.node === node);
  }

  #connect(address: string, node?: number): Connection {
    const connection = new Connection(this.owner, this.dialer, address, node);
    this.connections.add(connection);
    return connection;
  }

  #backOff(node: number): void {
    const peer = this.#peers.get(node);
    if (!peer) return;
    peer.connection = undefined;
    const longest = peer.relayed ? RELAYED_BACKOFF_MS : peer.backoff;
    peer.retry = setTimeout(() => this.connectNow(node), (longest * (1 + Math.random())) / 2);
    peer.backoff = Math.min(2 * peer.backoff, LONGEST_BACKOFF_MS);
  }
}
