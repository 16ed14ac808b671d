/** Pipelined sends leave no holes and wait out an overload, against scripted nodes. */

import { deepEqual, equal, rejects } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { format } from "node:util";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { until } from "./cluster.js";
import { answer, refused, route, sent, stage } from "./stage.js";

const BEHIND = { name: "Refused", code: "EARLIER_SEND_REFUSED" };
const OVERLOADED = { name: "Refused", code: "OVERLOADED" };
const TOO_LARGE = Buffer.alloc((1 << 20) + 1);

/** Runs a full garbage collection, and then the finalizers. */
async function collectGarbage(): Promise<void> {
  setFlagsFromString("--expose-gc");
  await sleep(10);
  (runInNewContext("gc") as () => void)();
  // Each registry's finalizers run in a task of their own. On a busy machine, a timer could fire before those.
  for (let turn = 0; turn < 20; turn++) await sleep(1).then(() => setImmediate());
}

test("a sender awaits room in its channel", async () => {
  using s = await stage();
  await s.client.room("chat");
  const sends = Array.from({ length: 4096 }, () => s.client.send("chat", "a"));
  await s.one.open();
  await rejects(s.client.room("chat", { timeout: 50 }), { ...OVERLOADED, retryAfter: 100 });
  await s.client.room("other");
  const room = s.client.room("chat");
  s.one.send(sent(await s.one.call("send"), 1));
  await room;
  s.one.send(refused(await s.one.call("send"), "LIMIT_REACHED"));
  await Promise.allSettled(sends);
});

test("a refusal ends the later sends of its channel and no others", async () => {
  using s = await stage();
  const [first, other] = [s.client.send("chat", "a"), s.client.send("other", "x")];
  const later: Promise<unknown>[] = [s.client.append("chat", "b"), s.client.send("chat", "c")];
  await s.one.open();
  const [a, x] = [await s.one.call("send"), await s.one.call("send")];
  const [b, c] = [await s.one.call("append"), await s.one.call("send")];
  deepEqual(
    [a, x, b, c].map((call) => call.previous),
    [0n, 0n, a.number, b.number],
  );
  s.one.send(refused(a, "LIMIT_REACHED"), sent(x, 1));
  await other;
  // The application has not looked at the refusal yet.
  later.push(s.client.send("chat", "d"));
  await rejects(first, { code: "LIMIT_REACHED" });
  const again = s.client.send("chat", "a");
  s.one.send(sent(await s.one.call("send"), 1));
  equal((await again).seq, 1);
  for (const send of later) await rejects(send, BEHIND);
});

test("one task's look at its refusal leaves the channel blocked for another's sends", async () => {
  using s = await stage();
  const retitle = async () => await s.client.append("chat", "title");
  const [title, token] = [retitle(), s.client.send("chat", "token")];
  await s.one.open();
  s.one.send(refused(await s.one.call("append"), "LIMIT_REACHED"));
  await rejects(title, { code: "LIMIT_REACHED" });
  await rejects(s.client.send("chat", "next token", { timeout: 1_000 }), BEHIND);
  await rejects(token, BEHIND);
});

test("a task that has streamed across awaits sends again after its first refusal", async () => {
  using s = await stage();
  const sends: Promise<unknown>[] = [];
  for (const body of ["a", "b", "c"]) {
    sends.push(s.client.send("chat", body));
    await setImmediate();
  }
  const elsewhere = s.client.send("other", TOO_LARGE);
  await s.one.open();
  const [a] = [await s.one.call("send"), await s.one.call("send"), await s.one.call("send")];
  s.one.send(refused(a, "LIMIT_REACHED"));
  const awaitAll = async () => {
    for (const send of sends) await send;
  };
  await rejects(awaitAll(), { code: "LIMIT_REACHED" });
  await rejects(s.client.send("other", "x"), BEHIND);
  const again = s.client.send("chat", "a");
  equal(s.client.stats().queuedCalls, 1);
  s.one.send(sent(await s.one.call("send"), 1));
  await again;
  await Promise.allSettled([...sends, elsewhere]);
});

