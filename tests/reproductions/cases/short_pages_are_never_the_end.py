"""The only disk takes 20 ms for a read. A conversation of 150 old messages is read through each interface, with timeouts shorter than all of it takes."""
import asyncio, json, pathlib, subprocess, urllib.request
import runnel
from cluster import HTTP_PORT, Cluster, Knob, ip, scattered, shim
from verdict import judge, require, say

BODIES = [f"{n}\n" for n in range(150)]
typescript = pathlib.Path(runnel.__file__).resolve().parents[3] / "typescript/dist/index.js"
require(typescript.exists(), "Build clients/typescript.")
SCRIPT = f"""
import {{ Client }} from "{typescript}";
const client = new Client(process.argv[1], {{ timeout: 2000 }});
const page = await client.read("chat", {{ mayEndEarly: true }});
let text = "";
for await (const message of client.replay("chat")) text += message.text;
console.log(JSON.stringify([page.messages.length < 150 && page.nextStart !== undefined, text]));
await client.close();
"""


def get(query):
    """Goes on until an answer says that it is up to date."""
    text, offset = "", "-1"
    while True:
        with urllib.request.urlopen(f"http://{ip(1)}:{HTTP_PORT}/v1/topics/default/chat?offset={offset}{query}") as answer:
            text, offset = text + answer.read().decode(), answer.headers["Stream-Next-Offset"]
            if answer.headers["Stream-Up-To-Date"]:
                return text


async def main():
    delay = Knob()
    cluster = Cluster(1, shards=1, env=lambda node: scattered(shim(SHIM_READ=delay), 22) | {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
    client = runnel.Client(cluster.servers, timeout=2)
    await client.append("chat", [body.encode() for body in BODIES])
    # Until the messages have left the node's memory.
    await asyncio.sleep(11)
    delay.set(20_000)
    page, followed = await client.read("chat", may_end_early=True), await client.follow("chat")
    say(f"A short page has {len(page.messages)} messages, and a follow {len(followed.messages)}.")
    node = subprocess.run(["node", "--input-type=module", "-e", SCRIPT, cluster.servers], capture_output=True, text=True, timeout=60)
    require(node.returncode == 0, f"The script failed: {node.stderr[-300:]}")
    says_so, in_typescript = json.loads(node.stdout)
    says_so &= page.next_start == page.messages[-1].position.next() and followed.next_after < followed.end
    texts = {
        "a plain read": "".join(it.text for it in (await client.read("chat", timeout=10)).messages),
        "Python's replay": "".join([it.text async for it in client.replay("chat")]),
        "TypeScript's replay": in_typescript,
        "the command": cluster.cli("read", "chat", "--raw", "--deadline", "2s").stdout.replace("\n\n", "\n"),
        "a GET": get(""),
        "a long poll": get("&live=long-poll"),
    }
    short = [name for name, text in texts.items() if text != "".join(BODIES)]
    judge(says_so and not short, f"Short pages {'said' if says_so else 'did not say'} so. These gave less than all: {short or 'none'}.")

asyncio.run(main())
