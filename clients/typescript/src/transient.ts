/** Which failures pass by themselves. A test keeps this list equal to that of `crates/proto/src/error.rs`. */

import { Refused, RunnelError } from "./errors.js";
import type { Code } from "./wire/runnel.js";

const TRANSIENT: Code[] = [
  "OVERLOADED",
  "DISK_FULL",
  "UNAVAILABLE",
  "DEADLINE",
  "SESSION_FORGOTTEN",
  "UNAUTHENTICATED",
  "TOKEN_EXPIRED",
  "QUOTA_EXCEEDED",
];
const TRANSIENT_WITH_DELAY: Code[] = ["LIMIT_REACHED"];

/** Whether the same call can succeed later. After `Unknown`, only a conditional one is safe to repeat. */
export function isTransient(error: unknown): boolean {
  if (!(error instanceof RunnelError)) return false;
  const hasDelay = error instanceof Refused && error.retryAfter !== undefined;
  return TRANSIENT.includes(error.code) || (hasDelay && TRANSIENT_WITH_DELAY.includes(error.code));
}
