"""Times the command line and the libraries on one channel of many chunks, and checks what they give.

It also times Go's start and a turn without HTTP. docs/reference/benchmarks.md#tools describes the report.
"""

from __future__ import annotations

import argparse
import asyncio
import json
import os
import subprocess
import tempfile
import time
import uuid
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from benchmark_relay import stolen_seconds

import runnel
from runnel.testing import LocalCluster
from runnel.turns import Turn, Turns

CLIENTS = Path(__file__).resolve().parents[2]
CONVERSATIONS, EARLIER_TURNS = 200, 20
REPLAY_IN_NODE = """
import { connect } from "./dist/index.js";
const client = await connect(), began = performance.now();
let count = 0;
for await (const message of client.replay("chunks")) if (message.position.seq !== ++count) process.exit(1);
console.log(JSON.stringify([count, (performance.now() - began) / 1000]));
await client.close();
"""


def time_commands(program: str, count: int) -> dict[str, float]:
    chunk = '{"type":"text-delta","id":"msg_01XFDUDYJgAACzvnptvVoYEL","delta":" %s %d"}\n'
    lines, found = "".join(chunk % (os.urandom(5).hex(), number) for number in range(count)).encode(), {}
    for command, *flags in (["send", "--lines"], ["consume", "--raw", "-n", str(count)], ["read", "--raw"]):
        with tempfile.TemporaryFile() as given, tempfile.TemporaryFile() as printed:
            given.write(lines)
            given.seek(0)
            began = time.perf_counter()
            subprocess.run([program, command, "chunks", *flags], stdin=given, stdout=printed, check=True)
            found[f"{command}_per_s"] = float(round(count / (time.perf_counter() - began), -3))
            printed.seek(0)
            assert command == "send" or printed.read() == lines, f"`{command}` has printed something else"
    return found


async def time_replay_in_python(count: int) -> float:
    async with runnel.Client() as client:
        began, seen = time.perf_counter(), 0
        async for message in client.replay("chunks"):
            seen += 1
            assert message.position.seq == seen
        assert seen == count
        return round(time.perf_counter() - began, 2)


def time_replay_in_node(count: int) -> float:
    command = ["node", "--input-type=module", "--eval", REPLAY_IN_NODE]
    seen, seconds = json.loads(subprocess.check_output(command, cwd=CLIENTS / "typescript"))
    assert seen == count
    return round(float(seconds), 2)


def time_starts_of_go() -> list[float]:
    """The whole of the example's run, first with an empty cache and then with a full one."""
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            ["go", "build", "-o", f"{folder}/example", "./example"], cwd=CLIENTS / "go", check=True
        )
        times, environment = [], {**os.environ, "XDG_CACHE_HOME": folder}
        for _ in range(2):
            began = time.perf_counter()
            subprocess.run(f"{folder}/example", env=environment, stdout=subprocess.DEVNULL, check=True)
            times.append(round(time.perf_counter() - began, 2))
        return times


async def time_turns() -> list[float]:
    """The CPU in ms for a first turn of one token, and for a later one, in many watched conversations."""

    async def answer(_: Turn) -> AsyncIterator[str]:
        yield "word"

    async def converse(name: str, events: AsyncIterator[Any], count: int) -> None:
        for _ in range(count):
            end = {"id": await turns.send(name, "hello"), "status": "completed", "text": "word"}
            while not end.items() <= (await anext(events)).get("turn", {}).items():
                pass

    async with runnel.Client() as client:
        turns, costs = await Turns.open(client), []
        serving = asyncio.create_task(turns.serve(answer))
        watches = {
            name: turns.watch(name) for name in (f"{uuid.uuid4().hex}/1" for _ in range(CONVERSATIONS))
        }
        await asyncio.gather(*map(anext, watches.values()))
        for count in (1, EARLIER_TURNS):
            before = time.process_time()
            await asyncio.gather(*(converse(name, events, count) for name, events in watches.items()))
            costs.append(round(1e3 * (time.process_time() - before) / CONVERSATIONS / count, 2))
        serving.cancel()
        await asyncio.wait([serving])
        return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of `runnel`")
    parser.add_argument("--chunks", type=int, default=1_000_000)
    arguments = parser.parse_args()
    with LocalCluster(3, program=arguments.program) as cluster:
        os.environ["RUNNEL_SERVERS"] = cluster.servers
        began, stolen = time.monotonic(), stolen_seconds()
        found = {
            **time_commands(arguments.program, arguments.chunks),
            "python_replay_s": asyncio.run(time_replay_in_python(arguments.chunks)),
            "typescript_replay_s": time_replay_in_node(arguments.chunks),
            "go_example_s": time_starts_of_go(),
            "python_turn_cpu_ms": asyncio.run(time_turns()),
            "steal_cores": round((stolen_seconds() - stolen) / (time.monotonic() - began), 2),
        }
        print(json.dumps(found))


if __name__ == "__main__":
    main()
