/**
 * Carries OpenTelemetry's active trace from `send` to the handler, in an application that has set it up.
 *
 * All copies of `@opentelemetry/api` 1.x share their state under one global symbol, so this needs no copy of its own.
 */

type Headers = Record<string, string>;

interface Registered {
  context?: { active(): unknown; with<T>(context: unknown, run: () => T): T };
  propagation?: {
    inject(context: unknown, carrier: Headers, setter: object): void;
    extract(context: unknown, carrier: Headers, getter: object): unknown;
  };
}

/** The application's propagators may also add baggage, which must not be stored with a message. */
export const TRACE_HEADERS = ["traceparent", "tracestate"];

function registered(): Registered {
  return Reflect.get(globalThis, Symbol.for("opentelemetry.js.api.1")) ?? {};
}

/** Undefined if no span is active. */
export function activeHeaders(): Headers | undefined {
  const { context, propagation } = registered();
  const headers: Headers = {};
  const set = (_: Headers, name: string, value: string) => {
    if (TRACE_HEADERS.includes(name)) headers[name] = value;
  };
  if (context) propagation?.inject(context.active(), headers, { set });
  return headers.traceparent ? headers : undefined;
}

/** Makes the sender's span the parent of those that `run` starts. */
export function continuing<T>(headers: Headers, run: () => T): T {
  const { context, propagation } = registered();
  if (!context || !propagation || !headers.traceparent) return run();
  const getter = { keys: Object.keys, get: (_: Headers, name: string) => headers[name] };
  return context.with(propagation.extract(context.active(), headers, getter), run);
}
