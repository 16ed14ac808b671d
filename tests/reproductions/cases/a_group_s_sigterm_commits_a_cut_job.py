"""A worker with no handler of SIGTERM gives each job to a child process. Its whole process group gets SIGTERM, as from systemd or `timeout`.

The worker must die with its child, so that the job is run again. CONTROL=1 takes the library's handler away.
"""

import asyncio
import collections
import os
import pathlib
import signal
import subprocess
import sys

from cluster import Cluster
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

LIBRARY = pathlib.Path(runnel.__file__).parents[3] / "typescript/dist"
PYTHON = """
import asyncio, os, signal, subprocess, sys, runnel, runnel.blocking, runnel.turns
topic, style = sys.argv[1:]
JOB = ["sh", "-c", "echo half; echo begun >&2; exec sleep 60"]
if os.environ.get("CONTROL"):
    signal.signal = lambda *_: None

async def stream(turn):
    child = await asyncio.create_subprocess_exec(*JOB, stdout=subprocess.PIPE)
    async for line in child.stdout:
        yield line.decode()
    if await child.wait():
        raise RuntimeError("the child has failed")

async def wait_for_child(turn):
    yield await turn.step("tool", lambda: subprocess.run(JOB, stdout=subprocess.PIPE).stdout.decode())

async def handle(loan):
    async for message in loan:
        if subprocess.run(JOB, stdout=subprocess.PIPE).returncode:
            print("skipping a file that cannot be converted")
        await loan.commit(message)

def handle_in_thread(loan):
    for message in loan:
        subprocess.run(JOB, stdout=subprocess.PIPE)
        loan.commit(message)

async def main():
    async with runnel.Client() as client:
        if style == "pool":
            await client.join(topic=topic).run(handle)
        await (await runnel.turns.Turns.open(client, topic)).serve(stream if style == "turn" else wait_for_child)

if style == "blocking-pool":
    with runnel.blocking.Client() as client:
        client.join(topic=topic).run(handle_in_thread)
asyncio.run(main())
"""
TYPESCRIPT = """
import { spawn, spawnSync } from "node:child_process";
const [library, topic, style] = process.argv.slice(1);
const JOB = ["sh", ["-c", "echo half; echo begun >&2; exec sleep 60"], { stdio: ["ignore", "pipe", 2] }];
if (process.env.CONTROL) process.prependOnceListener = () => {};
const client = await (await import(`${library}/index.js`)).connect();
if (style.endsWith("pool"))
  await client.join({ topic }).run(async (loan) => {
    for await (const message of loan) {
      if (style === "sync-pool") spawnSync(...JOB);
      else for await (const _ of spawn(...JOB).stdout);
      await loan.commit(message);
    }
  });
const turns = await (await import(`${library}/turns/index.js`)).Turns.open(client, { topic });
await turns.serve(async function* (turn) {
  if (style === "step") yield await turn.step("tool", () => String(spawnSync(...JOB).stdout));
  else for await (const chunk of spawn(...JOB).stdout) yield String(chunk);
});
"""
COMMANDS = {
    "python": [sys.executable, "-c", PYTHON],
    "node": ["node", "--input-type=module", "-e", TYPESCRIPT, str(LIBRARY)],
}
WORKERS = [
    *(("python", it) for it in ("pool", "blocking-pool", "turn", "step")),
    *(("node", it) for it in ("pool", "sync-pool", "turn", "step")),
]


async def outcome(cluster: Cluster, client: runnel.Client, topic: str, language: str, style: str) -> str:
    turns = await Turns.open(client, topic)
    await (client.send("c", "job", topic=topic) if style.endswith("pool") else turns.send("c", "hello"))
    env = {**os.environ, "RUNNEL_SERVERS": cluster.servers}
    worker = await asyncio.create_subprocess_exec(
        *COMMANDS[language],
        topic,
        style,
        env=env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        start_new_session=True,
    )
    assert worker.stderr
    line = await worker.stderr.readline()
    require(line == b"begun\n", f"The worker got no job: {line!r}")
    await asyncio.sleep(0.3)
    os.killpg(worker.pid, signal.SIGTERM)
    await worker.communicate()
    await asyncio.sleep(0.1)
    if style.endswith("pool"):
        return "kept" if (await client.inspect("c", topic=topic)).groups["default"].unread else "committed"
    if any('"step"' in it.text for it in [it async for it in client.replay("c", topic=topic)]):
        return "a cut step is stored"
    status = (await turns.read("c"))[0]["status"]
    return status if status in ("completed", "failed") else "kept"


async def main() -> None:
    cluster, is_well = Cluster(1, shards=1), True
    async with runnel.Client(cluster.servers) as client:
        for language, style in WORKERS:
            topics = [f"{language}-{style}-{n}" for n in range(int(os.environ.get("TRIES", 6)))]
            ends = collections.Counter([await outcome(cluster, client, it, language, style) for it in topics])
            say(language, style, dict(ends))
            is_well &= set(ends) == {"kept"}
    judge(is_well, "Every job that was cut short must be kept for the next worker.")


asyncio.run(main())
