/**
 * Turns while application servers are killed and frozen, and brokers are killed. A Python server and a
 * TypeScript server take over from each other, and the browser's reader watches through both.
 */

import { deepEqual, equal, ok } from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type TestContext, after, test } from "node:test";

import { Conversation } from "../dist/turns/browser.js";
import { Cluster, ROOT, run, until } from "./cluster.js";
import type { Question } from "./turns-server.js";

const COMMANDS = {
  typescript: [process.execPath, join(ROOT, "clients/typescript/build/turns-server.js")],
  python: [join(ROOT, "clients/python/.venv/bin/python"), join(ROOT, "clients/python/tests/turns_server.py")],
} as const;
const CONVERSATIONS = 20;
/** Each language encodes these in its own way, and the other has to read them. */
const AWKWARD = '"\\\né😀\ud83d\u2028';

// This installs the Python client, unless its own tests have done so.
await run("bash", ["-e", join(ROOT, "clients/python/tools.sh")]);
const cluster = await Cluster.start();
after(() => cluster[Symbol.asyncDispose]());

async function startServer(t: TestContext, language: keyof typeof COMMANDS, name: string, topic: string) {
  const [program, script] = COMMANDS[language];
  const child = spawn(program, [script, name, topic], {
    env: cluster.env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(child, "exit");
  t.after(() => (child.kill("SIGKILL"), exit));
  const lines: string[] = [];
  createInterface(child.stdout).on("line", (line) => lines.push(line));
  await until(() => lines.length);
  const count = (line: string) => lines.filter((each) => each === line).length;
  return { child, count, url: `http://127.0.0.1:${lines[0]}/chat` };
}

/** A device whose requests go to the server that `url` gives at the time, as through a load balancer. */
function open(t: TestContext, conversation: string, url: () => string): Conversation<Question> {
  const options = { fetch: (path: string, init: RequestInit) => fetch(url() + path, init), onError() {} };
  const device = new Conversation<Question>(`/${conversation}`, () => {}, options);
  t.after(() => device.close());
  return device;
}

function wordsOf(device: Conversation<Question>): string[] {
  return device.turns[0]?.text.split(" ").slice(0, -1) ?? [];
}

/** Checks that no word is missing or doubled, and returns who wrote each run of words. */
function writersOf(device: Conversation<Question>): string[] {
  const names = wordsOf(device).map((word, index) => {
    const name = word.split(":")[0]!;
    equal(word, `${name}:${index}:${AWKWARD}`);
    return name;
  });
  return names.filter((name, index) => name !== names[index - 1]);
}

const TAKEOVERS = [
  ["typescript", "SIGKILL", "python"],
  ["python", "SIGKILL", "typescript"],
  ["typescript", "SIGSTOP", "typescript"],
] as const;

for (const [first, signal, second] of TAKEOVERS) {
  test(`a ${second} server takes over many turns after a ${first} server gets ${signal}`, async (t) => {
    const topic = `turns-${randomUUID()}`;
    const old = await startServer(t, first, "old", topic);
    let { url } = old;
    const devices = Array.from({ length: CONVERSATIONS }, (_, index) => open(t, `c${index}`, () => url));
    const allHave = (word: string) => devices.every((device) => device.turns[0]?.text.includes(word));
    const began = performance.now();
    for (const [index, device] of devices.entries()) {
      await device.send({ resume: index % 2 === 0, echo: AWKWARD });
      await device.send({ words: 1, postpone: 100 });
    }
    await until(() => allHave("old:5:"));

    ({ url } = await startServer(t, second, "new", topic));
    old.child.kill(signal);
    // A stop would keep the earlier answer while that is the longer. A word takes about 20 ms.
    const mostOldWords = (performance.now() - began) / 15;
    await until(() => allHave("new:"));
    if (signal === "SIGSTOP") {
      old.child.kill("SIGCONT");
      await until(() => old.count("ended") === CONVERSATIONS);
    }
    await until(() => devices.every((device) => wordsOf(device).length > mostOldWords));
    await Promise.all(devices.map((device) => device.stop()));
    await until(() => devices.every((device) => !device.current));

    for (const [index, device] of devices.entries()) {
      const outcomes = device.turns.map(({ status, attempt, resumed }) => [status, attempt, resumed]);
      const [resumed, writers] = index % 2 === 0 ? ["continued", ["old", "new"]] : ["restarted", ["new"]];
      deepEqual(outcomes, [
        ["stopped", 2, resumed],
        ["completed", 2, null],
      ]);
      deepEqual(writersOf(device), writers);
      const reloaded = open(t, `c${index}`, () => url);
      await until(() => reloaded.turns.length);
      deepEqual(reloaded.turns, device.turns);
    }
  });
}

test("both languages share conversations while each broker is killed in turn", async (t) => {
  const topic = `turns-${randomUUID()}`;
  const servers = await Promise.all([
    startServer(t, "typescript", "typescript", topic),
    startServer(t, "python", "python", topic),
  ]);
  const pairs = Array.from({ length: CONVERSATIONS }, (_, index) =>
    servers.map(({ url }) => open(t, `c${index}`, () => url)),
  );
  const devices = pairs.flat();
  async function allAdvance(): Promise<void> {
    const lengths = devices.map((device) => wordsOf(device).length + 10);
    await until(() => devices.every((device, index) => wordsOf(device).length >= lengths[index]!));
  }
  await Promise.all(pairs.map((pair, index) => pair[index % 2]!.send({ resume: true, echo: AWKWARD })));
  await allAdvance();
  for (const node of [1, 2, 3]) {
    await cluster.kill(node);
    await allAdvance();
    cluster.start(node);
    await cluster.wait();
  }
  await Promise.all(pairs.map((pair, index) => pair[1 - (index % 2)]!.stop()));
  await until(() => devices.every((device) => device.turns[0]?.status === "stopped"));
  for (const [one, other] of pairs) {
    deepEqual(one!.turns, other!.turns);
    ok(writersOf(one!).length);
  }
});
