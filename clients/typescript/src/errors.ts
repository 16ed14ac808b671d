/** How a call ends when it is not ok, and how a hold does. */

import type { Appended } from "./appended.js";
import type { Code } from "./wire/runnel.js";

/** The causes that are found outside the core, whose errors bring their own words. */
const EXPLANATIONS: Partial<Record<Code, string>> = {
  CLOSED: "the client has been closed",
  HOLD_LOST: "the hold has ended; attach again if the channel is still yours",
};

/** Has a stable `code` for programs, and a `message` for people. */
export abstract class RunnelError extends Error {
  constructor(
    readonly code: Code,
    message?: string,
    options?: ErrorOptions,
  ) {
    super(message || EXPLANATIONS[code] || code, options);
  }
}

/** The call certainly had no effect, and never will. */
export class Refused extends RunnelError {
  override readonly name = "Refused";
  /** In how many milliseconds the call is worth making again, if that is known. */
  declare retryAfter?: number;
}

/** An append stored nothing, because one of its conditions was not met. The `code` says which. */
export class ConditionFailed extends Refused {
  constructor(
    code: Code,
    message: string,
    /** The channel's last position and the producer's state, as the broker found them. */
    readonly appended: Appended,
  ) {
    super(code, message);
  }
}

/** The call may have taken effect, or may yet, though not after a later call on the same channel. */
export class Unknown extends RunnelError {
  override readonly name = "Unknown";
}

/** The hold is over, most often because a newer attach has taken the channel: `DISPLACED`. */
export class HoldLost extends RunnelError {
  override readonly name = "HoldLost";
}

/** The channel is closed, and the hold has had all of it. The hold is not lost, and can still commit. */
export class EndOfChannel extends RunnelError {
  override readonly name = "EndOfChannel";

  constructor() {
    super("CHANNEL_CLOSED", "the channel is closed, and has no more messages");
  }
}

export function ignore(): void {}

/** A call need not be awaited at once, or at all, so its failure must not end the process. */
export function handled<T>(promise: Promise<T>): Promise<T> {
  promise.catch(ignore);
  return promise;
}

/** Makes a call now. Bad input rejects its promise, so that callers have one place to look. */
export function attempt<T>(call: () => Promise<T>): Promise<T> {
  try {
    return call();
  } catch (error) {
    return handled(Promise.reject(error));
  }
}

/** For each `EARLIER_SEND_REFUSED`: the code with which the earlier send failed. */
export const earlierCodes = new WeakMap<RunnelError, Code>();
