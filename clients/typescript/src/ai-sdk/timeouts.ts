/**
 * Keeps the SDK's timeouts. It joins `AbortSignal.timeout` to the turn's signal with `AbortSignal.any`, and Node.js 20
 * then collects the timeout as garbage, so that it never passes.
 */

const WHOLE_OUTPUTS = ["file", "reasoning-file", "tool-call"];

/** Aborts as `AbortSignal.timeout` does, unless the timer is cleared first. */
export function abortAfter(
  ms: number | undefined,
  ending: AbortController,
  message = "The operation was aborted due to timeout",
): NodeJS.Timeout | undefined {
  return ms === undefined
    ? undefined
    : setTimeout(() => ending.abort(new DOMException(message, "TimeoutError")), ms);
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

/**
 * The SDK's `chunkMs`. Its own timer would run on while a response's last chunk waits for the broker, and so take an
 * outage for a stalled model.
 */
export class ChunkTimer {
  #timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly ms: number | undefined,
    private readonly ending: AbortController,
  ) {}

  /** As in the SDK, it runs from each chunk of output until the response's end. */
  note(chunk: { type: string; delta?: unknown }): void {
    const isOutput = chunk.type.endsWith("-delta") ? chunk.delta !== "" : WHOLE_OUTPUTS.includes(chunk.type);
    if (isOutput || chunk.type === "finish") this.clear();
    if (!isOutput || this.ms === undefined) return;
    this.#timer = abortAfter(this.ms, this.ending, `Chunk timeout of ${this.ms}ms exceeded`);
  }

  clear(): void {
    clearTimeout(this.#timer);
  }
}
