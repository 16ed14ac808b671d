"""A phone's app posts a message with a 64-bit id to the TypeScript routes. It must be stored as it was sent, or refused."""
import json, os, pathlib, subprocess
import runnel
from cluster import Cluster
from verdict import judge, require, say

CONTROL = b'{"content": {"invoice": 4503599627370497}}'
BODIES = [b'{"content": {"invoice": 7340032991827364513}}']
dist = pathlib.Path(os.environ.get("TS_CLIENT") or pathlib.Path(runnel.__file__).resolve().parents[3] / "typescript") / "dist"
require((dist / "index.js").exists(), "Run `npm ci` in clients/typescript, or set TS_CLIENT.")
SERVER = f"""
import {{ readFileSync }} from "node:fs";
import {{ connect }} from "{dist}/index.js";
import {{ Turns, fetchHandler }} from "{dist}/turns/index.js";
const client = await connect();
const init = {{ method: "POST", headers: {{ "Content-Type": "application/json" }}, body: readFileSync(0) }};
const {{ status }} = await fetchHandler(await Turns.open(client), {{ authorize: "everybody" }})(new Request(`http://localhost/${{process.argv[1]}}/messages`, init));
const stored = status === 202 ? (await client.read(process.argv[1], {{ topic: "turns" }})).messages[0].text : null;
console.log(JSON.stringify([status, stored]));
await client.close();
"""


def is_kept_or_refused(name, body):
    result = subprocess.run(["node", "--input-type=module", "-e", SERVER, name], input=body, stdout=subprocess.PIPE, check=True,
                            env=os.environ | {"RUNNEL_SERVERS": cluster.servers})
    status, stored = json.loads(result.stdout)
    say(f"{body} got {status}, and the record is {stored}")
    return status, status == 400 or status == 202 and json.loads(stored)["content"] == json.loads(body.decode("latin-1"))["content"]


cluster = Cluster(3)
require(is_kept_or_refused("control", CONTROL) == (202, True), "An ordinary message was not stored as it was sent.")
changed = sum(not is_kept_or_refused(f"chat-{number}", body)[1] for number, body in enumerate(BODIES))
judge(not changed, f"{changed} of {len(BODIES)} messages were accepted and changed.")
