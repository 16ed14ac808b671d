"""The published client's IdempotentProducer writes through a plain TCP balancer whose first node is killed.

It has the retrying `fetch` that docs/build/http.md gives it, and all messages must be stored. With `SIGNAL=SIGTERM` it has its default
`fetch`, and `SIGNAL=none` runs the control. It needs `npm ci` in tests/compat/ and in clients/typescript/.
"""
import os, pathlib, signal, subprocess, time
import runnel
from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require

root = pathlib.Path(runnel.__file__).resolve().parents[4]
require((root / "tests/compat/node_modules/@durable-streams/client").exists(), "Run `npm ci` in tests/compat/.")
require((root / "clients/typescript/dist/durable-streams.js").exists(), "Run `npm ci` in clients/typescript/.")
cluster = Cluster(3, shards=3, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})

SCRIPT = """
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client";
import { retryingFetch } from "../../clients/typescript/dist/durable-streams.js";
const fetch = (process.env.SIGNAL ?? "SIGKILL") === "SIGKILL" ? retryingFetch() : undefined;
const [port, ...hosts] = process.argv.slice(1);
const forward = (caller, [host, ...others]) => {
  const node = net.connect(port, host).once("error", () => (others.length ? forward(caller, others) : caller.destroy()));
  node.once("connect", () => {
    node.removeAllListeners("error").on("error", () => {}).on("close", () => caller.destroy());
    caller.pipe(node).pipe(caller);
  });
};
net.createServer((caller) => forward(caller.on("error", () => {}), hosts)).listen(23000, "127.0.0.1");
const url = "http://127.0.0.1:23000/v1/stream/answer";
let first;
const onError = (error) => (first ??= error.status ?? error.cause?.code ?? error.message);
const producer = new IdempotentProducer(await DurableStream.create({ url, contentType: "application/json" }), "model", { onError, fetch });
console.log("started");
for (let word = 0; word < 900; word++) producer.append(`${word}`), await sleep(1);
await Promise.race([producer.flush(), sleep(5000)]);
console.log((await (await stream({ url })).json()).length, first ?? "none");
process.exit(0);
"""
command = ["node", "--input-type=module", "-e", SCRIPT, str(HTTP_PORT), ip(1), ip(2)]
writer = subprocess.Popen(command, cwd=root / "tests/compat", stdout=subprocess.PIPE, text=True)
require(writer.stdout.readline(), "The writer did not start.")
time.sleep(0.4)
if (name := os.environ.get("SIGNAL", "SIGKILL")) != "none":
    if name == "SIGKILL":
        # The pause makes sure that a request is under way.
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
    cluster.kill(1, sig=getattr(signal, name))
stored, error = writer.communicate(timeout=60)[0].strip().split(" ", 1)
judge(stored == "900", f"After {name}, the stream has {stored} of 900 messages. The first error was {error}.")
