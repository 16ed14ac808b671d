"""The published Durable Streams client's IdempotentProducer, with its default options, writes a burst of small messages.

It closes a batch only after that has reached 1 MiB, and has no bound on a batch's number of messages. Whatever has been
appended when `flush()` resolves must be in the stream. It needs `npm ci` in tests/compat/.
"""
import json, pathlib, subprocess
import runnel
from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require, say

compat = pathlib.Path(runnel.__file__).resolve().parents[4] / "tests/compat"
require((compat / "node_modules/@durable-streams/client").exists(), "Run `npm ci` in tests/compat/.")
cluster = Cluster(3, shards=3, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})

SCRIPT = """
import { DurableStream, IdempotentProducer } from "@durable-streams/client";
const [url, count, bytes] = process.argv.slice(1);
const producer = new IdempotentProducer(await DurableStream.create({ url, contentType: "application/json" }), "writer");
for (let made = 0; made < Number(count); made++) producer.append(JSON.stringify("x".repeat(bytes - 2)));
await producer.flush();
let stored = 0;
for (let offset = "-1"; ; ) {
  const answer = await fetch(`${url}?offset=${offset}`);
  stored += (await answer.json()).length;
  offset = answer.headers.get("stream-next-offset");
  if (answer.headers.has("stream-up-to-date")) break;
}
console.log(stored);
"""


def stored(count, size):
    url = f"http://{ip(1)}:{HTTP_PORT}/v1/stream/burst-{count}-{size}"
    command = ["node", "--input-type=module", "-e", SCRIPT, url, str(count), str(size)]
    result = subprocess.run(command, cwd=compat, capture_output=True, text=True, timeout=60)
    require(result.returncode == 0, f"The script failed: {result.stderr[-300:]}")
    say(f"Of {count} messages of {size} bytes, the stream has {result.stdout.strip()} after flush() has resolved.")
    return json.loads(result.stdout)


require((stored(900, 1000), stored(9000, 10)) == (900, 9000), "A smaller burst was not stored whole.")
large, many = stored(1500, 1000), stored(12000, 10)
judge((large, many) == (1500, 12000), f"flush() resolved, and the streams have {large} of 1,500 and {many} of 12,000 messages.")
