/**
 * Crosses the AI SDK's handler and page with edits, stops, approvals, reloads, trims, deletes, deaths and deploys.
 * A seed fixes the choices, but not the timing. `SEEDS=100` runs more of them.
 */

import { deepEqual, equal, fail, ok } from "node:assert/strict";
import { createHash } from "node:crypto";
import { type TestContext, after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type ToolSet, isToolUIPart, tool } from "ai";
import { z } from "zod";

import { run } from "../dist/ai-sdk/index.js";
import type { RunnelChat } from "../dist/ai-sdk/react.js";
import { LocalCluster } from "../dist/testing.js";
import { Busy, type Turn } from "../dist/turns/index.js";
import { type Reply, type Said, Stage, linesOf, questionIn } from "./ai-sdk-stage.js";
import { PATIENCE_MS, PROGRAM, until } from "./cluster.js";

const ACTIONS = 120;
const cluster = await LocalCluster.start({ program: PROGRAM, timeout: 2 * PATIENCE_MS });
after(() => cluster.stop());

/** Gives whole numbers below a bound. */
function randomOf(seed: string): (bound: number) => number {
  let count = 0;
  return (bound) => createHash("sha256").update(`${seed} ${count++}`).digest().readUInt32BE() % bound;
}

/** Hears what the model, the tools and the user do, and collects whatever breaks a promise. */
class Judge {
  readonly faults: string[] = [];
  readonly counts = { prompts: 0, look: 0, pay: 0, laterAttempts: 0 };
  /** The questions that the user has approved a payment for. */
  readonly approved = new Set<string>();
  /** The questions that the page showed when it sent each one, that one included. */
  readonly branches = new Map<string, string[]>();
  /** The last question whose turn a trim or a delete may have taken. */
  lastRemovable = -1;
  /** The run whose result the model has had, by the call's key. */
  readonly #results = new Map<string, string>();

  expect(isKept: unknown, fault: string): void {
    if (!isKept) this.faults.push(fault);
  }

