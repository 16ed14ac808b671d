/** Opens every socket of a client, and introduces the client on it. */

import { randomBytes } from "node:crypto";
import { type Socket, connect } from "node:net";

import { Refused } from "./errors.js";
import type { Cluster } from "./wire/cluster.js";
import type { Hello } from "./wire/runnel.js";

/** Every socket reads into this. As a stream it would allocate as much for each read, however short. */
const SCRATCH = Buffer.alloc(64 << 10);

export function splitAddress(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  if (!host || Number(port) > 0xffff) {
    throw new Refused("BAD_REQUEST", `the server ${JSON.stringify(address)} is not host:port`);
  }
  return { host, port: Number(port) };
}

export class Dialer {
  /** Shards recognise retries by this. */
  readonly client = randomBytes(16);

  constructor(readonly name = "") {}

  /** Looks the name up each time. */
  dial(address: string, onReady: () => void, onBytes: (bytes: Buffer) => void): Socket {
    const callback = (length: number) => {
      onBytes(Buffer.from(SCRATCH.subarray(0, length)));
      return true;
    };
    return connect(
      { ...splitAddress(address), noDelay: true, onread: { buffer: SCRATCH, callback } },
      onReady,
    );
  }

  hello(cluster: Cluster | undefined): Hello {
    const { client, name } = this;
    return {
      client,
      name,
      clusterId: cluster?.id ?? 0n,
      clusterVersion: cluster?.version ?? 0n,
      accessToken: "",
    };
  }
}
