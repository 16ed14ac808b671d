/** The protocol's published clients, with an answer that is being streamed while its leader is killed. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { createDurableChatTransport, toDurableStreamResponse } from "@durable-streams/aisdk-transport";
import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client";
import { readUIMessageStream } from "ai";
import { afterEach, beforeEach, expect, test, vi } from "vitest";

import { Cluster } from "./cluster.js";

vi.setConfig({ testTimeout: 120_000, hookTimeout: 120_000 });

const JSON_TYPE = "application/json";
const WORDS = Array.from({ length: 300 }, (_, at) => `word-${at} `);
/** The leader is killed when a reader has had so many. The last word waits for that, so it is always mid-answer. */
const KILL_AT = 100;

let cluster;
beforeEach(async () => void (cluster = await Cluster.start()));
afterEach(() => (vi.unstubAllGlobals(), cluster.stop()));

/** Sends what is meant for the cluster to one node until that fails, and from then on to another. */
class Balancer {
  hasMoved = false;

  constructor(first, second) {
    const direct = fetch;
    const ask = (node, url, options) =>
      direct(String(url).replace(cluster.url, cluster.urlOf(node)), options);
    this.fetch = (url, options) =>
      ask(this.hasMoved ? second : first, url, options).catch(() => {
        this.hasMoved = true;
        return ask(second, url, options);
      });
  }
}

/** Makes a JSON stream, and says which node leads it and which other one there is. */
async function prepare(name) {
  const path = `/v1/stream/${name}`;
  await DurableStream.create({ url: cluster.url + path, contentType: JSON_TYPE });
  const { leader } = JSON.parse(
    await cluster.runnel("channel", "inspect", name, "--topic", "streams", "--json"),
  );
  let kill;
  const killed = new Promise((resolve) => (kill = resolve)).then(() => cluster.kill(leader));
  const other = (leader % 3) + 1;
  const balancer = () => new Balancer(leader, other);
  return { path, url: cluster.url + path, leader, other, balancer, kill, killed };
}

async function* slowly(killed) {
  for (const word of WORDS) {
    await (word === WORDS.at(-1) ? killed : sleep(5));
    yield word;
  }
}

test("the JavaScript client creates, appends, reads in every mode, closes and deletes", async () => {
  const url = `${cluster.url}/v1/stream/tour`;
  const handle = await DurableStream.create({ url, contentType: JSON_TYPE, ttlSeconds: 600 });
  await handle.append(JSON.stringify({ turn: 1 }));
  const first = await stream({ url, live: false });
  expect(await first.json()).toEqual([{ turn: 1 }]);

  const readers = ["long-poll", "sse"].map(async (live) => {
    const items = [];
    const response = await stream({ url, live, json: true, offset: first.offset });
    for await (const item of response.jsonStream()) items.push(item);
    return items;
  });
  await handle.append(JSON.stringify({ turn: 2 }));
  await handle.close({ body: JSON.stringify({ turn: 3 }) });
  for (const reader of readers) expect(await reader).toEqual([{ turn: 2 }, { turn: 3 }]);

  expect(await handle.head()).toMatchObject({ contentType: JSON_TYPE, streamClosed: true });
  await expect(handle.append("4")).rejects.toMatchObject({
    status: 409,
    headers: { "stream-closed": "true" },
  });
  await handle.delete();
  await expect(stream({ url, live: false })).rejects.toMatchObject({ status: 404 });
});

test("the JavaScript client's producer and reader go on when their node, the leader, is killed", async () => {
  const { url, leader, balancer, kill, killed } = await prepare("answer");
  // The word that sets off the kill has been stored, and the answer to its append is lost with the node.
  const [direct, repeats] = [fetch, []];
  vi.stubGlobal("fetch", async (url, options) => {
    const response = await direct(url, options);
    if (!Buffer.from(options?.body ?? "").includes(WORDS[KILL_AT - 1])) return response;
    if (url.startsWith(cluster.urlOf(leader))) throw await killed.then(() => new TypeError("fetch failed"));
    repeats.push(response.status);
    return response;
  });
  const [forWriter, forReader, errors] = [balancer(), balancer(), []];
  const write = async () => {
    const handle = new DurableStream({ url, contentType: JSON_TYPE, fetch: forWriter.fetch });
    const options = { fetch: forWriter.fetch, onError: (error) => errors.push(error) };
    const producer = new IdempotentProducer(handle, "model", options);
    for await (const word of slowly(killed)) producer.append(JSON.stringify(word));
    await producer.close();
  };
  const read = async () => {
    const words = [];
    const response = await stream({ url, live: "sse", json: true, fetch: forReader.fetch });
    for await (const word of response.jsonStream()) if (words.push(word) === KILL_AT) kill();
    return words;
  };
  const [words] = await Promise.all([read(), write()]);

  expect(words).toEqual(WORDS);
  expect(errors).toEqual([]);
  expect(repeats).toEqual([204]);
  expect([forWriter.hasMoved, forReader.hasMoved]).toEqual([true, true]);
});

test("an answer by the AI SDK's transport goes on when its reader's node, the leader, is killed", async () => {
  const { path, url, other, balancer, kill, killed } = await prepare("chat/1");
  const forPage = balancer();
  vi.stubGlobal("fetch", forPage.fetch);
  async function* chunks() {
    yield* [{ type: "start" }, { type: "text-start", id: "t" }];
    for await (const delta of slowly(killed)) yield { type: "text-delta", id: "t", delta };
    yield* [{ type: "text-end", id: "t" }, { type: "finish" }];
  }
  // The application's two routes: one begins an answer, and one says where it is. The transport's writer names no
  // producer, so it might double a word if its own node were the one to die.
  let written;
  const application = async (_, { method }) => {
    if (method === "GET") return Response.json({ streamUrl: url });
    const stream = { writeUrl: cluster.urlOf(other) + path, readUrl: url };
    return toDurableStreamResponse({ source: chunks(), stream, waitUntil: (it) => (written = it) });
  };
  const transport = createDurableChatTransport({ api: "http://localhost/chat", fetchClient: application });
  const show = async (stream) => {
    let text = "";
    for await (const message of readUIMessageStream({ stream, terminateOnError: true })) {
      text = message.parts.find((part) => part.type === "text")?.text ?? "";
      if (text.includes(WORDS[KILL_AT])) kill();
    }
    return text;
  };

  const asked = { chatId: "1", messages: [], trigger: "submit-message" };
  const pages = [transport.sendMessages(asked), killed.then(() => transport.reconnectToStream(asked))];
  for (const text of await Promise.all(pages.map((page) => page.then(show))))
    expect(text).toBe(WORDS.join(""));
  expect(forPage.hasMoved).toBe(true);
  await written;
});

test("the Python client writes and reads an answer while its leader is killed", async () => {
  const { path, leader, other, kill, killed } = await prepare("python");
  const here = (name) => fileURLToPath(new URL(name, import.meta.url));
  const urls = [leader, other].map((node) => cluster.urlOf(node) + path);
  const python = spawn(here(".venv/bin/python"), [here("published.py"), ...urls], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const ended = once(python, "exit");
  const said = [];
  for await (const line of createInterface(python.stdout)) {
    said.push(line);
    if (line === "kill") await (kill(), killed).then(() => python.stdin.end("killed\n"));
  }
  expect(await ended).toEqual([0, null]);
  expect(said).toEqual(["kill", "whole"]);
});
