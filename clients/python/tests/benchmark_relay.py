"""Measures the CPU time that a token costs on its way to a browser, and checks every token.

`python` and `typescript` are servers that write answers and relay them by `tail`, each beside one without
Runnel. In `nodes`, readers get the events from the nodes. It needs Linux.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster import free_ports

import runnel
from runnel.testing import LocalCluster

HERE = Path(__file__).parent
# Each server's command, and how many answers it streams at once.
SERVERS = {
    "python": ([sys.executable, f"{HERE}/relay_server.py"], 60),
    "typescript": (["node", f"{HERE}/relay_server.mjs"], 120),
}
TOKENS, GAP, TOKEN = 200, 0.02, re.compile(rb"~(\d+):([\d.]+)~")
LOAD_PROCESSES = 4


def cpu_seconds(pids: Iterable[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


class Browser(asyncio.Protocol):
    """Reads one answer, and notes how long after its due time each token has come."""

    def __init__(self, waits: list[float]) -> None:
        self.waits, self.text = waits, bytearray()
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def data_received(self, data: bytes) -> None:
        self.text += data
        now = time.time()
        self.waits += [now - float(due) for _, due in TOKEN.findall(data)]

    def connection_lost(self, _: Exception | None) -> None:
        self.ended.set_result(None)

    async def open(self, url: str, path: str) -> None:
        address, loop = urlsplit(url), asyncio.get_running_loop()
        transport, _ = await loop.create_connection(lambda: self, address.hostname or "", address.port or 0)
        transport.write(f"GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())

    async def check(self) -> None:
        await self.ended
        numbers = [int(number) for number, _ in TOKEN.findall(self.text)]
        assert numbers == list(range(TOKENS)), f"a token is missing or out of order: {self.text[-300:]!r}"


def report(seconds: float, waits: list[float]) -> dict[str, float]:
    cuts = statistics.quantiles(waits, n=100)
    figures = {"us": 1e6 * seconds, "wait_p50_ms": 1e3 * cuts[49], "wait_p99_ms": 1e3 * cuts[98]}
    return {name: round(value, 1) for name, value in figures.items()}


@contextlib.contextmanager
def server(language: str, mode: str) -> Iterator[tuple[int, int]]:
    port = free_ports(1)[0]
    with subprocess.Popen([*SERVERS[language][0], str(port), mode]) as process:
        try:
            yield process.pid, port
        finally:
            process.kill()


async def relay_cost(language: str, mode: str) -> dict[str, float]:
    async def read(number: int) -> None:
        await asyncio.sleep(number / answers / 2)
        browser = Browser(waits)
        await browser.open(f"http://127.0.0.1:{port}", f"/{uuid.uuid4().hex}/{TOKENS}")
        await browser.check()

    answers = SERVERS[language][1]
    with server(language, mode) as (pid, port):
        await asyncio.sleep(3)
        for _ in ("warming up", "measuring"):
            waits: list[float] = []
            before = cpu_seconds([pid])
            await asyncio.gather(*map(read, range(answers)))
        return report((cpu_seconds([pid]) - before) / answers / TOKENS, waits)


async def write_and_read(urls: list[str], answers: int, interval: float) -> list[float]:
    """One task writes all answers, so that the load costs little."""
    waits: list[float] = []
    names, browsers = [uuid.uuid4().hex for _ in range(answers)], [Browser(waits) for _ in range(answers)]
    options: dict[str, Any] = {"flush_interval": interval} if interval else {}
    async with runnel.Client() as client:
        await asyncio.gather(
            *(client.append(it, content_type="application/json", topic="streams") for it in names)
        )
        for number, (name, browser) in enumerate(zip(names, browsers, strict=True)):
            await browser.open(urls[number % len(urls)], f"/v1/stream/{name}?offset=-1&live=sse")
        writers, began = [client.writer(name, topic="streams", **options) for name in names], time.time()
        for token in range(answers * TOKENS):
            due = began + token * GAP / answers
            if due > time.time() + 0.001:
                await asyncio.sleep(due - time.time())
            delta = f"~{token // answers}:{due:.4f}~"
            chunk = f'{{"type":"text-delta","id":"msg_01XFDUDYJgAACzvnptvVoYEL","delta":"{delta}"}}'
            await writers[token % answers].write(chunk)
        await asyncio.gather(*(writer.flush() for writer in writers))
        await asyncio.gather(*(client.close_channel(name, topic="streams") for name in names))
    await asyncio.gather(*(browser.check() for browser in browsers))
    return waits[::7]


def run_load(urls: list[str], answers: int, interval: float) -> list[float]:
    return asyncio.run(write_and_read(urls, answers, interval))


def nodes_cost(cluster: LocalCluster, answers: int, interval: float) -> dict[str, float]:
    urls, each = cluster.urls, answers // LOAD_PROCESSES
    with ProcessPoolExecutor(LOAD_PROCESSES) as pool:
        for _ in ("warming up", "measuring"):
            before = cpu_seconds(cluster._pids.values())
            loads = [pool.submit(run_load, urls, each, interval) for _ in range(LOAD_PROCESSES)]
            waits = [wait for load in loads for wait in load.result()]
    return report((cpu_seconds(cluster._pids.values()) - before) / each / LOAD_PROCESSES / TOKENS, waits)


async def relay_costs(language: str, modes: dict[str, str]) -> dict[str, dict[str, float]]:
    """The servers run at the same time, so that a noisy host costs them all the same."""
    costs = await asyncio.gather(*(relay_cost(language, it) for it in modes.values()))
    return dict(zip(modes, costs, strict=True))


@contextlib.contextmanager
def other_systems() -> Iterator[dict[str, str]]:
    """Gives their URLs. Each keeps one copy and does not wait for a sync, so only their clients compare."""
    redis, nats = map(str, free_ports(2))
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        for command in (
            ["redis-server", "--bind", "127.0.0.1", "--port", redis, "--save", "", "--dir", folder],
            ["nats-server", "--addr", "127.0.0.1", "--port", nats, "--jetstream", "--store_dir", folder],
        ):
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            stack.callback(stack.enter_context(process).kill)
        yield {"redis": f"redis://127.0.0.1:{redis}", "jetstream": f"nats://127.0.0.1:{nats}"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of `runnel`")
    parser.add_argument("--only", nargs="+", default=[*SERVERS, "nodes"], choices=[*SERVERS, "nodes"])
    parser.add_argument("--intervals", nargs="+", default=["0", "0.1"], help="the writers' flush intervals")
    parser.add_argument("--answers", type=int, default=1000, help="how many the nodes stream at once")
    parser.add_argument("--compare", action="store_true", help="Python also relays by Redis and JetStream")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:3])
    with LocalCluster(3, program=arguments.program) as cluster:
        os.sched_setaffinity(0, cores[3:] or cores)
        os.environ["RUNNEL_SERVERS"] = cluster.servers
        for name in arguments.only:
            began, stolen = time.monotonic(), stolen_seconds()
            if name == "nodes":
                found = {it: nodes_cost(cluster, arguments.answers, float(it)) for it in arguments.intervals}
            else:
                modes = {it: it for it in ["plain", *arguments.intervals]}
                with contextlib.ExitStack() as stack:
                    if arguments.compare and name == "python":
                        modes |= stack.enter_context(other_systems())
                    found = asyncio.run(relay_costs(name, modes))
            steal = round((stolen_seconds() - stolen) / (time.monotonic() - began), 2)
            print(json.dumps({name: found, "steal_cores": steal}), flush=True)


if __name__ == "__main__":
    main()
