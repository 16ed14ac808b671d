"""`examples/billing` while servers, brokers and sinks are killed. As a program, it is the server."""

from __future__ import annotations

import asyncio
import contextlib
import csv
import random
import subprocess
import sys
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from decimal import Decimal
from pathlib import Path

from cluster import PATIENCE, ROOT, Cluster, until

import runnel
from runnel.turns import Turn, Turns

EXAMPLE = ROOT / "examples/billing"
USERS = ("ada", "bob", "eve")
ROUNDS = 9
TURNS_IN_A_ROUND = 40


async def answer(turn: Turn) -> AsyncIterator[str]:
    """Usage is stored no later than the word that follows it, so a takeover counts no word twice."""
    for number in range(turn.resume().count(" "), turn.content):
        turn.add_usage(output_tokens=1, input_tokens=100 * (number == 0))
        yield "word "
        await asyncio.sleep(0.02)


async def serve() -> None:
    async with runnel.Client(timeout=PATIENCE) as client:
        await (await Turns.open(client)).serve(answer)


@contextlib.contextmanager
def running(cluster: Cluster, *commands: list[str | Path]) -> Iterator[list[subprocess.Popen[bytes]]]:
    processes = [subprocess.Popen(command, env=cluster.environment()) for command in commands]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.wait()


async def test_the_bill_is_exact_after_killed_servers_brokers_and_sinks(tmp_path: Path) -> None:
    draw, files = random.Random(1), tmp_path / "usage"
    server: list[str | Path] = [sys.executable, __file__]
    sink: list[str | Path] = [sys.executable, EXAMPLE / "sink.py", files, "--linger", "0.1"]

    async def is_read(topic: str, group: str) -> bool:
        return not [it async for it in client.channels(topic=topic, group=group, unread=True)]

    with Cluster(tmp_path) as cluster:
        async with cluster.client() as client:
            await (turns := await Turns.open(client)).subscribe("billing")
            names = [f"{draw.choice(USERS)}/{number}" for number in range(30)]
            with running(cluster, server, server, sink, sink) as processes:
                for number in range(ROUNDS):
                    for name in draw.choices(names, k=TURNS_IN_A_ROUND):
                        await turns.send(name, draw.randrange(1, 30))
                        await (turns.stop(name) if draw.random() < 0.1 else asyncio.sleep(0.02))
                    for index in (number % 2, 2 + number % 2):
                        processes[index].kill()
                        processes[index].wait()
                        processes[index] = subprocess.Popen(processes[index].args, env=cluster.environment())
                    if number % 3 == 1:
                        cluster.kill(node := 1 + number // 3)
                        cluster.start(node)
                        await asyncio.to_thread(cluster.wait)
                await until(lambda: is_read("turns", "default"))
                expected: Counter[tuple[str, str]] = Counter()
                for name in names:
                    for turn in await turns.read(name):
                        user, words = name.split("/")[0], turn["text"].count(" ")
                        assert turn["status"] != "completed" or words == turn["content"]
                        assert turn["usage"].get("output_tokens", 0) - words in range(turn["attempt"] + 1)
                        expected.update({(user, unit): int(it) for unit, it in turn["usage"].items()})
                        expected[user, "turns"] += 1
                await turns.delete_all("eve/")
                await until(lambda: is_read("turns.feed", "billing"))

    # Whether or not a kill has repeated a batch, this one comes twice.
    (files / "again.parquet").write_bytes(next(files.glob("*.parquet")).read_bytes())
    printed = subprocess.check_output([sys.executable, EXAMPLE / "bill.py", files], text=True)
    billed: Counter[tuple[str, str]] = Counter()
    for row in csv.DictReader(printed.splitlines()):
        billed.update({(row["user"], it): int(row[it]) for it in ("turns", "input_tokens", "output_tokens")})
        assert Decimal(row["dollars"]) * 10**6 == 3 * int(row["input_tokens"]) + 15 * int(
            row["output_tokens"]
        )
    assert billed == expected
    assert sum(billed[user, "turns"] for user in USERS) == ROUNDS * TURNS_IN_A_ROUND


if __name__ == "__main__":
    asyncio.run(serve())
