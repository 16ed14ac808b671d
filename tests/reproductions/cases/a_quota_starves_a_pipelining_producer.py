"""The published IdempotentProducer, with its default of five requests in flight, writes 600 messages in batches of 30 under a quota of 20 a second.

That is 30 s' worth, and the producer has the retrying `fetch` of docs/build/http.md. docs/operate/quotas.md promises that a rate is exact.
With CONTROL=1 it has one request in flight. It needs the typescript client, and `npm ci` in tests/compat/.
"""

import json
import os
import pathlib
import subprocess
import time

from cluster import HTTP_PORT, ip
from verdict import judge, require
from wire import Http, admin, secure_cluster, token

import runnel

COUNT, SECONDS = 600, 60
compat = pathlib.Path(runnel.__file__).resolve().parents[4] / "tests/compat"
require((compat / "node_modules/@durable-streams/client").exists(), "Run `npm ci` in tests/compat/.")
cluster = secure_cluster(disk_mib=900, shards=3)
cluster.cli("topic", "set", "streams", "--quota-messages-per-second", 20, check=True)
time.sleep(1)

SCRIPT = """
import { DurableStream, IdempotentProducer } from "@durable-streams/client";
import { retryingFetch } from "../../clients/typescript/dist/durable-streams.js";
const [url, count, seconds, maxInFlight] = process.argv.slice(1);
const stream = await DurableStream.create({ url, contentType: "application/json" });
const producer = new IdempotentProducer(stream, "model", { fetch: retryingFetch(), maxInFlight: Number(maxInFlight), onError: console.error });
setTimeout(() => process.exit(0), seconds * 1000);
for (let made = 1; made <= count; made++) {
  producer.append(JSON.stringify(made));
  if (made % 30 === 0) await new Promise((resolve) => setTimeout(resolve, 30));
}
await producer.flush();
process.exit(0);
"""
url = f"https://{ip(1)}:{HTTP_PORT}/v1/stream/answer?access_token={token('agent', 'send', 'streams', prefix='')}"
command = [
    "node",
    "--input-type=module",
    "-e",
    SCRIPT,
    url,
    str(COUNT),
    str(SECONDS),
    "1" if os.environ.get("CONTROL") else "5",
]
began = time.time()
result = subprocess.run(
    command,
    cwd=compat,
    capture_output=True,
    text=True,
    env=os.environ | {"NODE_EXTRA_CA_CERTS": cluster.access["RUNNEL_TLS_CA"]},
)
took = time.time() - began
require(result.returncode == 0, f"The script failed: {result.stderr[-300:]}")
stored = json.loads(Http(1, admin())("GET", "/v1/stream/answer")[1])
judge(
    stored == list(range(1, COUNT + 1)),
    f"After {took:.0f} s, {len(stored)} of {COUNT} messages are stored: {len(stored) / took:.1f} a second under a quota of 20.",
)
