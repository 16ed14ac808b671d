"""Measures the whole path, from a page's message through an agent's turn to a reader of server-sent events.

It checks every answer, and needs Linux. docs/reference/benchmarks.md#the-whole-path describes the report.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import time
import uuid
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import aiohttp
from benchmark_costs import SERVERS, Http, get, server
from benchmark_relay import cpu_seconds, stolen_seconds

import runnel
from runnel.testing import LocalCluster


@dataclass(frozen=True)
class Load:
    conversations: int
    # Each conversation takes so many turns, each after a pause.
    turns: int
    pause: float
    tokens: int
    gap: float


LOADS = {
    "alone": Load(conversations=1, turns=100, pause=0.01, tokens=1, gap=0),
    "short": Load(conversations=32, turns=40, pause=0, tokens=1, gap=0),
    "long": Load(conversations=80, turns=1, pause=0, tokens=150, gap=0.02),
}
# For each phase, the seconds from a turn's POST until its reader saw the phase end.
Times = dict[str, list[float]]


async def take_turn(
    sender: Http, name: str, events: aiohttp.ClientResponse, load: Load, times: Times
) -> None:
    began, id, text, seen = time.perf_counter(), uuid.uuid4().hex, "", dict[str, float]()
    message = {"id": id, "content": {"tokens": load.tokens, "gap": load.gap}}
    posting = asyncio.ensure_future(sender.post(f"/chat/{name}/messages", json=message))
    while "completed" not in seen:
        line = await events.content.readline()
        assert line, "the events have ended"
        event = json.loads(line[6:]) if line.startswith(b"data: ") else {}
        if event.get("id") == id:
            text += event["text"]
            seen.setdefault("first_token", time.perf_counter() - began)
        elif event.get("turn", {}).get("id") == id:
            seen.setdefault(event["turn"]["status"], time.perf_counter() - began)
    assert text == event["turn"]["text"] == "tok " * load.tokens
    await (await posting).read()
    for phase, seconds in seen.items():
        times[phase].append(seconds)


async def converse(sender: Http, watcher: Http, load: Load, times: Times) -> None:
    name = f"{uuid.uuid4().hex}/1"
    async with watcher.get(f"/chat/{name}/events") as events:
        await events.content.readline()
        for _ in range(load.turns):
            await asyncio.sleep(load.pause)
            await take_turn(sender, name, events, load, times)


async def converse_plainly(http: Http, load: Load, times: Times) -> None:
    for _ in range(load.turns):
        await asyncio.sleep(load.pause)
        began = time.perf_counter()
        async with http.get(f"/plain?tokens={load.tokens}&gap={load.gap}") as events:
            text = await events.content.readline()
            times["first_token"].append(time.perf_counter() - began)
            assert (text + await events.content.read()).count(b"tok ") == load.tokens


def percentiles(seconds: list[float]) -> list[float]:
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    return [round(1e3 * cuts[index], 1) for index in (49, 89, 98)]


async def measure(cluster: LocalCluster, language: str, layout: str, load: Load) -> dict[str, Any]:
    async def converse_later(number: int) -> None:
        await asyncio.sleep(number / load.conversations * load.tokens * load.gap / 4)
        if layout == "plain":
            return await converse_plainly(worker, load, times)
        await converse(agents[-1], agents[len(agents) // 2], load, times)

    async def clocks() -> list[float]:
        cpu = [await get(it, "/cpu") for it in agents]
        return [sum(cpu), cpu_seconds(cluster._pids.values()), time.perf_counter(), stolen_seconds()]

    async with contextlib.AsyncExitStack() as stack:
        worker, topic = await stack.enter_async_context(server(language, history=10))
        agents = [worker]
        for _ in ("watcher", "sender") if layout == "apart" else ():
            agents.append((await stack.enter_async_context(server(language, topic, answers=False)))[0])
        for _ in ("warming up", "measuring"):
            times: Times = defaultdict(list)
            before = await clocks()
            await asyncio.gather(*map(converse_later, range(load.conversations)))
        agent, nodes, seconds, stolen = (
            late - early for early, late in zip(before, await clocks(), strict=True)
        )
    count = load.conversations * load.turns
    return {
        **{f"{phase}_ms": percentiles(each) for phase, each in times.items()},
        "agent_us": round(1e6 * agent / count / load.tokens),
        "nodes_us": round(1e6 * nodes / count / load.tokens),
        "turns_per_s": round(count / seconds),
        "steal_cores": round(stolen / seconds, 1),
    }


async def time_appends() -> list[float]:
    """A first token needs five such round trips in sequence."""
    times = []
    async with runnel.Client() as client:
        for _ in range(300):
            began = time.perf_counter()
            await client.append("probe", "x", topic="streams")
            times.append(time.perf_counter() - began)
            await asyncio.sleep(0.001)
    return percentiles(times)


async def main() -> None:
    layouts = ["plain", "together", "apart"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of `runnel`")
    parser.add_argument("--languages", nargs="+", default=list(SERVERS), choices=list(SERVERS))
    parser.add_argument("--layouts", nargs="+", default=layouts, choices=layouts)
    parser.add_argument("--loads", nargs="+", default=list(LOADS), choices=list(LOADS))
    arguments = parser.parse_args()
    with LocalCluster(3, program=arguments.program) as cluster:
        os.environ["RUNNEL_SERVERS"] = cluster.servers
        print(json.dumps({"append_ms": await time_appends()}), flush=True)
        for language in arguments.languages:
            for load in arguments.loads:
                for layout in arguments.layouts:
                    found = await measure(cluster, language, layout, LOADS[load])
                    print(json.dumps({f"{language} {load} {layout}": found}), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
