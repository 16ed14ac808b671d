/** Opens every socket of a client. */

import { createHash, randomBytes } from "node:crypto";
import dns from "node:dns";
import { type LookupFunction, type Socket, connect } from "node:net";
import { connect as connectSecurely } from "node:tls";

import { Refused } from "./errors.js";
import type { Tls } from "./tls.js";

/** Every socket reads into this. As a stream it would allocate as much for each read, however short. */
const SCRATCH = Buffer.alloc(64 << 10);

export function splitAddress(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  if (!host || Number(port) > 0xffff) {
    throw new Refused("BAD_REQUEST", `the server ${JSON.stringify(address)} is not host:port`);
  }
  return { host, port: Number(port) };
}

/** Checks an id as `runnel cluster status` shows it. An empty one means any cluster. */
export function checkClusterId(text: string = process.env.RUNNEL_CLUSTER ?? ""): string {
  if (typeof text !== "string" || !/^((?!0{16})[0-9a-f]{16})?$/i.test(text)) {
    throw new Refused("BAD_REQUEST", `"${text}" is not a cluster's id, which is 16 hexadecimal digits`);
  }
  return text;
}

/** 16 random bytes. The time is mixed in, since copies of a machine may draw the same random numbers. */
export function newClientId(): Buffer {
  const time = `${Date.now()} ${process.hrtime.bigint()}`;
  return createHash("sha256").update(randomBytes(16)).update(time).digest().subarray(0, 16);
}

/**
 * Gives a name's addresses in random order, and Node moves on from one that is silent. A frozen node still accepts
 * connections, so in a fixed order it could get every attempt.
 */
const lookup: LookupFunction = (host, options, done) =>
  dns.lookup(host, { ...options, all: true }, (error, addresses = []) => {
    const drawn = addresses.map((address) => ({ address, rank: Math.random() }));
    done(
      error,
      drawn.sort((a, b) => a.rank - b.rank).map(({ address }) => address),
    );
  });

export class Dialer {
  constructor(private readonly tls?: Tls) {}

  /** Looks the name up each time. The bytes last only until `onBytes` returns. */
  dial(address: string, onReady: () => void, onBytes: (bytes: Buffer) => void): Socket {
    const callback = (length: number) => {
      onBytes(SCRATCH.subarray(0, length));
      return true;
    };
    const options = {
      ...splitAddress(address),
      lookup,
      autoSelectFamily: true,
      onread: { buffer: SCRATCH, callback },
    };
    if (!this.tls) return connect({ ...options, noDelay: true }, onReady);
    return connectSecurely({ ...options, ...this.tls.towards(options.host) }, onReady).setNoDelay();
  }
}
