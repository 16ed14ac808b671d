"""A restarted `IdempotentProducer` has Runnel's `retryingFetch`, and the first append of its new epoch is refused with 413.

The promise (H9): that `fetch` goes on "until a node answers". The node refuses each later append with 400, and `close()` must end.
With CONTROL=1 the producer has the plain `fetch`, and `close()` throws. It needs `npm ci` in tests/compat/, or COMPAT naming such a folder.
"""

import os
import pathlib
import subprocess

from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require

import runnel

ROOT = pathlib.Path(runnel.__file__).resolve().parents[4]
COMPAT = pathlib.Path(os.environ.get("COMPAT") or ROOT / "tests/compat")
# The word typescript has `run` build that client.
DIST = pathlib.Path(os.environ.get("TS_CLIENT") or ROOT / "clients/typescript") / "dist"
require((COMPAT / "node_modules/@durable-streams/client").exists(), "Run `npm ci` in tests/compat/.")
SCRIPT = """
import { setTimeout as sleep } from "node:timers/promises";
import { DurableStream, IdempotentProducer } from "@durable-streams/client";
const [url, dist] = process.argv.slice(1);
const { retryingFetch } = await import(`${dist}/durable-streams.js`);
let repeats = 0;
const own = process.env.CONTROL ? fetch : retryingFetch({ onRetry: () => repeats++ });
const producer = new IdempotentProducer(await DurableStream.create({ url, contentType: "application/json" }), "model", { fetch: own });
producer.append('"Hello"');
await producer.restart();
producer.append(JSON.stringify("x".repeat(1_100_000)));
await sleep(300);
producer.append('"there"');
console.log(await Promise.race([producer.close().then(() => "returned", () => "thrown"), sleep(40_000, "not ended")]), `after ${repeats} repeats`);
process.exit();
"""

Cluster(3, shards=1, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
command = ["node", "--input-type=module", "-e", SCRIPT, f"http://{ip(1)}:{HTTP_PORT}/v1/stream/answer", DIST]
result = subprocess.run(command, cwd=COMPAT, capture_output=True, text=True, timeout=90)
require(result.returncode == 0, f"The script failed: {result.stderr[-300:]}")
judge(result.stdout.startswith("thrown"), f"Within 40 s, close() has {result.stdout.strip()}.")
