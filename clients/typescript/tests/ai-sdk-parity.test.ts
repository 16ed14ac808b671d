/**
 * Runs each program with the AI SDK alone and through Runnel, and compares what the model, the tools and a page have got.
 * Each runs plainly and with approvals, and then with a kill and a stop in each response and each call.
 */

import { deepEqual, equal, ok } from "node:assert/strict";
import { type TestContext, after, test } from "node:test";

import {
  type ModelMessage,
  type UIMessage,
  getToolName,
  isStepCount,
  isToolUIPart,
  readUIMessageStream,
  streamText,
} from "ai";
import { MockLanguageModelV4 } from "ai/test";

import { type RunOptions, run } from "../dist/ai-sdk/index.js";
import { CUT_SHORT } from "../dist/ai-sdk/react.js";
import { LocalCluster } from "../dist/testing.js";
import { type Chunk, type Options, PROGRAMS, type Program } from "./ai-sdk-programs.js";
import { NEVER, Stage } from "./ai-sdk-stage.js";
import { PATIENCE_MS, PROGRAM, until } from "./cluster.js";

const cluster = await LocalCluster.start({ program: PROGRAM, timeout: 2 * PATIENCE_MS });
after(() => cluster.stop());

type Prompt = MockLanguageModelV4["doStreamCalls"][number]["prompt"];
type Fault = { kind: "kill" | "stop"; at: string };

/** The model and the tools of one run, which note all that they get. The run hangs once, at the point of its fault. */
class World {
  readonly prompts: string[] = [];
  readonly effects: { id: string; input: unknown; key: string }[] = [];
  /** The names of the responses and calls, in their order. */
  readonly points: string[] = [];
  /** The prompt of the second question. */
  history: Prompt = [];
  responses = 0;
  isHanging = false;

  constructor(
    private readonly program: Program,
    private readonly asksFirst: boolean,
    private readonly hangsAt?: string,
  ) {}

  options(keyOf: (id: string) => string): Options & { model: MockLanguageModelV4 } {
    const own = this.program.options((result) => async (input, { toolCallId: id }) => {
      this.effects.push({ id, input, key: keyOf(id) });
      await this.#pass(`call ${id}`);
      return result();
    });
    const toolApproval = this.asksFirst ? { pay: "user-approval", ...own.toolApproval } : own.toolApproval;
    const model = new MockLanguageModelV4({
      doStream: async ({ prompt }) => ({ stream: this.#answer(prompt) }),
    });
    return {
      stopWhen: isStepCount(20),
      ...own,
      toolApproval: toolApproval as Options["toolApproval"],
      model,
    };
  }

  async #pass(point: string): Promise<void> {
    this.points.push(point);
    if (point !== this.hangsAt || this.isHanging) return;
    this.isHanging = true;
    await NEVER;
  }

  #answer(prompt: Prompt): ReadableStream<Chunk> {
    const isNext = prompt.filter(({ role }) => role === "user").length > 1;
    const number = prompt.filter(({ role }) => role === "assistant").length;
    const chunks = this.program.responses.at(isNext ? -1 : number)!;
    if (isNext) this.history = prompt;
    else this.prompts.push(JSON.stringify(prompt));
    const unified = chunks.some(({ type }) => type === "tool-call") ? "tool-calls" : "stop";
    const usage = {
      inputTokens: { total: 10, noCache: 10, cacheRead: 0, cacheWrite: 0 },
      outputTokens: { total: 1, text: 1, reasoning: 0 },
    };
    return new ReadableStream({
      start: (stream) => chunks.forEach((chunk) => stream.enqueue(chunk)),
      pull: async (stream) => {
        if (!isNext) await this.#pass(`response ${number}`);
        if (!isNext) this.responses++;
        const finishReason = { unified: this.program.finishReason ?? unified, raw: undefined } as const;
        stream.enqueue({ type: "finish", usage, finishReason });
        stream.close();
      },
    });
  }
}

