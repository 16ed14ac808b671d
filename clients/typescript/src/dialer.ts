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

/** An attempt to connect may not outlast a lookup that takes this long, so its answer is kept for the next. */
const SLOW_LOOKUP_MS = 1_000;
/** That is longer than any pause between attempts. */
const ANSWER_LIFETIME_MS = 15_000;

/** The lookups that are under way or kept. Attempts share them, or they would fill Node's few threads. */
const lookups = new Map<string, Promise<dns.LookupAddress[]>>();

function resolve(host: string, options: dns.LookupOptions): Promise<dns.LookupAddress[]> {
  const [began, forget] = [performance.now(), () => lookups.delete(host)];
  const found = new Promise<dns.LookupAddress[]>((onOk, onFailure) =>
    dns.lookup(host, { ...options, all: true }, (error, addresses) =>
      error ? onFailure(error) : onOk(addresses),
    ),
  );
  lookups.set(host, found);
  const keep = () =>
    performance.now() - began < SLOW_LOOKUP_MS ? forget() : setTimeout(forget, ANSWER_LIFETIME_MS).unref();
  found.then(keep, forget);
  return found;
}

/**
 * Gives a name's addresses in random order, and Node moves on from one that is silent. A frozen node still accepts
 * connections, so in a fixed order it could get every attempt.
 */
const lookup: LookupFunction = (host, options, done) =>
  void (lookups.get(host) ?? resolve(host, options)).then(
    (addresses) => {
      const drawn = addresses.map((address) => ({ address, rank: Math.random() }));
      done(
        null,
        drawn.sort((a, b) => a.rank - b.rank).map(({ address }) => address),
      );
    },
    (error: NodeJS.ErrnoException) => done(error, []),
  );

export class Dialer {
  constructor(private readonly tls?: Tls) {}

  /** The bytes last only until `onBytes` returns. */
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
