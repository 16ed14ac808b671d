/** Next.js servers, a balancer in front of them, and a model on loopback. */

import { ok } from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { type AddressInfo, type Server, connect, createServer as createTcpServer } from "node:net";
import { pipeline } from "node:stream";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

export const PATIENCE_MS = 90_000;

export async function until(condition: () => unknown): Promise<void> {
  const deadline = performance.now() + PATIENCE_MS;
  while (!(await condition())) {
    ok(performance.now() < deadline, `this never held: ${condition}`);
    await sleep(20);
  }
}

async function listen(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return (server.address() as AddressInfo).port;
}

/** One run of the `next` command. */
export class Next {
  printed = "";
  readonly child: ChildProcess;
  readonly exited: Promise<unknown[]>;

  constructor(command: string[], env: Record<string, string>) {
    const options = { env: { ...process.env, NEXT_TELEMETRY_DISABLED: "1", ...env } };
    this.child = spawn(process.execPath, ["node_modules/next/dist/bin/next", ...command], options);
    this.exited = once(this.child, "close");
    for (const output of [this.child.stdout!, this.child.stderr!])
      output.on("data", (text) => (this.printed += text));
  }

  get port(): number | undefined {
    const port = /http:\/\/127\.0\.0\.1:(\d+)/.exec(this.printed)?.[1];
    return port && this.child.exitCode === null && !this.child.signalCode ? Number(port) : undefined;
  }
}

/** Passes each connection to the port that `choose` gives then, and gives its own port. */
export function forward(choose: () => number | undefined): Promise<number> {
  return listen(
    createTcpServer((near) => {
      const port = choose();
      if (port === undefined) return near.destroy();
      pipeline(near.unref(), connect(port, "127.0.0.1").unref(), near, () => {});
    }),
  );
}

/** It says "Answer N begins. " and then waits for `release`. A refund's question gets a call instead. */
export class Model {
  requests = 0;
  /** The ends of the responses that wait. */
  readonly waiting = new Set<() => void>();

  release(): void {
    for (const end of this.waiting) end();
  }

  /** Gives its address. */
  async start(): Promise<string> {
    const server = createServer(async (request, response) => {
      const { messages } = (await json(request)) as { messages: { content: string }[] };
      const send = (delta: object, finish_reason?: string) =>
        response.write(`data: ${JSON.stringify({ choices: [{ delta, finish_reason }] })}\n\n`);
      const number = ++this.requests;
      if (messages.at(-1)!.content === "Break") return response.writeHead(401).end("{}");
      response.writeHead(200, { "Content-Type": "text/event-stream" });
      if (messages.at(-1)!.content === "Refund") {
        const call = { index: 0, id: "call", function: { name: "refund", arguments: '{"order": 7}' } };
        send({ tool_calls: [call] }, "tool_calls");
        return response.end();
      }
      send({ content: `Answer ${number} begins. ` });
      const end = () => (send({ content: "It ends." }, "stop"), response.end());
      this.waiting.add(end);
      response.once("close", () => this.waiting.delete(end));
    });
    return `http://127.0.0.1:${await listen(server)}`;
  }
}
