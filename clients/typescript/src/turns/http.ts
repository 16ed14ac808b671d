/** The HTTP routes of turns, as a Fetch-style handler. docs/reference/turns-reference.md describes them. */

import { RunnelError } from "../errors.js";
import { MAX_MESSAGE_BYTES, checkOptions } from "../limits.js";
import type { Code } from "../wire/runnel.js";
import { BROWSER_JS } from "./browser-text.js";
import { HttpError } from "./browser.js";
import type { Link } from "./link.js";
import { TRACE_HEADERS, activeHeaders } from "./tracing.js";
import { Busy, LINK, NotWaiting, SEND, type Turns, type WhenBusy } from "./turns.js";

const MAX_PAGE_TURNS = 100;
/** The piece of events which says that a conversation has begun under the name. It may be somebody else's. */
const BEGUN = Buffer.from(": begun\n\n");
/** Any other error is a 503, after which the browser repeats the request with the same id. */
const STATUSES: Partial<Record<Code, number>> = { BAD_REQUEST: 400, BAD_NAME: 400, MESSAGE_TOO_LARGE: 413 };

type Authorize = ((request: Request, conversation: string) => boolean | Promise<boolean>) | "everybody";

export interface FetchHandlerOptions {
  /** The path that comes before a conversation's name, such as "/chat". */
  prefix?: string;
  whenBusy?: WhenBusy;
  /**
   * Decides whether a request may use a conversation. Anything but `true` gets 403. "everybody" opens every
   * conversation to anybody.
   */
  authorize: Authorize;
  /**
   * Decides which of the requests that `authorize` lets in may reply to a waiting turn, and so approve its tools.
   * Without it none may, unless `authorize` is "everybody".
   */
  authorizeReply?: Authorize;
}

/** Routes to send, stop, reply and watch, for any server that takes a function from `Request` to `Response`. */
export function fetchHandler<Content>(
  turns: Turns<Content>,
  options: FetchHandlerOptions,
): (request: Request) => Promise<Response> {
  checkRule("authorize", options?.authorize);
  checkOptions(options, ["prefix", "whenBusy", "authorize", "authorizeReply"]);
  const { prefix = "", whenBusy, authorize } = options;
  const authorizeReply = options.authorizeReply ?? (authorize === "everybody" ? authorize : undefined);
  if (authorizeReply !== undefined) checkRule("authorizeReply", authorizeReply);

  async function route(request: Request): Promise<Response> {
    const { pathname, searchParams: query } = new URL(request.url);
    const path = pathname.startsWith(prefix) ? pathname.slice(prefix.length) : "";
    if (path === "/browser.js")
      return new Response(BROWSER_JS, { headers: { "Content-Type": "text/javascript" } });
    const [, name, action] = /^\/(.+)\/(events|turns|messages|stop|reply)$/.exec(path) ?? [];
    if (name === undefined) throw new HttpError(404, "there is no such route");
    if (request.method !== (action === "events" || action === "turns" ? "GET" : "POST"))
      throw new HttpError(405, "this route takes another method");
    const conversation = decodeName(name);
    const isAllowed = async (rule = authorize) =>
      rule === "everybody" || (await rule(request, conversation)) === true;
    if (!(await isAllowed())) throw new HttpError(403, "you may not use this conversation");
    if (action === "events")
      return checkedEvents(turns, conversation, isAllowed, {
        last: lastIn(query),
        from: query.get("from") ?? undefined,
        signal: request.signal,
      });
    if (action === "turns") {
      const [last, before] = [
        Math.min(lastIn(query) ?? Infinity, MAX_PAGE_TURNS),
        query.get("before") ?? undefined,
      ];
      return Response.json(await turns.page(conversation, { last, before }), {
        headers: { "Cache-Control": "no-store" },
      });
    }

    if (action === "reply") {
      if (!authorizeReply)
        throw new HttpError(403, "nobody may reply until the server is given `authorizeReply`");
      if (!(await isAllowed(authorizeReply)))
        throw new HttpError(403, "you may not reply in this conversation");
    }
    const body = await jsonOf(turns[LINK], request);
    // The core refuses an id, a key or a name that is not text.
    const id = (body.id ?? undefined) as string | undefined;
    if (action === "stop") {
      const { key, proviso } = body;
      const unmet = await turns[LINK].ask<unknown>("stop", { conversation, id, key, proviso });
      return unmet ? Response.json(unmet, { status: 412 }) : new Response(null, { status: 204 });
    }
    if (action === "reply") {
      await turns.reply(conversation, id ?? "", body.value, { name: body.name as string | undefined });
      return new Response(null, { status: 204 });
    }
    if (!("content" in body)) throw new HttpError(400, "the body must have a `content`");
    const headers =
      activeHeaders() ??
      Object.fromEntries([...request.headers].filter(([name]) => TRACE_HEADERS.includes(name)));
    const parent = body.parent as string | null | undefined;
    const settings = { id, parent, whenBusy, headers };
    const { unmet, ...sent } = await turns[SEND](
      conversation,
      body.content as Content,
      settings,
      body.proviso,
    );
    return unmet ? Response.json(unmet, { status: 412 }) : Response.json(sent, { status: 202 });
  }

  return (request) => route(request).catch(errorResponse);
}

