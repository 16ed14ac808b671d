/** What the client does when its core traps, as it would if its memory were full. */

import { equal, rejects } from "node:assert/strict";
import { test } from "node:test";

import { delivery, stage } from "./stage.js";
import { Core } from "../dist/core/instance.js";

test("a client whose core fails closes, and leaves nobody waiting", async (t) => {
  const written = t.mock.method(console, "error", () => {});
  using s = await stage();
  const hold = await s.hold();
  const send = s.client.send("chat", "a");
  await s.one.call("send");
  const { exchange } = Core.prototype;
  t.mock.method(Core.prototype, "exchange", function (this: Core, now: number) {
    return exchange.call(this, now, Uint8Array.of(255));
  });
  s.one.send(delivery(1));
  await rejects(send, { name: "Unknown", code: "CLOSED" });
  await rejects(hold.next(), { name: "HoldLost", code: "CLOSED" });
  await rejects(s.client.send("chat", "b"), { name: "Refused", code: "CLOSED" });
  await s.client.close();
  equal(written.mock.callCount(), 1);
});

test("a writer whose core has failed does not know what is stored", async (t) => {
  t.mock.method(console, "error", () => {});
  using s = await stage();
  const [hold, writer] = [await s.hold(), s.client.writer("chat")];
  await writer.write("a");
  await s.one.call("send");
  t.mock.method(Core.prototype, "exchange", () => {
    throw new RangeError("out of memory");
  });
  s.one.send(delivery(1));
  await rejects(hold.next(), { name: "HoldLost", code: "CLOSED" });
  await rejects(writer.flush(), { name: "Unknown", code: "CLOSED" });
  await rejects(writer.write("b"), { name: "Unknown", code: "CLOSED" });
});
