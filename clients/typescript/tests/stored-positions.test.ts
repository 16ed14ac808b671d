/** A restore gives a lost message's position to a new one, so a position counts only with its generation. */

import { deepEqual, rejects } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";

import { Client } from "../dist/index.js";
import { Cluster, PATIENCE_MS, PROGRAM, freeAddress, run } from "./cluster.js";

const NOT_HELD = { name: "Refused", code: "NOT_HELD" };

test("after a restore, only positions with their generation are met", async () => {
  await using original = await Cluster.start(["--shards", "1"]);
  await using before = original.client();
  const [archive, address] = [join(original.folder, "archive"), await freeAddress()];
  await before.send("chat", "kept");
  await run(PROGRAM, ["backup", "--to", archive], { env: original.env });
  const lost = (await before.append("chat", "lost")).end;
  const data = ["--data", join(original.folder, "restored")];
  await run(PROGRAM, ["restore", "--as-copy", "--from", archive, "--address", address, ...data]);
  const node = spawn(PROGRAM, ["serve", "--listen", address, ...data], { stdio: "ignore" });
  try {
    await using client = new Client([address], { timeout: PATIENCE_MS });
    const [appended, info] = [await client.append("chat", "new"), await client.inspect("chat")];
    const [page, followed] = [await client.read("chat"), await client.follow("chat")];
    await client.skip("chat", page.messages[0]!);
    await rejects(client.append("chat", "x", { expectedLast: lost }), NOT_HELD);
    await rejects(client.append("chat", "x", { expectedUnread: lost }), NOT_HELD);
    await rejects(client.skip("chat", lost), NOT_HELD);
    const ends = [appended.end, info.last!, page.end, followed.end!];
    for (const fresh of [...ends, page.messages[1]!.position, followed.nextAfter]) {
      deepEqual(fresh, lost);
      await client.append("chat", [], { expectedLast: fresh, expectedUnread: fresh });
    }
    await client.append("chat", [], { expectedLast: lost, generation: info.generation });
    await client.skip("chat", page.messages[1]!);
    const [sent, hold] = [await client.send("chat", "later"), await client.attach("chat")];
    await rejects(hold.commit(sent), NOT_HELD);
    await hold.commit((await client.inspect("chat")).last!);
    const [last, lease] = [await client.send("chat", "last"), await client.lease("chat")];
    await rejects(lease.suspend(0, { commit: last }), NOT_HELD);
    await lease.commit((await lease.follow()).nextAfter);
    deepEqual((await client.inspect("chat")).unreadBytes, 0);
  } finally {
    if (node.kill("SIGKILL")) await once(node, "exit");
  }
});