  hearTool(turn: Turn, name: "look" | "pay", callId: string): string {
    const key = turn.key(callId);
    this.expect(!this.#results.has(key), `${name} ran again for ${turn.content} after it was stored`);
    this.expect(name === "look" || this.approved.has(`${turn.content}`), `${turn.content} paid unapproved`);
    return `secret ${key} ${++this.counts[name]}`;
  }

  hearPrompt(prompt: Said[]): void {
    this.counts.prompts++;
    const questions = prompt.filter(({ role }) => role === "user").map(({ content }) => `${content}`);
    const branch = this.branches.get(questionIn(prompt))!;
    const isRequired = (it: string) => questions.includes(it) || Number(it.slice(1)) > this.lastRemovable;
    this.expect(
      `${questions}` === `${branch.filter(isRequired)}`,
      `${questions} is not the branch ${branch}`,
    );
    let [open, said] = [[] as string[], [] as string[]];
    for (const { role, content, tool_calls: calls = [], tool_call_id: id } of prompt) {
      if (role === "tool") {
        this.expect(open.includes(id!), `a result of ${id} has no call`);
        open = open.filter((it) => it !== id);
        const [word, key, count] = `${content}`.split(" ") as [string, string, string];
        if (word !== "secret") continue;
        this.expect((this.#results.get(key) ?? count) === count, `the model has had two results of ${key}`);
        this.#results.set(key, count);
        continue;
      }
      this.expect(!open.length, `the calls ${open} have no results`);
      open = calls.map((call) => call.id);
      if (role === "user") said = [];
      const words = `${content ?? ""}`.match(/q\d+\.\w+/g) ?? [];
      for (const word of words) this.expect(!said.includes(word), `the model sees ${word} twice`);
      said.push(...words);
    }
    this.expect(!open.length, `the last calls ${open} have no results`);
  }
}

/** Each question has its own fixed rounds of calls. The pauses let the user's actions fall inside a response. */
function replyTo(seed: number, prompt: Said[]): Reply {
  const question = questionIn(prompt);
  const own = prompt.slice(prompt.findLastIndex(({ role }) => role === "user"));
  const round = own.filter(({ role }) => role === "assistant").length;
  const random = randomOf(`${seed} ${question} ${round}`);
  const calls = [["look"], ["pay"], ["look", "pay"], ["pay", "pay"], []][round < 2 ? random(5) : 4]!;
  const text = [`${question}.a${round} `, sleep(random(20)), `${question}.b${round} `];
  return [...text, ...calls.map((call) => ({ call }))];
}

async function play(t: TestContext, seed: number): Promise<Judge["counts"]> {
  const [random, judge] = [randomOf(`${seed}`), new Judge()];
  const stage = await Stage.open(t, cluster.servers, (it) => (judge.hearPrompt(it), replyTo(seed, it)));
  function deploy(names: ("look" | "pay")[]) {
    return stage.serve((turn) => {
      if (turn.attempt > 1) judge.counts.laterAttempts++;
      const tools: ToolSet = {};
      for (const name of names)
        tools[name] = tool({
          inputSchema: z.object({}),
          needsApproval: name === "pay",
          execute: (_, { toolCallId }) => sleep(5, judge.hearTool(turn, name, toolCallId)),
        });
      return run(turn, { model: stage.model, tools });
    });
  }
  let [server, asked, kills] = [await deploy(["look", "pay"]), 0, 0];
  const tabs = [await stage.tab("c"), await stage.tab("c")];
  const questionsIn = (tab: RunnelChat) => tab.messages.filter(({ role }) => role === "user");
  const textsIn = (tab: RunnelChat) => linesOf(questionsIn(tab)).map((line) => line.slice("user: ".length));
  /** The judge takes a page's word for the branch, so the page must have seen every message. */
  const catchUp = (tab: RunnelChat) =>
    until(async () => {
      const cursorsOf = (turns: { cursor: string }[]) => `${turns.map(({ cursor }) => cursor)}`;
      const isSent = tabs.every(({ conversation }) => !conversation!.pending.length);
      return isSent && cursorsOf(await stage.turns.read("c")) === cursorsOf(tab.conversation!.turns);
    });
  async function ask(tab: RunnelChat, isEdit: boolean): Promise<void> {
    await catchUp(tab);
    const [shown, text] = [questionsIn(tab), `q${asked++}`];
    const at = isEdit ? random(shown.length + 1) : shown.length;
    judge.branches.set(text, [...textsIn(tab).slice(0, at), text]);
    void tab.sendMessage({ role: "user", parts: [{ type: "text", text }], messageId: shown[at]?.id });
  }
  function answer(tab: RunnelChat, approved: boolean): void {
    for (const [index, { parts }] of tab.messages.entries()) {
      const open = parts.filter(isToolUIPart).find(({ state }) => state === "approval-requested");
      if (!open) continue;
      if (approved) judge.approved.add(linesOf([tab.messages[index - 1]!])[0]!.slice("user: ".length));
      void tab.addToolApprovalResponse({ id: open.approval!.id, approved });
    }
  }
  async function remove(how: () => Promise<unknown>): Promise<void> {
    await catchUp(tabs[0]!);
    judge.lastRemovable = asked - 1;
    await how().catch((error) => ok(error instanceof Busy, error));
  }
  const actions: [weight: number, (tab: RunnelChat) => unknown][] = [
    [10, (tab) => ask(tab, false)],
    [4, (tab) => ask(tab, true)],
    [3, async (tab) => (await catchUp(tab), tab.messages.length && void tab.regenerate())],
    [30, (tab) => answer(tab, true)],
    [6, (tab) => answer(tab, false)],
    [3, (tab) => void tab.stop()],
    [3, async (tab) => (await catchUp(tab), await tab.dispose(), tab.open())],
    [2, () => remove(() => stage.turns.trim("c", 0))],
    [1, () => remove(() => stage.turns.delete("c"))],
    [
      6,
      async () => (await server.handOver(), (server = await deploy(random(4) ? ["look", "pay"] : ["pay"]))),
    ],
    // More deaths would make a turn back off for minutes.
    [2, async () => kills++ < 2 && (await server.kill(), (server = await deploy(["look", "pay"])))],
  ];
  const weighted = actions.flatMap(([weight, act]) => Array.from({ length: weight }, () => act));
  for (let count = 0; count < ACTIONS; count++) {
    await weighted[random(weighted.length)]!(tabs[random(2)]!);
    await sleep(random(40));
    // On a busy machine, few answers would otherwise get as far as their tools.
    if (!random(3))
      await until(() => tabs.every(({ status }) => status === "ready" || status === "error")).catch(() =>
        fail(JSON.stringify(tabs.map((it) => [it.status, it.conversation!.turns.slice(-3)]))),
      );
  }

  await ask(tabs[0]!, false);
  await catchUp(tabs[0]!);
  await until(async () => (answer(tabs[0]!, true), (await stage.turns.read("c")).every((it) => it.ended_at)));
  const turns = await stage.turns.read("c");
  deepEqual([judge.faults, stage.errors], [[], []]);
  equal(turns.at(-1)!.status, "completed");
  for (const { status, text, content, usage } of turns.filter((it) => it.status !== "stopped")) {
    const rounds = text.split(".a").length - 1;
    const words = Array.from({ length: rounds }, (_, at) => `${content}.a${at} ${content}.b${at} `);
    deepEqual([status, text], ["completed", words.join("")]);
    ok(usage.output_tokens! >= rounds);
  }
  const fresh = linesOf((await stage.tab("c")).messages);
  for (const tab of tabs) {
    const isSame = () => `${linesOf(tab.messages)}` === `${fresh}` && !/submitted|streaming/.test(tab.status);
    await until(isSame).catch(() => deepEqual([tab.status, linesOf(tab.messages)], ["ready", fresh]));
  }
  ok(!stage.seenByPages.includes("secret"));
  return judge.counts;
}

test(
  "the model sees its branch once, no stored tool runs again, and all tabs agree",
  { concurrency: 4 },
  async (t) => {
    const totals = { prompts: 0, look: 0, pay: 0, laterAttempts: 0 };
    const seeds = Array.from({ length: Number(process.env.SEEDS ?? 8) }, (_, seed) =>
      t.test(`seed ${seed}`, async (t) => {
        const counts = await play(t, seed);
        for (const name of Object.keys(totals) as (keyof typeof totals)[]) totals[name] += counts[name];
      }),
    );
    await Promise.all(seeds);
    t.diagnostic(JSON.stringify(totals));
    ok(totals.prompts && totals.laterAttempts);
  },
);
