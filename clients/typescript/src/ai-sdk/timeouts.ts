/**
 * Keeps the SDK's timeouts. It joins `AbortSignal.timeout` to the turn's signal with `AbortSignal.any`, and Node.js 20
 * then collects the timeout as garbage, so that it never passes.
 */

/** Aborts as `AbortSignal.timeout` does, unless the timer is cleared first. */
export function abortAfter(ms: number | undefined, ending: AbortController): NodeJS.Timeout | undefined {
  const reason = new DOMException("The operation was aborted due to timeout", "TimeoutError");
  return ms === undefined ? undefined : setTimeout(() => ending.abort(reason), ms);
}

/** Calls the function with a signal that also aborts after so many milliseconds. */
export async function withTimeout<Result>(
  ms: number | undefined,
  signal: AbortSignal | undefined,
  call: (signal: AbortSignal | undefined) => Promise<Result>,
): Promise<Result> {
  if (ms === undefined || !signal) return call(signal);
  const ending = new AbortController();
  const timer = abortAfter(ms, ending);
  return call(AbortSignal.any([signal, ending.signal])).finally(() => clearTimeout(timer));
}
