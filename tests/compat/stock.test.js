/** The published JavaScript client with its default options, and with just the `fetch` that docs/build/http.md gives it. */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";

import { retryingFetch } from "../../clients/typescript/src/durable-streams.ts";
import { Cluster } from "./cluster.js";

vi.setConfig({ testTimeout: 120_000, hookTimeout: 120_000 });

const JSON_TYPE = "application/json";

let cluster;
beforeAll(async () => void (cluster = await Cluster.start()));
afterAll(() => cluster.stop());

/** Distinct strings, each of which has so many bytes as JSON. */
const messages = (count, bytes) =>
  Array.from({ length: count }, (_, at) => String(at).padEnd(bytes - 2, "x"));
const create = (name, contentType = JSON_TYPE) =>
  DurableStream.create({ url: `${cluster.url}/v1/stream/${name}`, contentType });
const read = async (name, options) =>
  (await stream({ url: `${cluster.url}/v1/stream/${name}`, ...options })).json();

/** Gives each connection to the first node that accepts it, and repeats nothing. */
async function tcpBalancer(...nodes) {
  const forward = (caller, [node, ...others]) => {
    const onward = connect(new URL(cluster.urlOf(node)).port, "127.0.0.1");
    onward.once("error", () => (others.length ? forward(caller, others) : caller.destroy()));
    onward.once("connect", () => {
      onward.removeAllListeners("error").on("error", () => caller.destroy());
      caller.on("close", () => onward.destroy());
      caller.pipe(onward).pipe(caller);
    });
  };
  const server = createServer((caller) => forward(caller.on("error", caller.destroy), nodes));
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${server.address().port}`;
}

/** Gives words from before a fault of node 1 until after it, and notes them in `words`. */
async function* answerThrough(fault, words) {
  let isOver = false;
  onTestFinished(() => (cluster.start(1), cluster.wait()));
  for (let left = 100; left > 0; left -= Number(isOver)) {
    if (words.length === 100) fault().then(() => (isOver = true));
    words.push(`word-${words.length}`);
    yield words.at(-1);
    await sleep(1);
  }
}

test("a read that takes one response has all of a long answer", async () => {
  const [handle, sent] = [await create("long"), messages(25_000, 10)];
  await Promise.all(sent.map((message) => handle.append(JSON.stringify(message))));
  expect(await read("long", { live: false })).toEqual(sent);
});

test.each([
  [1_500, 1_000],
  [12_000, 10],
  [250_000, 10],
  [6, 900_000],
])("the producer stores a burst of %d messages of %d bytes", async (count, bytes) => {
  const [name, sent, errors] = [`burst-${count}`, messages(count, bytes), []];
  const producer = new IdempotentProducer(await create(name), "model", { onError: (it) => errors.push(it) });
  for (const message of sent) producer.append(JSON.stringify(message));
  await producer.flush();
  expect(errors).toEqual([]);
  expect((await read(name)).join() === sent.join()).toBe(true);
});

test("the producer stores a burst of text", async () => {
  const [handle, sent] = [await create("text", "text/plain"), messages(5_000, 1_000)];
  const producer = new IdempotentProducer(handle, "model");
  for (const message of sent) producer.append(message);
  await producer.close();
  expect((await (await handle.stream()).text()) === sent.join("")).toBe(true);
});

test.each([1_500, 5_000])("%d concurrent appends of 1,000 bytes are all stored", async (count) => {
  const [handle, sent] = [await create(`calls-${count}`), messages(count, 1_000)];
  await Promise.all(sent.map((message) => handle.append(JSON.stringify(message))));
  expect((await read(`calls-${count}`)).join() === sent.join()).toBe(true);
});

test("the producer needs no retrying fetch when its node is stopped in an orderly way", async () => {
  const url = `${await tcpBalancer(1, 2)}/v1/stream/stopped`;
  const [handle, words, errors] = [await DurableStream.create({ url, contentType: JSON_TYPE }), [], []];
  const producer = new IdempotentProducer(handle, "model", { onError: (it) => errors.push(it) });
  for await (const word of answerThrough(() => cluster.kill(1, "SIGTERM"), words)) {
    producer.append(JSON.stringify(word));
  }
  await producer.close();
  expect(errors).toEqual([]);
  expect(await read("stopped")).toEqual(words);
});

test("the writer of docs/build/http.md stores each word once when its node is killed", async () => {
  const page = readFileSync(new URL("../../docs/build/http.md", import.meta.url), "utf8");
  const [, imports, program] = /```js\n((?:import .*\n)+)([^]*?)```/.exec(page);
  expect(imports).toContain('import { retryingFetch } from "runnel-client/durable-streams";');
  const words = [];
  const kill = async () => (cluster.pause(1), await sleep(50), cluster.kill(1));
  const url = `${await tcpBalancer(1, 2)}/v1/stream/killed`;
  const given = { DurableStream, IdempotentProducer, retryingFetch, url, answer: answerThrough(kill, words) };
  await new Function(...Object.keys(given), `return (async () => {${program}})()`)(...Object.values(given));
  expect(await read("killed")).toEqual(words);
});

const PRODUCED = { method: "POST", headers: { "Producer-Id": "model" }, body: "1" };
const NOWHERE = "http://127.0.0.1/v1/stream/unused";

test("the retrying fetch repeats what may yet succeed, with its body", async () => {
  const silent = ({ signal }) => once(signal, "abort").then(() => signal.throwIfAborted());
  const status = (status, code) => () => Response.json({ code }, { status });
  const broken = () => Promise.reject(new TypeError("fetch failed"));
  const tries = [broken, silent, status(504), status(429), status(400, "X")];
  const bodies = [];
  const fetch = (_, init) => (bodies.push(Buffer.from(init.body).toString()), tries.shift()(init));
  const response = await retryingFetch({ fetch, tryTimeout: 200 })(NOWHERE, PRODUCED);
  expect([await response.json(), bodies.join("")]).toEqual([{ code: "X" }, "11111"]);
});

test("the retrying fetch repeats a request that is ahead of its epoch's first only while that is under way", async () => {
  const numbered = (seq) => ({ ...PRODUCED, headers: { ...PRODUCED.headers, "Producer-Seq": seq } });
  let refuseFirst;
  const first = new Promise((resolve) => (refuseFirst = () => resolve(new Response(null, { status: 413 }))));
  const early = vi.fn(() => Response.json({ code: "EPOCH_BEGUN_LATE" }, { status: 400 }));
  const fetch = (_, { headers }) => (headers.get("producer-seq") === "0" ? first : early());
  const retrying = retryingFetch({ fetch, onRetry: refuseFirst });
  const answers = await Promise.all(["0", "1"].map((seq) => retrying(NOWHERE, numbered(seq))));
  expect([...answers.map(({ status }) => status), early.mock.calls.length]).toEqual([413, 400, 2]);
});

test("the retrying fetch repeats no request without a producer, and none that is aborted", async () => {
  const [fetch, aborter] = [vi.fn(() => new Response(null, { status: 504 })), new AbortController()];
  const retrying = retryingFetch({ fetch, onRetry: () => aborter.abort(new Error("enough")) });
  expect((await retrying(NOWHERE, { method: "POST", body: "1" })).status).toBe(504);
  expect(fetch).toHaveBeenCalledOnce();
  await expect(retrying(NOWHERE, { ...PRODUCED, signal: aborter.signal })).rejects.toThrow("enough");
});
