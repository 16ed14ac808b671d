/**
 * An application server for the tests of turns. Its arguments are its name and a topic. It prints its port, and
 * then "started" and "ended" around each handler. `clients/python/tests/turns_server.py` does the same.
 */

import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { connect } from "../dist/index.js";
import { Postpone, type Turn, Turns, fetchHandler } from "../dist/turns/index.js";

export interface Question {
  resume?: boolean;
  words?: number;
  postpone?: number;
  echo?: string;
}

const [name, topic] = process.argv.slice(2) as [string, string];

/** Writes numbered words, each signed with the server's name, without end unless `words` says how many. */
async function* answer(turn: Turn<Question>): AsyncGenerator<string> {
  console.log("started");
  try {
    const { resume, words = Infinity, postpone, echo = "" } = turn.content;
    if (turn.attempt === 1 && postpone) throw new Postpone(postpone);
    for (let number = resume ? turn.resume().split(" ").length - 1 : 0; number < words; number++) {
      yield `${name}:${number}:${echo} `;
      await sleep(20, undefined, { signal: turn.signal });
    }
  } finally {
    console.log("ended");
  }
}

const turns = await Turns.open<Question>(await connect(undefined, { name, timeout: 60_000 }), { topic });
const handle = fetchHandler(turns, { prefix: "/chat", authorize: "everybody" });
const server = createServer(async (incoming, outgoing) => {
  const { method, url, headers } = incoming;
  const body = method === "POST" ? incoming : null;
  const init = { method, headers: headers as Record<string, string>, body, duplex: "half" } as const;
  const response = await handle(new Request(`http://localhost${url}`, init));
  outgoing.writeHead(response.status, Object.fromEntries(response.headers));
  // This fails whenever a reader leaves.
  await pipeline(response.body ?? [], outgoing).catch(() => {});
});
server.listen(0, "127.0.0.1", () => {
  console.log((server.address() as AddressInfo).port);
  void turns.serve(answer);
});
