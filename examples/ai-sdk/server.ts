// The routes for the Vercel AI SDK's `useChat({ resume: true })`, and one that stops an answer.
// Run as many copies as you like. Any of them can resume or stop an answer that another is writing.

import { serve } from "@hono/node-server";
import {
  JsonToSseTransformStream,
  UI_MESSAGE_STREAM_HEADERS,
  type UIMessage,
  convertToModelMessages,
  streamText,
} from "ai";
import { Hono } from "hono";
import { createResumableStreamContext } from "runnel-client/resumable-stream";

import { model } from "./model.js";

const streams = createResumableStreamContext({ abandonAfter: Number(process.env.ABANDON_AFTER ?? 10_000) });
const app = new Hono();

/** The example has no login, so it lets everybody in. With real users, check that the chat is the caller's. */
async function mayUse(_request: Request, _chat: string): Promise<boolean> {
  return true;
}

app.post("/api/chat", async (context) => {
  const { id, messages } = await context.req.json<{ id: string; messages: UIMessage[] }>();
  if (!(await mayUse(context.req.raw, id))) return context.body(null, 403);
  const prompt = await convertToModelMessages(messages);
  // The chat's id is also the stream's, so a new question ends the answer to the one before.
  const stream = await streams.createNewResumableStream(id, (abortSignal) =>
    streamText({ model, messages: prompt, abortSignal })
      .toUIMessageStream()
      .pipeThrough(new JsonToSseTransformStream()),
  );
  return respondWith(stream);
});

app.use("/api/chat/:id/:action", async (context, next) =>
  (await mayUse(context.req.raw, context.req.param("id"))) ? next() : context.body(null, 403),
);

app.get("/api/chat/:id/stream", async (context) => {
  const stream = await streams.resumeExistingStream(context.req.param("id"));
  return stream ? respondWith(stream) : context.body(null, 204);
});

app.post("/api/chat/:id/stop", async (context) => {
  return context.json({ stopped: await streams.stopStream(context.req.param("id")) });
});

function respondWith(stream: ReadableStream<string>): Response {
  return new Response(stream.pipeThrough(new TextEncoderStream()), { headers: UI_MESSAGE_STREAM_HEADERS });
}

serve({ fetch: app.fetch, hostname: "127.0.0.1", port: Number(process.env.PORT ?? 3000) }, ({ port }) =>
  console.log(`Listening on http://127.0.0.1:${port}`),
);