/** What a page draws. A failed tool's text is left out, since the SDK alone hides it. */
function drawn({ parts }: UIMessage): unknown[] {
  return parts.flatMap((part): unknown[] => {
    if (isToolUIPart(part))
      return [[part.type, getToolName(part), part.state, JSON.stringify(part.output ?? null)]];
    if (part.type === "file") return [part.url];
    return "text" in part && part.text.trim() ? [[part.type, part.text]] : [];
  });
}

/** Runnel gives earlier turns' calls new ids, so they are numbered here. */
function numbered(prompt: Prompt): unknown {
  const ids: string[] = [];
  const number = (id: string) => (ids.includes(id) ? ids.indexOf(id) : ids.push(id) - 1);
  return JSON.parse(JSON.stringify(prompt, (key, value) => (key === "toolCallId" ? number(value) : value)));
}

async function alone(program: Program, asksFirst: boolean) {
  const world = new World(program, asksFirst);
  const options = world.options((id) => id);
  const messages: ModelMessage[] = [{ role: "user", content: [{ type: "text", text: "Go" }] }];
  let [message, finishReason, approvals]: [UIMessage | undefined, string, number] = [undefined, "", 0];
  for (;;) {
    const result = streamText({ ...options, messages });
    const stream = result.toUIMessageStream();
    for await (message of readUIMessageStream({ stream, message }));
    messages.push(...(await result.responseMessages));
    finishReason = await result.finishReason;
    const asked = (await result.content).filter(
      (it) => it.type === "tool-approval-request" && !it.isAutomatic,
    );
    if (!asked.length) break;
    approvals += asked.length;
    const content = (asked as { approvalId: string }[]).map(
      ({ approvalId }) => ({ type: "tool-approval-response", approvalId, approved: true }) as const,
    );
    messages.push({ role: "tool", content });
  }
  await streamText({
    ...options,
    messages: [...messages, { role: "user", content: "Next" }],
  }).consumeStream();
  return { world, page: drawn(message!), finishReason, approvals };
}

async function throughRunnel(t: TestContext, program: Program, asksFirst: boolean, fault?: Fault) {
  const [world, stage] = [
    new World(program, asksFirst, fault?.at),
    await Stage.open(t, cluster.servers, () => []),
  ];
  const serve = () =>
    stage.serve((turn) => run(turn, { ...world.options(turn.key), showResults: true } as RunOptions));
  const [server, approved] = [await serve(), new Set<string>()];
  let [finishReason, hasStruck]: [string | undefined, boolean] = [undefined, false];
  const chat = await stage.tab("c", { onFinish: (event) => (finishReason = event.finishReason) });
  void chat.sendMessage({ text: "Go" });
  await until(async () => {
    for (const part of chat.lastMessage?.parts.filter(isToolUIPart) ?? []) {
      if (part.state !== "approval-requested" || approved.has(part.approval.id)) continue;
      approved.add(part.approval.id);
      await chat.addToolApprovalResponse({ id: part.approval.id, approved: true });
    }
    const calls = chat.lastMessage?.parts.filter(isToolUIPart) ?? [];
    const ended = calls.filter(({ state }) => state.startsWith("output") || fault?.at.startsWith("call"));
    if (world.isHanging && !hasStruck && ended.length >= world.effects.length) {
      hasStruck = true;
      await (fault!.kind === "stop" ? chat.stop() : server.kill().then(serve));
    }
    return chat.conversation!.turns[0]?.ended_at && /ready|error/.test(chat.status);
  });
  const [turn, message] = [chat.conversation!.turns[0]!, chat.lastMessage!];
  const seen = { world, turn, message, finishReason, approvals: approved.size };
  await stage.turns.send("c", "Next");
  await stage.reaches("c", "completed");
  deepEqual(stage.errors, []);
  return seen;
}

