"""Clients record a history under load while leaders are killed, frozen or replaced, and it is judged."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import json
import random
import re
import signal
import subprocess
from collections import Counter
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from cluster import PATIENCE, PROGRAM, Cluster, until

import runnel
from runnel.history import History

CHATS = [f"chat/{n}" for n in range(40)]
JOBS = [f"job/{n}" for n in range(40)]
SEED = 1


class Run:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self.cluster, self.history = cluster, history
        self.random = random.Random(SEED)
        self.counts: Counter[str] = Counter()
        self.is_stirred = True
        self.agents = [self.client(f"agent-{n}") for n in range(3)]
        self.operator = self.client("operator")
        self._bodies = itertools.count()
        self._tasks: list[asyncio.Task[None]] = []

    def client(self, name: str) -> runnel.Client:
        return runnel.Client(self.cluster.servers, name=name, window=2_000, history=self.history)

    def start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.append(asyncio.create_task(work))
        return self._tasks[-1]

    async def send(self, client: runnel.Client) -> None:
        while self.is_stirred:
            channel = self.random.choice(CHATS + JOBS)
            # Some timeouts are shorter than a failover, so that sends end in all three ways.
            timeout = self.random.choice([0.1, 10.0, 10.0])
            bodies = [f"{next(self._bodies):0100}" for _ in range(self.random.randint(1, 4))]
            sends = [client.send(channel, body, timeout=timeout) for body in bodies]
            for outcome in await asyncio.gather(*sends, return_exceptions=True):
                assert isinstance(outcome, runnel.Position | runnel.Refused | runnel.Unknown)
                if isinstance(outcome, runnel.Error) and outcome.code == runnel.Code.CLOSED:
                    return
                self.counts[type(outcome).__name__] += 1
            await asyncio.sleep(0.05)

    async def handle(self, hold: runnel.Hold) -> None:
        with contextlib.suppress(runnel.HoldLost):
            async for message in hold:
                draw = self.random.random() if self.is_stirred else 1
                with contextlib.suppress(runnel.Refused, runnel.Unknown):
                    if draw < 0.02:
                        await hold.suspend(0.3, commit=message if draw < 0.01 else None)
                    elif draw < 0.03:
                        await hold.fail()
                    elif draw < 0.06 and isinstance(hold, runnel.Loan):
                        await asyncio.gather(hold.extend(), hold.commit(message), return_exceptions=True)
                    else:
                        await hold.commit(message)
                        self.counts["handled"] += 1

    async def converse(self, client: runnel.Client, channel: str) -> None:
        with contextlib.suppress(runnel.Refused, runnel.Unknown):
            async with client.attach(channel) as hold:
                await self.handle(hold)

    async def stir(self) -> None:
        while self.is_stirred:
            channel, draw = self.random.choice(CHATS), self.random.random()
            with contextlib.suppress(runnel.Refused, runnel.Unknown):
                if draw < 0.5:
                    self.start(self.converse(self.random.choice(self.agents), channel))
                elif draw < 0.6:
                    await self.operator.suspend(channel, 0.5)
                elif draw < 0.7:
                    await self.operator.resume(channel)
                elif draw < 0.85:
                    await self.operator.inspect(channel)
                else:
                    await self.operator.read(channel, last=5)
            await asyncio.sleep(0.03)

    async def work(self, client: runnel.Client) -> None:
        with contextlib.suppress(runnel.Refused):
            await client.join(prefix="job/", concurrency=4, deadline=5, turn=8).run(self.handle)

    async def progress(self) -> None:
        goal = self.counts["handled"] + 1_000
        await until(lambda: self.counts["handled"] >= goal)

    async def harm_a_leader(self, round: int) -> None:
        node = (await self.operator.inspect(CHATS[round], timeout=60)).location.leader
        assert node is not None
        if round % 2 == 0:
            self.history.fault("crash", f"node {node}")
            self.cluster.kill(node)
            await self.progress()
            self.cluster.start(node)
        else:
            self.history.fault("pause", f"node {node}")
            self.cluster.signal(node, signal.SIGSTOP)
            await self.progress()
            self.cluster.signal(node, signal.SIGCONT)
        await asyncio.to_thread(self.cluster.wait)

    async def is_worked_off(self) -> bool:
        infos = await asyncio.gather(*(self.operator.inspect(name, timeout=60) for name in CHATS + JOBS))
        await asyncio.sleep(0.1)
        return all(info.groups["default"].unread == 0 for info in infos)

    async def begin(self) -> list[asyncio.Task[None]]:
        """Starts the load, and gives the tasks that end with it."""
        self.history.topic((await self.operator.admin.topics())[0])
        self.history.healed()
        load = [self.start(self.send(client)) for client in self.agents for _ in range(8)]
        load.append(self.start(self.stir()))
        for client in self.agents:
            self.start(self.work(client))
        for channel in CHATS:
            self.start(self.converse(self.agents[0], channel))
        await self.progress()
        return load

    async def play(self) -> None:
        load = await self.begin()
        for round in range(5):
            await self.harm_a_leader(round)
            # An agent server crashes too, with its holds and loans.
            self.agents[round % 3].abort()
            self.agents[round % 3] = client = self.client(f"agent-{3 + round}")
            self.start(self.work(client))
            load += [self.start(self.send(client)) for _ in range(8)]
        self.history.healed()
        await self.finish(load)

    async def replace(self, old: int) -> None:
        new = self.cluster.join()

        async def is_admitted() -> bool:
            return (await self.operator.admin.describe(timeout=60)).last_node == new

        await until(is_admitted)
        await asyncio.to_thread(self.cluster.remove, old)
        await self.progress()

    async def finish(self, load: list[asyncio.Task[None]]) -> None:
        self.is_stirred = False
        await asyncio.gather(*load)
        for channel in CHATS:
            self.start(self.converse(self.agents[0], channel))
        await until(self.is_worked_off)
        for channel in CHATS + JOBS:
            async for _ in self.operator.replay(channel):
                pass
        self.history.end()

    async def close(self) -> None:
        self.is_stirred = False
        await asyncio.gather(*(client.close() for client in [*self.agents, self.operator]))
        await asyncio.gather(*self._tasks)


def check(path: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, "check", path], capture_output=True, text=True, check=False)


async def test_every_promise_holds_through_faults(tmp_path: Path, clean_loop: None) -> None:
    path = tmp_path / "run.history"
    # All clients read one clock.
    with Cluster(tmp_path) as cluster, History(path, clock_tolerance=0) as history:
        run = Run(cluster, history)
        try:
            await run.play()
        finally:
            await run.close()

    verdict = check(path)
    print(run.counts, verdict.stdout, sep="\n")
    assert verdict.returncode == 0, verdict.stderr
    for promise in [*(rf"{n}\." for n in range(1, 8)), "inspect", "read", "fail", "A loan", "A pool"]:
        assert re.search(rf"^ +{promise} .* held \(\d+\)$", verdict.stdout, re.MULTILINE), promise
    assert run.counts["Unknown"] and run.counts["Refused"]

    gaps = plant_gaps(path)
    found = re.search(r"a hold skipped a message \((\d+)\)", check(path).stdout)
    # A few have another explanation, such as an earlier holder's commit that ended as unknown.
    assert found and int(found[1]) > 0.9 * gaps


async def test_every_promise_holds_while_all_nodes_are_replaced(tmp_path: Path, clean_loop: None) -> None:
    """The clients are given only the founders' addresses. No fault is recorded, so none excuses anything."""
    path = tmp_path / "run.history"
    with Cluster(tmp_path) as cluster, History(path, clock_tolerance=0) as history:
        run = Run(cluster, history)
        try:
            load = await run.begin()
            async with run.operator.attach("quiet") as quiet:
                for old in (1, 2, 3):
                    await run.replace(old)
                # A hold that was idle all along has moved too.
                position = await run.agents[0].send("quiet", "hello")
                assert (await asyncio.wait_for(quiet.next(), PATIENCE)).position == position
            await run.finish(load)
            for client in run.agents:
                assert [member.id for member in (await client.ready()).members] == [4, 5, 6]
        finally:
            await run.close()

    verdict = check(path)
    print(run.counts, verdict.stdout, sep="\n")
    assert verdict.returncode == 0, verdict.stderr
    for promise in [*(rf"{n}\." for n in (1, 2, 4, 5)), "inspect", "read", "fail", "A loan", "A pool"]:
        assert re.search(rf"^ +{promise} .* held \(\d+\)$", verdict.stdout, re.MULTILINE), promise


def plant_gaps(path: Path) -> int:
    """Shows that the record can fail: holds lose their second message, as if the library had dropped it."""
    events = [json.loads(line) for line in path.read_text().splitlines()]
    holds: dict[tuple[str, int], list[str]] = {}
    for event in events:
        if delivery := event.get("delivery"):
            holds.setdefault((delivery["client"], delivery["hold"]), []).append(delivery["position"])
    dropped = {(*hold, taken[1]) for hold, taken in holds.items() if len(set(taken)) == len(taken) >= 3}

    def is_dropped(event: dict[str, Any]) -> bool:
        (line,) = event.values()
        about = line.get("operation", {}).get("commit", line)
        return (line.get("client"), about.get("hold"), about.get("position")) in dropped

    path.write_text("".join(json.dumps(event) + "\n" for event in events if not is_dropped(event)))
    return len(dropped)
