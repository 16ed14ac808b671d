/** What a model's error means for its turn. */

import { DownloadError, RetryError } from "ai";

import { Fail, Postpone, type Turn } from "../turns/attempt.js";
import { isObject } from "./content.js";

/** The statuses with which a provider refuses a request's content. */
const BAD_INPUT: unknown[] = [400, 404, 413, 415, 422];
const FIRST_DELAY_MS = 2_000;
const LONGEST_OWN_DELAY_MS = 60_000;
const [SHORTEST_ASKED_DELAY_MS, LONGEST_ASKED_DELAY_MS] = [1_000, 3_600_000];
/** A turn fails after so many postponements without a step between them. Its own delays add up to 16 minutes. */
const MAX_POSTPONEMENTS = 20;
/** Each postponement is a step whose name has this. */
const STEP = "/rate-limit-";
/** Providers also answer 429 to an account without credit, and to a request beyond a whole minute's allowance. */
const INCURABLE = /insufficient_quota|Request too large/;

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

/** Throws `Postpone` for a rate limit that has outlasted the SDK's retries, or `Fail` if waiting is in vain. */
export async function postponeIfLimited(error: unknown, turn: Turn, run: string): Promise<void> {
  const causes = causesOf(error);
  const limits = causes.filter(isLimit);
  if (!limits.length) return;
  const texts = causes.flatMap(({ message, code, type, responseBody }) => [
    message,
    code,
    type,
    responseBody,
  ]);
  const names = [...turn.steps.keys()];
  const prefix = `${run}${STEP}${names.filter((it) => !it.includes(STEP)).length}-`;
  const count = 1 + names.filter((it) => it.startsWith(prefix)).length;
  const logged = [turn.conversation, limits[0]!.message];
  if (count > MAX_POSTPONEMENTS || texts.some((it) => typeof it === "string" && INCURABLE.test(it))) {
    console.error("runnel: a rate limit fails a turn of the conversation %j: %j", ...logged);
    throw new Fail("the model's provider refuses the request for its limits", "rate_limited");
  }
  console.warn("runnel: a rate limit postpones a turn of the conversation %j: %j", ...logged);
  await turn.step(`${prefix}${count}`, () => null);
  throw postponementFor(limits, count);
}

/** It lasts as long as `Retry-After` says. */
function postponementFor(limits: Record<string, unknown>[], count: number): Postpone {
  const headers = limits.map((it) => it.responseHeaders).find(isObject);
  const after = String(headers?.["retry-after"]);
  const asked = /^\d+(\.\d+)?$/.test(after) ? Number(after) * 1_000 : Date.parse(after) - Date.now();
  const delay = Number.isNaN(asked)
    ? Math.min(FIRST_DELAY_MS * 2 ** (count - 1), LONGEST_OWN_DELAY_MS)
    : Math.min(Math.max(asked, SHORTEST_ASKED_DELAY_MS), LONGEST_ASKED_DELAY_MS);
  // The turns that one limit has postponed must not all return together.
  return new Postpone(Math.ceil(delay * (1 + Math.random() / 4)));
}
