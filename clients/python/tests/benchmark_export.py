"""Times export and import through each interface on three local nodes, and checks every export.

Usage: benchmark_export.py [SHAPE ...]. RUNNEL names the broker's program, and HOSTS picks interfaces.
TypeScript needs its `dist` built.
"""

from __future__ import annotations

import asyncio
import json
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import PROGRAM, ROOT, Cluster

import runnel
from runnel.turns import Turns

# Conversations, the turns of each on average, and the conversations in a folder.
SHAPES = {
    "one": (1, 10, 1),
    "many": (10_000, 10, 10),
    "mixed": (10_000, 10, 10),
    "tiny": (30_000, 1, 30_000),
    "long": (1, 30_000, 1),
}
NODE = f"""
import {{ open }} from "node:fs/promises";
import {{ pipeline }} from "node:stream/promises";
import {{ connect }} from "{ROOT}/clients/typescript/dist/index.js";
import {{ Turns }} from "{ROOT}/clients/typescript/dist/turns/index.js";
const [verb, topic, file] = process.argv.slice(1);
const client = await connect();
const turns = await Turns.open(client, {{ topic }});
if (verb === "import") await turns.import((await open(file)).readLines());
else await pipeline(turns.export(), process.stdout);
await client.close();
"""


def write_input(file: Path, is_mixed: bool, conversations: int, turns: int, in_folder: int) -> None:
    """A few conversations are far longer than the rest. An export groups turns, and a table mixes them."""
    draw = random.Random()
    words = [draw.randbytes(3).hex() for _ in range(5_000)]
    weights = [1 / (rank + 10) for rank in range(conversations)]
    numbers = [
        *range(conversations),
        *draw.choices(range(conversations), weights, k=conversations * (turns - 1)),
    ]
    with file.open("w") as out:
        for id, number in enumerate(numbers if is_mixed else sorted(numbers)):
            content, text = (" ".join(draw.choices(words, k=draw.randrange(most))) for most in (40, 400))
            name = f"user{number // in_folder}/{number}"
            turn = {"conversation": name, "id": str(id), "content": content, "text": text}
            print(json.dumps({**turn, "created_at": 1_700_000_000_000 + id}), file=out)


def essence(file: Path) -> list[tuple[str, ...]]:
    with file.open() as lines:
        turns = [(it["conversation"], it["id"], it["content"], it["text"]) for it in map(json.loads, lines)]
    return sorted(turns, key=lambda it: it[0])


async def run_in_python(verb: str, topic: str, file: str) -> None:
    async with runnel.Client() as client:
        turns = await Turns.open(client, topic)
        if verb == "import":
            with open(file, "rb") as lines:
                await turns.import_(lines)
        else:
            async for line in turns.export():
                sys.stdout.write(line)


def measure(cluster: Cluster, host: str, verb: str, topic: str, file: Path, out: Path) -> str:
    words: list[str | Path] = [PROGRAM, "turns", verb, "--topic", topic, *[file] * (verb == "import")]
    if host == "python":
        words = [sys.executable, __file__, "--run", verb, topic, file]
    elif host == "node":
        words = ["node", "--input-type=module", "-e", NODE, verb, topic, file]
    began, before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    with out.open("w") as printed:
        subprocess.run(words, env=cluster.environment(), stdout=printed, check=True)
    cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
    return f"{time.monotonic() - began:.2f} s (CPU {cpu:.2f})"


def main(shapes: list[str]) -> None:
    for shape in shapes:
        with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), shards=None) as cluster:
            write_input(file := Path(folder, "in"), shape == "mixed", *SHAPES[shape])
            expected, out = essence(file), Path(folder, "out")
            print(f"{shape}: {len(expected)} turns, {file.stat().st_size / 1e6:.1f} MB")
            for host in os.environ.get("HOSTS", "command python node").split():
                first, repeat, export = (
                    measure(cluster, host, verb, host, file, out) for verb in ("import", "import", "export")
                )
                assert essence(out) == expected
                print(f"  {host}: import {first}, repeat {repeat}, export {export}", flush=True)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--run"]:
        asyncio.run(run_in_python(*sys.argv[2:]))
    else:
        main(sys.argv[1:] or list(SHAPES))
