/**
 * For writers that use the Durable Streams project's client against Runnel's HTTP port. It needs nothing else of this
 * package, and runs wherever `fetch` does.
 *
 * @module
 */

/** Options of {@link retryingFetch}. */
export interface RetryOptions {
  /** What makes each try. The default is the global `fetch`. */
  fetch?: typeof fetch;
  /** How many milliseconds one try may take, for a node that has fallen silent. The default is 30,000. */
  tryTimeout?: number;
  /** Called before each repeat, with the answer or the error. If it throws, the request fails with that. */
  onRetry?: (cause: unknown) => void;
}

const TRY_TIMEOUT_MS = 30_000;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2_000;
const TRANSIENT = [408, 429, 500, 502, 503, 504];

/**
 * A `fetch` for `IdempotentProducer`, which by itself repeats nothing, and loses all later messages when one request fails.
 *
 * It repeats a request that has a producer's headers until a node has answered it, or its `signal` is aborted. The
 * stream stores such a request once. Any other request is made just once.
 */
export function retryingFetch(options: RetryOptions = {}): typeof fetch {
  const { fetch: ask = (input, init) => fetch(input, init), tryTimeout = TRY_TIMEOUT_MS, onRetry } = options;
  if (!Number.isInteger(tryTimeout) || tryTimeout < 1 || tryTimeout >= 2 ** 31) {
    throw new RangeError("tryTimeout must be a whole number of milliseconds, from 1 to 2^31 - 1");
  }
  /** The first requests of epochs that are under way. */
  const firsts = new Map<Request, string>();

  async function repeat(request: Request, init: RequestInit | undefined, epoch: string): Promise<Response> {
    const again = { ...init, method: request.method, headers: request.headers };
    const body = request.body && (await request.arrayBuffer());
    for (let pause = FIRST_PAUSE_MS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
      // In Node.js 20, the collector may take an `AbortSignal.timeout` that only `AbortSignal.any` refers to.
      const silence = new AbortController();
      const timer = setTimeout(
        () => silence.abort(new DOMException("no node has answered", "TimeoutError")),
        tryTimeout,
      );
      const signal = AbortSignal.any([request.signal, silence.signal]);
      const mayBeEarly = [...firsts.values()].includes(epoch);
      let cause: unknown;
      try {
        const response = await ask(request.url, { ...again, body, signal });
        if (!(await isTransient(response, mayBeEarly))) return response;
        await response.body?.cancel();
        cause = response;
      } catch (error) {
        cause = error;
      } finally {
        clearTimeout(timer);
      }
      request.signal.throwIfAborted();
      onRetry?.(cause);
      await new Promise((resolve) => setTimeout(resolve, pause * (0.5 + Math.random() / 2)));
    }
  }

  return async (input, init) => {
    const headers = new Headers(init?.headers ?? (input instanceof Request ? input.headers : undefined));
    if (!headers.has("producer-id")) return ask(input, init);
    // A malformed request throws here, and is not taken for a broken connection. A body that is a stream is read once.
    const request = new Request(input, init);
    const epoch = JSON.stringify([request.url, headers.get("producer-id"), headers.get("producer-epoch")]);
    if (headers.get("producer-seq") === "0") firsts.set(request, epoch);
    try {
      return await repeat(request, init, epoch);
    } finally {
      firsts.delete(request);
    }
  };
}

/** With `mayBeEarly`, the first request of its epoch had not ended when this try began. */
async function isTransient(response: Response, mayBeEarly: boolean): Promise<boolean> {
  if (response.status === 400)
    return mayBeEarly && (await response.clone().text()).includes("EPOCH_BEGUN_LATE");
  return TRANSIENT.includes(response.status);
}
