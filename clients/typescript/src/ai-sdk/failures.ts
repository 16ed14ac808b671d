/** What a model's error means for its turn. */

import { DownloadError, RetryError } from "ai";

import { Postpone } from "../turns/attempt.js";
import { isObject } from "./content.js";

/** The statuses with which a provider refuses a request's content. */
const BAD_INPUT: unknown[] = [400, 404, 413, 415, 422];
const FIRST_DELAY_MS = 2_000;
const LONGEST_OWN_DELAY_MS = 60_000;
const [SHORTEST_ASKED_DELAY_MS, LONGEST_ASKED_DELAY_MS] = [1_000, 3_600_000];

/** The error and its causes. The SDK wraps an error that it has retried, and a gateway its provider's. */
function causesOf(error: unknown): Record<string, unknown>[] {
  const causes: Record<string, unknown>[] = [];
  for (let it = error; isObject(it) && !causes.includes(it);) {
    causes.push(it);
    it = RetryError.isInstance(it) ? it.lastError : it.cause;
  }
  return causes;
}

/**
 * Whether an image or a file may be why a request has failed. The SDK and its providers throw all kinds of errors as they
 * download and convert those, so only a provider's own answer, or a failure to reach it, speaks against that.
 */
export function mayBeRefusal(error: unknown): boolean {
  const answer = causesOf(error).find((it) => "statusCode" in it);
  return !answer || DownloadError.isInstance(answer) || BAD_INPUT.includes(answer.statusCode);
}

/** A provider whose stream has begun has only its error's own fields. An image's host may answer 429 too. */
function isLimit(error: Record<string, unknown>): boolean {
  const { statusCode, code, type } = error;
  return (
    (statusCode === 429 || code === 429 || type === "rate_limit_error") && !DownloadError.isInstance(error)
  );
}

/** A rate limit that has outlasted the SDK's retries postpones the turn, for as long as `Retry-After` says. */
export function postponementFor(error: unknown, attempt: number): Postpone | undefined {
  const limits = causesOf(error).filter(isLimit);
  if (!limits.length) return undefined;
  const headers = limits.map((it) => it.responseHeaders).find(isObject);
  const after = String(headers?.["retry-after"]);
  const asked = /^\d+(\.\d+)?$/.test(after) ? Number(after) * 1_000 : Date.parse(after) - Date.now();
  const delay = Number.isNaN(asked)
    ? Math.min(FIRST_DELAY_MS * 2 ** (attempt - 1), LONGEST_OWN_DELAY_MS)
    : Math.min(Math.max(asked, SHORTEST_ASKED_DELAY_MS), LONGEST_ASKED_DELAY_MS);
  // The turns that one limit has postponed must not all return together.
  return new Postpone(Math.ceil(delay * (1 + Math.random() / 4)));
}
