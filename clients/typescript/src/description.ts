/** One version of the cluster's description, arranged for looking things up. */

import { DEFAULT } from "./limits.js";
import type { Cluster } from "./wire/cluster.js";

// Node's own `crc32` came only with 20.15.
const CRC_TABLE = Int32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xedb88320 ^ (crc >>> 1) : crc >>> 1;
  return crc;
});
const DEFAULT_TOPIC = Buffer.from(DEFAULT);
const SEPARATOR = Buffer.of(0);

function channelHash(topic: Uint8Array, channel: Uint8Array): number {
  let crc = ~0;
  for (const part of [topic.length ? topic : DEFAULT_TOPIC, SEPARATOR, channel]) {
    for (const byte of part) crc = CRC_TABLE[(crc ^ byte) & 0xff]! ^ (crc >>> 8);
  }
  return Math.imul(~crc, 0x9e3779b1) >>> 0;
}

export class Description {
  readonly addresses: ReadonlyMap<number, string>;
  /** The nodes that may lead each shard. */
  readonly nodes: ReadonlyMap<number, number[]>;
  readonly dataShards: readonly number[];

  constructor(readonly cluster: Cluster) {
    this.addresses = new Map(cluster.members.map((member) => [member.id, member.address]));
    this.nodes = new Map(cluster.shards.map((shard) => [shard.id, [...shard.nodes, ...shard.leaving]]));
    this.dataShards = cluster.shards.slice(1).map((shard) => shard.id);
  }

  shardOf(topic: Uint8Array, channel: Uint8Array): number | undefined {
    const hash = channelHash(topic, channel);
    const shards = this.cluster.shards;
    let [low, high] = [1, shards.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (shards[middle]!.firstHash <= hash) low = middle + 1;
      else high = middle;
    }
    return this.dataShards[low - 2];
  }

  hasGroup(topic: string, group: string): boolean {
    const groups = this.cluster.topics.find(({ name }) => name === topic)?.groups ?? [];
    return groups.some(({ name }) => name === group);
  }

  hasRemoved(node: number): boolean {
    return node <= this.cluster.lastNode && !this.addresses.has(node);
  }
}