type Alone = Awaited<ReturnType<typeof alone>>;
type Seen = Awaited<ReturnType<typeof throughRunnel>>;

/**
 * Only what a kill has cut short is made again, with the same prompt or key. The history's results are the plain run's,
 * since the SDK's `responseMessages` have an approved call's result as it was before the transforms, unlike its page.
 */
function expectSame(seen: Seen, wanted: Alone, plain: Alone, fault?: Fault): void {
  const [world, points] = [seen.world, wanted.world.points];
  equal(seen.turn.status, "completed");
  deepEqual(
    world.points,
    points.flatMap((it) => (it === fault?.at ? [it, it] : [it])),
  );
  const once = (all: unknown[]) =>
    [...new Set(all.map((it) => JSON.stringify(it)))].map((it) => JSON.parse(it));
  deepEqual(
    once(world.prompts.map((it) => JSON.parse(it))),
    wanted.world.prompts.map((it) => JSON.parse(it)),
  );
  deepEqual(
    once(world.effects).map(({ id, input }) => [id, input]),
    wanted.world.effects.map(({ id, input }) => [id, input]),
  );
  equal(new Set(world.effects.map(({ key }) => key)).size, wanted.world.effects.length);
  deepEqual([drawn(seen.message), seen.approvals], [wanted.page, wanted.approvals]);
  equal(seen.finishReason, wanted.finishReason);
  const history = wanted.world.history.map((it, index) =>
    it.role === "tool" ? plain.world.history[index]! : it,
  );
  deepEqual(numbered(world.history), numbered(history));
}

/** The page and the next prompt have a result for each effect, and for the one that was cut short they say so. */
function expectStopped({ world, turn, message }: Seen, wanted: Alone, fault: Fault): void {
  const points = wanted.world.points;
  deepEqual([turn.status, world.points], ["stopped", points.slice(0, points.indexOf(fault.at) + 1)]);
  const told = world.history.flatMap(({ role, content }) => (role === "tool" ? content : []));
  // A provider's own call may have run whenever it has been seen.
  if (message.parts.some((it) => isToolUIPart(it) && it.providerExecuted)) {
    ok(JSON.stringify(world.history).includes("web"));
    ok(
      !message.parts.some(
        (it) => isToolUIPart(it) && it.providerExecuted && /not made/.test(`${it.errorText}`),
      ),
    );
  }
  const shown = message.parts
    .filter(isToolUIPart)
    .filter((it) => !it.providerExecuted && it.errorText !== "The call was not made.");
  for (const results of [told, shown]) {
    ok(results.length >= world.effects.length, JSON.stringify(results));
    const cut = results.filter((it) => JSON.stringify(it).includes(CUT_SHORT));
    equal(cut.length, Number(fault.at.startsWith("call")), JSON.stringify(results));
  }
}

test("a turn gives what the SDK alone gives", { concurrency: 4 }, async (t) => {
  const runs = Object.entries(PROGRAMS).map(([name, program]) =>
    t.test(name, async (t) => {
      const plain = await alone(program, false);
      const asking = await alone(program, true);
      for (const wanted of asking.approvals > plain.approvals ? [plain, asking] : [plain]) {
        const faults = wanted.world.points.flatMap((at) =>
          (["kill", "stop"] as const).map((kind) => ({ kind, at })),
        );
        for (const fault of [undefined, ...faults]) {
          const title = `${wanted === plain ? "plainly" : "with approvals"}, ${Object.values(fault ?? ["no fault"]).join(" in ")}`;
          await t.test(title, async (t) => {
            const seen = await throughRunnel(t, program, wanted === asking, fault);
            if (fault?.kind === "stop") expectStopped(seen, wanted, fault);
            else expectSame(seen, wanted, plain, fault);
            equal(seen.turn.usage.input_tokens ?? 0, 10 * seen.world.responses);
          });
        }
      }
    }),
  );
  await Promise.all(runs);
});