test("a look at a helper's first refusal frees the channel for all but that helper", async () => {
  using s = await stage();
  const sends: Promise<unknown>[] = [];
  let goOn!: () => void;
  const isLookedAt = new Promise<void>((resolve) => (goOn = resolve));
  async function stream(): Promise<void> {
    for (const body of [TOO_LARGE, "b", "c"]) {
      await setImmediate();
      sends.push(s.client.send("chat", body));
    }
    await isLookedAt;
    await rejects(s.client.send("chat", "d", { timeout: 1_000 }), BEHIND);
  }
  const streaming = stream();
  while (sends.length < 3) await setImmediate();
  await rejects(sends[0]!, { code: "MESSAGE_TOO_LARGE" });
  const again = s.client.send("chat", "again");
  equal(s.client.stats().queuedCalls, 1);
  await s.one.open();
  s.one.send(sent(await s.one.call("send"), 1));
  await again;
  goOn();
  await streaming;
  await Promise.allSettled(sends);
});

test("two tasks that wake together are two senders, unless a third collects their sends", async () => {
  using s = await stage();
  for (const channel of ["own", "collected"]) {
    const [woken, sends] = [setImmediate(), [] as Promise<unknown>[]];
    async function task(body: string | Uint8Array): Promise<void> {
      await woken;
      sends.push(s.client.send(channel, body));
      await setImmediate();
      if (channel === "own" && body === TOO_LARGE) await rejects(sends[0]!);
    }
    await Promise.all([task(TOO_LARGE), task("token")]);
    if (channel === "collected") await rejects(sends[0]!);
    const next = s.client.send(channel, "next");
    equal(s.client.stats().queuedCalls, Number(channel === "collected"));
    if (channel === "collected") {
      await s.one.open();
      s.one.send(sent(await s.one.call("send"), 1));
    }
    await Promise.allSettled([...sends, next]);
  }
});

test("a look at a generator's first refusal frees the channel", { todo: "it is a known issue" }, async () => {
  using s = await stage();
  async function* stream() {
    for (const body of [TOO_LARGE, "b"]) {
      await sleep(1);
      yield { send: s.client.send("chat", body) };
    }
  }
  const sends = [];
  for await (const { send } of stream()) sends.push(send);
  await rejects(sends[0]!);
  sends.push(s.client.send("chat", "again", { timeout: 1 }));
  const { queuedCalls } = s.client.stats();
  await Promise.allSettled(sends);
  equal(queuedCalls, 1);
});

test("a look tells neither the task that has started the looker nor one that it has started", async () => {
  using s = await stage();
  const first = s.client.send("parent", TOO_LARGE);
  await setImmediate();
  await (async () => await rejects(s.client.send("parent", "child's"), BEHIND))();
  await rejects(s.client.send("parent", "next", { timeout: 1_000 }), BEHIND);

  const own = s.client.send("child", TOO_LARGE);
  const { token } = await setImmediate().then(() => ({ token: s.client.send("child", "token") }));
  await rejects(own, { code: "MESSAGE_TOO_LARGE" });
  await rejects(s.client.send("child", "next token", { timeout: 1_000 }), BEHIND);
  await Promise.allSettled([first, token]);
});

test("a tail and a replay take their places when they are called", async () => {
  using s = await stage();
  const readers = [s.client.tail("chat", { after: "end" }), s.client.replay("chat")];
  await s.one.open();
  await s.one.call("follow");
  await s.one.call("read");
  for (const reader of readers) await reader.return();
});

test("a refusal by the library blocks the channel until it is seen", async () => {
  using s = await stage({ maxQueuedCalls: 1 });
  const large = s.client.send("chat", TOO_LARGE);
  await sleep(1);
  await rejects(s.client.send("chat", "b"), BEHIND);
  await rejects(large, { code: "MESSAGE_TOO_LARGE" });

  const [first, full] = [s.client.send("chat", "a"), s.client.send("chat", "b")];
  await s.one.open();
  s.one.send(sent(await s.one.call("send"), 1));
  await first;
  const third = s.client.send("chat", "c");
  await rejects(full, OVERLOADED);
  await rejects(third, BEHIND);
});

