/** The example for Java, which has only HTTP. */

import { execFile } from "node:child_process";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { promisify } from "node:util";
import { afterAll, expect, test } from "vitest";

import { Cluster } from "./cluster.js";

const cluster = await Cluster.start();
afterAll(() => cluster.stop());

test("it sends once and resumes, although one node's answers are lost", { timeout: 120_000 }, async () => {
  let lostAnswers = 0;
  const lossy = createServer((java) => {
    const node = connect(new URL(cluster.urlOf(1)).port, "127.0.0.1");
    java.pipe(node).once("data", () => {
      lostAnswers++;
      for (const socket of [java, node]) socket.destroy();
    });
  });
  await once(lossy.listen(0, "127.0.0.1").unref(), "listening");
  const nodes = [`http://127.0.0.1:${lossy.address().port}`, cluster.urlOf(2)];
  const { stdout } = await promisify(execFile)("java", ["../../examples/Chat.java", ...nodes]);
  expect(stdout).toMatch(/^first: When is high tide\?\nsecond: And low tide\?\nfirst: .*DISPLACED/);
  expect(lostAnswers).toBe(3);
});
