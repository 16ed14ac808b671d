"""Measures the whole path under load: Python and Node agents answer turns, and pages read them as events.

It checks every token, and needs Linux. docs/reference/benchmarks.md#the-whole-path describes the report.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import re
import statistics
import time
import uuid
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import aiohttp
from benchmark_costs import SERVERS, Http, get, server
from benchmark_relay import cpu_seconds, stolen_seconds

from runnel.testing import LocalCluster

TOKENS, GAP, TOKEN = 200, 0.02, re.compile(r"~(\d+):([\d.]+)~")
# In it the pages begin, one after another, and each finishes its first answer.
WARM_UP = 2 * TOKENS * GAP
MODES: dict[str, dict[str, Any]] = {"turns": {}, "unmerged": {"flush_interval": 0}, "plain": {}}


@dataclass
class Seen:
    """What the pages of one agent saw between two moments. The waits are in seconds."""

    start: float
    end: float
    token_waits: list[float] = field(default_factory=list)
    first_token_waits: list[float] = field(default_factory=list)

    def note(self, text: str, asked_at: float) -> list[int]:
        """Gives the numbers of the tokens in the text."""
        now, tokens = time.time(), TOKEN.findall(text)
        self.token_waits += [now - float(due) for _, due in tokens if self.start <= float(due) < self.end]
        if text.startswith("~0:") and self.start <= asked_at < self.end:
            self.first_token_waits.append(now - asked_at)
        return [int(number) for number, _ in tokens]


async def take_turn(http: Http, name: str, events: aiohttp.ClientResponse, seen: Seen) -> list[int]:
    asked_at, id, text, numbers = time.time(), uuid.uuid4().hex, "", list[int]()
    message = {"id": id, "content": {"tokens": TOKENS, "gap": GAP, "stamped": True}}
    posting = asyncio.ensure_future(http.post(f"/chat/{name}/messages", json=message))
    async for line in events.content:
        event = json.loads(line[6:]) if line.startswith(b"data: ") else {}
        if event.get("id") == id:
            text += event["text"]
            numbers += seen.note(event["text"], asked_at)
        elif {"id": id, "status": "completed"}.items() <= event.get("turn", {}).items():
            assert text == event["turn"]["text"], "the stored answer differs from the streamed one"
            break
    await (await posting).read()
    return numbers


async def ask_plainly(http: Http, seen: Seen) -> list[int]:
    asked_at, numbers = time.time(), list[int]()
    async with http.get(f"/plain?tokens={TOKENS}&gap={GAP}&stamped=true") as events:
        async for line in events.content:
            if line.startswith(b"data: "):
                numbers += seen.note(json.loads(line[6:])["text"], asked_at)
    return numbers


async def open_pages(url: str, pages: int, is_plain: bool, seen: Seen) -> None:
    async def converse(number: int) -> None:
        await asyncio.sleep(number / pages * TOKENS * GAP)
        name = f"{uuid.uuid4().hex}/1"
        async with contextlib.AsyncExitStack() as stack:
            events = None if is_plain else await stack.enter_async_context(http.get(f"/chat/{name}/events"))
            while time.time() < seen.end:
                numbers = await (take_turn(http, name, events, seen) if events else ask_plainly(http, seen))
                assert numbers == list(range(TOKENS)), "a token is missing or out of order"

    async with Http(url, connector=aiohttp.TCPConnector(limit=0), raise_for_status=True) as http:
        await asyncio.gather(*map(converse, range(pages)))


def run_pages(url: str, pages: int, is_plain: bool, seen: Seen) -> Seen:
    asyncio.run(open_pages(url, pages, is_plain, seen))
    return seen


def percentiles(seconds: Sequence[float]) -> list[float]:
    cuts = statistics.quantiles(seconds, n=100)
    return [round(1e3 * cuts[index], 1) for index in (49, 98)]


def summary(seen: Sequence[Seen], cpu: Sequence[float]) -> dict[str, Any]:
    waits = [wait for it in seen for wait in it.token_waits]
    return {
        "tokens_per_s": round(len(waits) / (seen[0].end - seen[0].start)),
        "token_ms": percentiles(waits),
        "first_token_ms": percentiles([wait for it in seen for wait in it.first_token_waits]),
        "agents_us": round(1e6 * sum(cpu) / len(waits)),
    }


async def measure(
    cluster: LocalCluster, pool: ProcessPoolExecutor, mode: str, arguments: argparse.Namespace
) -> dict[str, Any]:
    async def clocks_at(moment: float) -> list[float]:
        await asyncio.sleep(moment - time.time())
        own = [cpu_seconds(cluster._pids.values()), stolen_seconds()]
        return own + await asyncio.gather(*(get(it, "/cpu") for it in agents))

    async with contextlib.AsyncExitStack() as stack:
        agents: list[Http] = []
        for language in SERVERS:
            topic = ""
            for _ in range(arguments.agents):
                agent, topic = await stack.enter_async_context(server(language, topic, **MODES[mode]))
                agents.append(agent)
        start = time.time() + WARM_UP
        window = Seen(start, start + arguments.seconds)
        jobs = [(str(it._base_url), arguments.pages, mode == "plain", window) for it in agents]
        loads = [asyncio.wrap_future(pool.submit(run_pages, *job)) for job in jobs]
        before, after = await clocks_at(window.start), await clocks_at(window.end)
        seen = await asyncio.gather(*loads)
    nodes, stolen, *cpu = (late - early for early, late in zip(before, after, strict=True))
    found = summary(seen, cpu)
    found["nodes_us"] = round(1e6 * nodes / sum(len(it.token_waits) for it in seen))
    found["steal_cores"] = round(stolen / arguments.seconds, 2)
    for number, language in enumerate(SERVERS):
        own = slice(number * arguments.agents, (number + 1) * arguments.agents)
        found[language] = summary(seen[own], cpu[own])
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of `runnel`")
    parser.add_argument("--modes", nargs="+", default=list(MODES), choices=list(MODES))
    parser.add_argument("--agents", type=int, default=8, help="how many there are in each language")
    parser.add_argument("--pages", type=int, default=125, help="how many each agent has")
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:4])
    with LocalCluster(3, program=arguments.program) as cluster:
        os.sched_setaffinity(0, cores[4:] or cores)
        os.environ["RUNNEL_SERVERS"] = cluster.servers
        # A page's process must not inherit a running event loop, or the pipe whose closing ends the cluster.
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(len(SERVERS) * arguments.agents, context) as pool:
            for mode in arguments.modes:
                print(json.dumps({mode: asyncio.run(measure(cluster, pool, mode, arguments))}), flush=True)


if __name__ == "__main__":
    main()
