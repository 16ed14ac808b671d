/**
 * Turns in a Next.js server, as `runnel-client/next`. docs/build/turns-ai-sdk.md is the guide.
 *
 * `next build` imports every route, so nothing here connects when it is imported. Next.js also gives `instrumentation`
 * and the routes a copy of this module each, so they share only plain objects.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { onAbort } from "./aborts.js";
import { Client } from "./client.js";
import { RunnelError } from "./errors.js";
import type { Handler } from "./turns/attempt.js";
import { type FetchHandlerOptions, fetchHandler } from "./turns/http.js";
import { type ServeOptions, Turns, type TurnsOptions } from "./turns/turns.js";

const RETRY_MS = 1_000;
const SHUTDOWN = Symbol.for("runnel-client/next shutdown");

export interface NextOptions extends TurnsOptions {
  /** Makes the client. The default connects to `$RUNNEL_SERVERS`. */
  connect?: () => Client | Promise<Client>;
}

/** The process's one shutdown. */
interface Shutdown {
  /** Aborted at the signal. */
  draining: AbortSignal;
  /** What must end before Next.js may. */
  servers: Promise<void>[];
  /** Aborted once those have ended. */
  closing: AbortSignal;
}

/** Next.js exits as soon as no request is open, so it hears of a signal only when the running turns have ended. */
function shutdown(): Shutdown {
  const shared = globalThis as { [SHUTDOWN]?: Shutdown };
  if (shared[SHUTDOWN]) return shared[SHUTDOWN];
  const [draining, closing, servers] = [new AbortController(), new AbortController(), [] as Promise<void>[]];
  for (const signal of ["SIGTERM", "SIGINT"] as const) {
    const earlier = process.rawListeners(signal) as NodeJS.SignalsListener[];
    process.removeAllListeners(signal);
    process.on(signal, async function drain() {
      // npm and shells pass on a signal that the process has had already.
      if (draining.signal.aborted) return;
      draining.abort();
      await Promise.allSettled(servers);
      closing.abort();
      process.off(signal, drain);
      if (!earlier.length && !process.listenerCount(signal)) process.kill(process.pid, signal);
      for (const listener of earlier) listener(signal);
    });
  }
  return (shared[SHUTDOWN] = { draining: draining.signal, servers, closing: closing.signal });
}

async function open<Content>(
  { connect = () => new Client(), ...options }: NextOptions,
  signal?: AbortSignal,
) {
  const client = await connect();
  const unwatch = signal && onAbort(signal, () => client.abort());
  try {
    return { client, turns: await Turns.open<Content>(client, options) };
  } catch (error) {
    client.abort();
    throw error;
  } finally {
    unwatch?.();
  }
}

/**
 * Answers turns in this server until SIGTERM or SIGINT, and then drains. Call it in `instrumentation.ts`'s `register`.
 * It returns at once and waits for the cluster meanwhile, so the rest of the site starts without one.
 */
export function serve<Content>(
  handler: Handler<Content>,
  options: NextOptions & Omit<ServeOptions, "signal"> = {},
): void {
  if (process.env.NEXT_PHASE === "phase-production-build") return;
  const { connect, topic, idle, maxAttempts, maxBytes, ...serving } = options;
  const { draining, servers } = shutdown();
  async function keepServing(): Promise<void> {
    while (!draining.aborted) {
      try {
        const { client, turns } = await open<Content>(
          { connect, topic, idle, maxAttempts, maxBytes },
          draining,
        );
        await turns.serve(handler, { ...serving, signal: draining }).finally(() => client.close());
      } catch (error) {
        if (!(error instanceof RunnelError)) throw error;
        if (draining.aborted) return;
        console.error("runnel: this server answers no turns, and tries again: %s", error.message);
        await sleep(RETRY_MS);
      }
    }
  }
  // A wrong option ends the server, which would otherwise run and answer nobody.
  servers.push(keepServing().catch((error) => (console.error(error), process.exit(1))));
}

/** A catch-all route's `GET` and `POST`, which are those of `fetchHandler`. They connect at their first request. */
export function routes<Content = unknown>(options: NextOptions & FetchHandlerOptions) {
  const { connect, topic, idle, maxAttempts, maxBytes, ...routing } = options;
  // This checks the options, so that wrong ones fail the build.
  fetchHandler(undefined as never, routing);
  let opened: Promise<Turns<Content>> | undefined;

  function turns(): Promise<Turns<Content>> {
    opened ??= open<Content>({ connect, topic, idle, maxAttempts, maxBytes }).then(
      ({ turns }) => turns,
      (error) => Promise.reject(((opened = undefined), error)),
    );
    return opened;
  }

  async function handle(request: Request): Promise<Response> {
    const { closing } = shutdown();
    // Next.js waits for every connection, and a page would go on reading through one that is kept alive.
    if (closing.aborted) return unavailable("the server is shutting down", { Connection: "close" });
    try {
      return endingAt(closing, request, await fetchHandler(await turns(), routing)(request));
    } catch (error) {
      if (!(error instanceof RunnelError)) throw error;
      console.error("runnel: this server cannot serve conversations: %s", error.message);
      return unavailable("the server cannot reach its conversations");
    }
  }

  return {
    GET: handle,
    POST: handle,
    /** The conversations, for routes and server components of your own, such as one that lists them. */
    turns,
  };
}

function unavailable(detail: string, headers: Record<string, string> = {}): Response {
  return Response.json({ detail }, { status: 503, headers });
}

/** Ends a stream of events at the signal. Its page then connects to another server. */
function endingAt(closing: AbortSignal, request: Request, response: Response): Response {
  if (request.signal.aborted || response.headers.get("Content-Type") !== "text/event-stream") return response;
  let unwatch = (): void => {};
  const ending = new TransformStream({
    start(stream) {
      if (closing.aborted) return stream.terminate();
      unwatch = onAbort(closing, () => stream.terminate());
      request.signal.addEventListener("abort", unwatch);
    },
    flush: () => unwatch(),
  });
  return new Response(response.body!.pipeThrough(ending), response);
}
