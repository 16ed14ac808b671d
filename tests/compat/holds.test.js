/** The published client as a group's holder. It knows nothing of holds, and only sends its offsets back. */

import { stream } from "@durable-streams/client";
import { afterAll, expect, test, vi } from "vitest";

import { Cluster } from "./cluster.js";

const PATIENCE = { timeout: 60_000 };

const cluster = await Cluster.start();
afterAll(() => cluster.stop());

test.for(["long-poll", "sse"])("by %s it goes on, and stays displaced", PATIENCE, async (live) => {
  const url = `${cluster.url}/v1/topics/default/held-by-${live}`;
  const post = async (query, body) => {
    const headers = { "Content-Type": "application/json" };
    expect((await fetch(`${url}?${query}`, { method: "POST", headers, body })).status).toBe(204);
  };
  const attach = () => stream({ url: `${url}?group=default`, live, json: true });

  // The channel has no type yet, so the first SSE response is for bytes.
  const [old, taken] = [await attach(), []];
  const read = async () => {
    for await (const item of old.jsonStream()) taken.push(item);
  };
  const ending = Promise.all([read(), old.closed]).catch((error) => error);
  await post("", "[1, 2]");
  await vi.waitFor(() => expect(taken).toEqual([1, 2]), PATIENCE);
  await post(`call=commit&offset=${old.offset}`);
  await post("", "3");
  await vi.waitFor(() => expect(taken).toEqual([1, 2, 3]), PATIENCE);

  const successor = await attach();
  await post("", "4");
  expect(await ending).toMatchObject({ status: 409 });
  const resumed = [];
  for await (const item of successor.jsonStream()) if (resumed.push(item) === 2) break;
  expect([taken, resumed]).toEqual([
    [1, 2, 3],
    [3, 4],
  ]);
});