test("an unseen later refusal keeps the channel blocked after the first is collected", async () => {
  using s = await stage();
  await s.client.ready();
  void s.client.send("early", TOO_LARGE);
  void s.client.send("late", "a");
  const unseen = [s.client.send("early", "b"), s.client.send("late", "b")];
  const other = s.client.send("other", "x");
  await s.one.open();
  const [a, , x] = [await s.one.call("send"), await s.one.call("send"), await s.one.call("send")];
  s.one.send(refused(a, "LIMIT_REACHED"), sent(x, 1));
  await other;
  await collectGarbage();
  for (const channel of ["early", "late"])
    await rejects(s.client.send(channel, "c", { timeout: 1_000 }), BEHIND);
  for (const send of unseen) await rejects(send, BEHIND);
});

test("a refusal blocks the channel for as long as the application can still look at it", async () => {
  using s = await stage({ timeout: 200 });
  const first = s.client.send("chat", TOO_LARGE);
  await sleep(400);
  await collectGarbage();
  await rejects(s.client.send("chat", "b"), BEHIND);
  await rejects(first, { code: "MESSAGE_TOO_LARGE" });
});

test("a refusal whose promise was dropped blocks the channel only until that is collected", async () => {
  using s = await stage();
  await s.client.ready();
  void s.client.send("early", TOO_LARGE);
  void s.client.send("late", "a");
  const other = s.client.send("other", "x");
  await s.one.open();
  s.one.send(refused(await s.one.call("send"), "LIMIT_REACHED"), sent(await s.one.call("send"), 1));
  await other;
  await collectGarbage();
  for (const channel of ["early", "late"]) {
    const send = s.client.send(channel, "b");
    s.one.send(sent(await s.one.call("send"), 1));
    await send;
  }
});

test("a send whose deadline passes unwritten takes the later ones with it", async () => {
  using s = await stage();
  const [hasty, patient] = [s.client.send("chat", "a", { timeout: 50 }), s.client.send("chat", "b")];
  await rejects(patient, BEHIND);
  await rejects(hasty, { name: "Refused", code: "UNAVAILABLE" });
});

test("sends wait out an overload in order, and return gradually", async () => {
  using s = await stage();
  const sends = ["a", "b", "c"].map((body) => s.client.send("chat", body));
  await s.one.open();
  const first = [await s.one.call("send"), await s.one.call("send"), await s.one.call("send")] as const;
  s.one.send(refused(first[1], "EARLIER_SEND_REFUSED"), refused(first[0], "OVERLOADED"));
  s.one.send(refused(await s.one.call("send"), "OVERLOADED"));
  const a = await s.one.call("send");
  sends.push(s.client.send("chat", "d"));
  void s.client.resume("chat");
  await s.one.call("resume");
  s.one.send(sent(a, 1));
  const [b, c] = [await s.one.call("send"), await s.one.call("send")];
  s.one.send(sent(b, 2));
  const d = await s.one.call("send");
  deepEqual(
    [a, b, c, d].map((call) => [Buffer.from(call.kind.value.body).toString(), call.previous]),
    [
      ["a", 0n],
      ["b", 0n],
      ["c", b.number],
      ["d", c.number],
    ],
  );
  s.one.send(sent(c, 3), sent(d, 4));
  deepEqual(
    (await Promise.all(sends)).map(({ seq }) => seq),
    [1, 2, 3, 4],
  );
});

