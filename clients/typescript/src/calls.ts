/** A call as the wire has it, and the type of its answer. */

import { type CallKind, NOTHING, type Subject } from "./limits.js";
import type { Cluster } from "./wire/cluster.js";
import * as wire from "./wire/runnel.js";

/** The answer to each kind of call that has more to say than that it is done. */
interface Answers {
  attach: { hold: number; held: wire.Held };
  suspend: wire.Paused;
  fail: wire.Paused;
  read: wire.Page;
  inspect: wire.ChannelInfo;
  list: wire.Listing;
  append: wire.Appended;
  follow: wire.Followed;
  lease: wire.Held;
  describe: Cluster;
}

export type AnswerTo<K extends CallKind> = K["$case"] extends keyof Answers ? Answers[K["$case"]] : undefined;

export interface CallOptions {
  /** Milliseconds. The default is the client's. */
  timeout?: number | undefined;
  /** Ends the call as its timeout would: as `Refused` or `Unknown`, whose `cause` is the signal's reason. */
  signal?: AbortSignal | undefined;
}

export class Call<K extends CallKind = CallKind> {
  readonly wire: wire.Call;

  constructor(
    { topic, channel, group, token }: Subject,
    readonly kind: K,
    generation?: bigint,
  ) {
    this.wire = {
      shard: 0,
      number: 0n,
      awaited: 0,
      topic,
      channel,
      group,
      token,
      salt: 0,
      previous: 0n,
      untaken: false,
      onBehalfOf: NOTHING,
      leaseCondition: undefined,
      generation,
      timeout: 0,
      kind,
    };
  }

  encode(): Uint8Array {
    return wire.Call.encode(this.wire).finish();
  }
}
