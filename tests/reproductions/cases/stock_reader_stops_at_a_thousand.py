"""The published Durable Streams client reads a finished answer of 2,500 small messages, 26 KB in all, with `live: false`.

That mode takes one response. docs/build/http.md says that a response has about 1 MiB, so the whole answer must come back.
It needs `npm ci` in tests/compat/.
"""
import pathlib, subprocess
import runnel
from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require

compat = pathlib.Path(runnel.__file__).resolve().parents[4] / "tests/compat"
require((compat / "node_modules/@durable-streams/client").exists(), "Run `npm ci` in tests/compat/.")
cluster = Cluster(3, shards=3, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})

SCRIPT = """
import { DurableStream, stream } from "@durable-streams/client";
const [url, count] = process.argv.slice(1);
const handle = await DurableStream.create({ url, contentType: "application/json" });
await Promise.all(Array.from({ length: Number(count) }, (_, t) => handle.append(JSON.stringify({ t }))));
await handle.close();
const read = async (options) => (await (await stream({ url, ...options })).json()).length;
console.log(await read({}), await read({ live: false }));
"""


def read(count):
    url = f"http://{ip(1)}:{HTTP_PORT}/v1/stream/answer-{count}"
    command = ["node", "--input-type=module", "-e", SCRIPT, url, str(count)]
    result = subprocess.run(command, cwd=compat, capture_output=True, text=True, timeout=60)
    require(result.returncode == 0, f"The script failed: {result.stderr[-300:]}")
    live, once = map(int, result.stdout.split())
    require(live == count, f"A live read gave {live} of {count} messages.")
    return once


require(read(900) == 900, "An answer of 900 messages was not read whole.")
once = read(2500)
judge(once == 2500, f"With `live: false`, the client gave {once} of 2,500 messages and no error.")