test("a waiting send ends at its deadline, at a delete, or with the client", async () => {
  using s = await stage();
  const [probe, waiting] = [s.client.send("probe", "p"), s.client.send("deleted", "w")];
  await s.one.open();
  s.one.send(
    refused(await s.one.call("send"), "OVERLOADED"),
    refused(await s.one.call("send"), "OVERLOADED"),
  );
  // The probe is never answered, so the window stays full.
  await s.one.call("send");
  const [hasty, behind] = [s.client.send("chat", "a", { timeout: 50 }), s.client.send("chat", "b")];
  await rejects(hasty, OVERLOADED);
  await rejects(behind, BEHIND);

  const deleted = s.client.delete("deleted");
  await rejects(waiting, OVERLOADED);
  s.one.send(answer(await s.one.call("delete")));
  await deleted;
  const last = s.client.send("chat", "a");
  s.client.abort();
  await rejects(probe, { name: "Unknown", code: "CLOSED" });
  await rejects(last, { name: "Refused", code: "CLOSED" });
});

test("a send behind an unknown one is stored only if that one was", async () => {
  using s = await stage();
  const aborter = new AbortController();
  const first = s.client.send("chat", "a");
  const second = s.client.send("chat", "b", { signal: aborter.signal });
  const third = s.client.send("chat", "c");
  await s.one.open();
  const [a, , c] = [await s.one.call("send"), await s.one.call("send"), await s.one.call("send")];
  aborter.abort();
  await rejects(second, { name: "Unknown" });
  s.one.send(sent(a, 1));
  await first;
  await until(() => s.two.socket);
  s.two.send(route(2n, 2));
  await s.two.open({ term: 2n });
  const retry = await s.two.call("send");
  deepEqual([retry.number, retry.previous], [c.number, c.previous]);
  s.two.send(refused(retry, "EARLIER_SEND_REFUSED"));
  await rejects(third, BEHIND);
});

test("an append whose condition fails counts as refused", async () => {
  using s = await stage();
  const [stale, behind] = [s.client.append("chat", "a"), s.client.send("chat", "b")];
  await s.one.open();
  const [a, b] = [await s.one.call("append"), await s.one.call("send")];
  const value = {
    verdict: "STALE_EPOCH",
    end: undefined,
    closed: false,
    producer: 0n,
    generation: 0n,
  } as const;
  s.one.send(answer(a, { $case: "appended", value }), refused(b, "EARLIER_SEND_REFUSED"));
  await Promise.allSettled([stale]);
  const again = s.client.send("chat", "c");
  const c = await s.one.call("send");
  equal(Buffer.from(c.kind.value.body).toString(), "c");
  s.one.send(sent(c, 1));
  await again;
  await rejects(behind, BEHIND);
});

test("seeing a refusal frees the channel of later sends with errors of their own", async () => {
  using s = await stage();
  const sends = ["a", "b", "c"].map((body) => s.client.send("chat", body, { signal: AbortSignal.abort() }));
  await rejects(sends[0]!, { name: "Refused", code: "UNAVAILABLE" });
  const again = s.client.send("chat", "a");
  equal(s.client.stats().queuedCalls, 1);
  await s.one.open();
  s.one.send(sent(await s.one.call("send"), 1));
  await Promise.allSettled([again, ...sends]);
});

test("a sender that never looks is told on the console, and its channel recovers by itself", async (t) => {
  const written = t.mock.method(console, "error", () => {});
  const isWritten = (channel: string) =>
    written.mock.calls.some((call) =>
      format(...call.arguments).startsWith(`runnel: a send to "${channel}" failed`),
    );
  using s = await stage();
  await rejects(s.client.send("seen", TOO_LARGE));
  void s.client.send("dropped", TOO_LARGE);
  const kept = s.client.send("kept", TOO_LARGE);
  await until(() => {
    for (const channel of ["kept", "dropped"]) void s.client.send(channel, "b");
    return s.client.stats().queuedCalls;
  });
  await s.one.open();
  equal(Buffer.from((await s.one.call("send")).channel).toString(), "dropped");
  await rejects(s.client.send("kept", "c"), BEHIND);
  await rejects(kept, { code: "MESSAGE_TOO_LARGE" });
  deepEqual(["seen", "dropped"].map(isWritten), [false, true]);

  s.client.abort();
  await setImmediate();
  void s.client.send("late", "a");
  await until(() => isWritten("late"));
});
