"""The documented producer, with all defaults, appends through a node that has frozen. The other nodes serve.

The promise (H9, and `tryTimeout`): a try at "a node that has fallen silent" ends after 30 s, and is repeated. Its timer is lost at Node's
next garbage collection. With CONTROL=1 the script keeps each `AbortSignal.timeout` from being collected.
It needs `npm ci` in tests/compat/, or COMPAT naming such a folder.
"""

import os
import pathlib
import signal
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
const [sound, frozen, dist] = process.argv.slice(1);
const { retryingFetch } = await import(`${dist}/durable-streams.js`);
const [timeout, kept] = [AbortSignal.timeout, (globalThis.kept = [])];
if (process.env.CONTROL) AbortSignal.timeout = (ms) => kept[kept.push(timeout.call(AbortSignal, ms)) - 1];
// The balancer gives only the first try to the frozen node.
let tries = 0;
const balanced = (url, init) => fetch(tries++ ? url : frozen, init);
const stream = await DurableStream.create({ url: sound, contentType: "application/json" });
const producer = new IdempotentProducer(stream, "model", { fetch: retryingFetch({ fetch: balanced }) });
const began = Date.now();
producer.append('"Hello"');
const ending = await Promise.race([producer.close().then(() => "returned"), sleep(75_000, "not ended")]);
console.log(`${ending} after ${Math.round((Date.now() - began) / 1000)} s and ${tries} requests, in Node ${process.version}`);
process.exit();
"""

cluster = Cluster(3, shards=1, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
cluster.processes[3].send_signal(signal.SIGSTOP)
urls = [f"http://{ip(node)}:{HTTP_PORT}/v1/stream/answer" for node in (1, 3)]
result = subprocess.run(
    ["node", "--input-type=module", "-e", SCRIPT, *urls, DIST],
    cwd=COMPAT,
    capture_output=True,
    text=True,
    timeout=150,
)
require(result.returncode == 0, f"The script failed: {result.stderr[-300:]}")
judge(result.stdout.startswith("returned"), f"close() has {result.stdout.strip()}.")
