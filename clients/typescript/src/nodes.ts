/**
 * The cluster as the client knows it, and its connections: at most one to each node, kept up once wanted.
 *
 * A node is known by what its `Welcome` says, not by the address that reached it. When no node is
 * connected, or those that are lead nowhere, the configured servers and the other members are tried in
 * turn. So the client finds a cluster whose nodes have all been replaced, if any address still answers.
 */

import { Connection, type Owner } from "./connection.js";
import { Description } from "./description.js";
import type { Dialer } from "./dialer.js";
import { Refused } from "./errors.js";
import type { Cluster } from "./wire/cluster.js";
import type { Welcome } from "./wire/runnel.js";

/** The pause before connecting again. It doubles with each failure in a row, up to the longest. */
const FIRST_BACKOFF_MS = 20;
const LONGEST_BACKOFF_MS = 1000;
const REMOVED = "it has been removed from the cluster";

interface Peer {
  connection?: Connection;
  retry?: NodeJS.Timeout;
  backoff: number;
}

export class Nodes {
  description: Description | undefined;
  /** The newest leader that has been heard of for each shard. */
  readonly leaders = new Map<number, { term: bigint; node: number }>();
  readonly connections = new Set<Connection>();
  readonly #peers = new Map<number, Peer>();
  #isClosed = false;
  #turn: number;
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
    const connection = this.#peers.get(node)?.connection;
    return connection?.isWelcomed ? connection : undefined;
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
    const peer = this.#peers.get(node) ?? { backoff: FIRST_BACKOFF_MS };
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

  /** Tries the next of the configured servers, and of the members that are not wanted anyway. */
  explore(): void {
    const members = [...(this.description?.addresses ?? [])].filter(([node]) => !this.#peers.has(node));
    const addresses = [...this.servers, ...members.map(([, address]) => address)];
    const inUse = new Set([...this.connections].map((connection) => connection.address));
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
      peer.connection?.close(REMOVED);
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
    const { node, address } = connection;
    this.#trouble = `${node === undefined ? address : `node ${node}`}: ${cause.message}`;
    if (node !== undefined) this.#backOff(node);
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

  #adopt(connection: Connection, node: number): void {
    if (this.welcomed(node)) return connection.close("that node is connected already");
    if (connection.node !== undefined && connection.node !== node) this.#backOff(connection.node);
    connection.node = node;
    connection.isWelcomed = true;
    const earlier = this.#peers.get(node);
    clearTimeout(earlier?.retry);
    this.#peers.set(node, { connection, backoff: FIRST_BACKOFF_MS });
    if (earlier?.connection && earlier.connection !== connection) {
      this.connections.delete(earlier.connection);
      earlier.connection.close("another connection was faster");
    }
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
    peer.retry = setTimeout(() => this.connectNow(node), (peer.backoff * (1 + Math.random())) / 2);
    peer.backoff = Math.min(2 * peer.backoff, LONGEST_BACKOFF_MS);
  }
}