function checkRule(name: string, rule: unknown): void {
  if (rule !== "everybody" && typeof rule !== "function")
    throw new TypeError(`\`${name}\` must be a function of a request and a conversation, or "everybody"`);
}

interface EventOptions {
  last?: number | undefined;
  from?: string | undefined;
  /** Ends the watch. Next.js drops the response to a reader who has left, without cancelling its body. */
  signal?: AbortSignal | undefined;
}

/** A conversation's events as server-sent events, for a route of your own. Give it the query's options and the request's signal. */
export async function eventResponse<Content>(
  turns: Turns<Content>,
  conversation: string,
  options: EventOptions = {},
): Promise<Response> {
  // The application's route checks when the browser connects again.
  return checkedEvents(turns, conversation, async () => false, options);
}

async function checkedEvents<Content>(
  turns: Turns<Content>,
  conversation: string,
  isStillAllowed: () => Promise<boolean>,
  { last, from, signal }: EventOptions,
): Promise<Response> {
  const cancellation = new AbortController();
  signal?.addEventListener("abort", () => cancellation.abort(), { signal: cancellation.signal });
  if (signal?.aborted) return new Response(null, { status: 408 });
  const pieces = turns[LINK].watch({ conversation, last, from, sse: true }, cancellation.signal);
  let unsent: IteratorResult<Buffer, void>[];
  try {
    unsent = [await pieces.next()];
  } catch (error) {
    return errorResponse(error);
  }
  const body = new ReadableStream<Uint8Array>({
    async pull(stream) {
      try {
        const { value } = unsent.pop() ?? (await pieces.next());
        const goesOn = value && (!value.equals(BEGUN) || (await isStillAllowed().catch(() => false)));
        if (cancellation.signal.aborted) return;
        if (goesOn) return stream.enqueue(value);
        cancellation.abort();
        stream.close();
      } catch (error) {
        if (!(error instanceof RunnelError)) throw error;
        // The browser connects again, perhaps to a server that can reach the cluster.
        console.warn("runnel: ending the events of the conversation %j: %s", conversation, error.message);
        stream.close();
      }
    },
    cancel: () => cancellation.abort(),
  });
  const headers = {
    "Content-Type": "text/event-stream",
    "Cache-Control": "no-store, no-transform",
    // This stops nginx from holding the events back.
    "X-Accel-Buffering": "no",
  };
  return new Response(body, { headers });
}

function lastIn(query: URLSearchParams): number | undefined {
  const text = query.get("last");
  if (text !== null && !/^[1-9]\d{0,8}$/.test(text))
    throw new HttpError(400, "`last` must be a whole number from 1");
  return text === null ? undefined : Number(text);
}

function decodeName(name: string): string {
  try {
    return decodeURIComponent(name);
  } catch {
    throw new HttpError(400, "a conversation's name must be percent-encoded UTF-8");
  }
}

async function jsonOf(link: Link, request: Request): Promise<Record<string, unknown>> {
  // Another site's page cannot send this content type without permission, so it cannot use our cookies.
  if (request.headers.get("Content-Type")?.split(";")[0]?.trim().toLowerCase() !== "application/json")
    throw new HttpError(415, "the content type must be application/json");
  const chunks: Uint8Array[] = [];
  let size = 0;
  for await (const chunk of request.body ?? []) {
    size += chunk.length;
    if (size > MAX_MESSAGE_BYTES)
      throw new HttpError(413, `the body may have ${MAX_MESSAGE_BYTES} bytes at most`);
    chunks.push(chunk);
  }
  let body;
  try {
    body = new TextDecoder("utf-8", { fatal: true }).decode(Buffer.concat(chunks));
  } catch {
    throw new HttpError(400, "the body is not JSON in UTF-8");
  }
  await link.ask("check_body", { body });
  return JSON.parse(body);
}

function errorResponse(error: unknown): Response {
  let status;
  if (error instanceof HttpError) status = error.status;
  else if (error instanceof Busy || error instanceof NotWaiting) status = 409;
  else if (error instanceof RunnelError) status = STATUSES[error.code] ?? 503;
  else throw error;
  return Response.json({ detail: error.message }, { status });
}
