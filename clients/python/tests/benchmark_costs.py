"""Measures what turns cost an application's server, through its HTTP routes, and checks every answer."""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import json
import os
import random
import statistics
import sys
import time
import uuid
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp
from cluster import free_ports, until

import runnel
from runnel.testing import LocalCluster

HERE = Path(__file__).parent
SERVERS = {
    "python": [sys.executable, f"{HERE}/costs_server.py"],
    "typescript": ["node", f"{HERE}/costs_server.mjs"],
}
ANSWERS, TOKENS, GAP = 30, 150, 0.02
Http = aiohttp.ClientSession


@contextlib.asynccontextmanager
async def server(language: str, topic: str = "", **options: Any) -> AsyncIterator[tuple[Http, str]]:
    async def is_up() -> bool:
        with contextlib.suppress(aiohttp.ClientError):
            return bool(await get(http, "/cpu"))
        return False

    port, topic = free_ports(1)[0], topic or uuid.uuid4().hex
    process = await asyncio.create_subprocess_exec(*SERVERS[language], str(port), topic, json.dumps(options))
    try:
        async with Http(f"http://127.0.0.1:{port}", read_bufsize=64 << 20, raise_for_status=True) as http:
            await until(is_up)
            yield http, topic
    finally:
        process.kill()
        await process.wait()


async def get(http: Http, path: str) -> Any:
    async with http.get(path) as response:
        return await response.json()


async def ask(http: Http, name: str, events: aiohttp.ClientResponse, tokens: int, gap: float) -> float:
    """Has one turn answered, and gives the seconds to its first token."""
    began, first, text, id = time.perf_counter(), 0.0, "", uuid.uuid4().hex
    message = {"id": id, "content": {"tokens": tokens, "gap": gap}}
    posting = asyncio.ensure_future(http.post(f"/chat/{name}/messages", json=message))
    async for line in events.content:
        event = json.loads(line[6:]) if line.startswith(b"data: ") else {}
        if event.get("id") == id:
            first, text = first or time.perf_counter() - began, text + event["text"]
        if {"id": id, "status": "completed"}.items() <= event.get("turn", {}).items():
            break
    assert text == event["turn"]["text"] == "tok " * tokens
    await (await posting).read()
    return first


async def token_cost(language: str, is_plain: bool, **options: Any) -> int:
    async def stream() -> None:
        await asyncio.sleep(random.uniform(0, 0.2))
        name = f"{uuid.uuid4().hex}/1"
        async with http.get(
            f"/plain?tokens={TOKENS}&gap={GAP}" if is_plain else f"/chat/{name}/events"
        ) as events:
            if is_plain:
                assert (await events.read()).count(b"tok ") == TOKENS
            else:
                await ask(http, name, events, TOKENS, GAP)

    async with server(language, **options) as (http, _):
        for _ in ("warming up", "measuring"):
            before = await get(http, "/cpu")
            await asyncio.gather(*(stream() for _ in range(ANSWERS)))
        return int((await get(http, "/cpu") - before) / ANSWERS / TOKENS * 1e6)


async def turn_cost(language: str, client: runnel.Client, length: int, **options: Any) -> dict[str, float]:
    """All but the last few earlier turns are stored directly."""
    async with server(language, **options) as (http, topic):
        await client.admin.describe()
        query = f"?last={options['history']}" if options else ""
        for start in range(0, length, 400):
            records: list[dict[str, object]] = []
            for id in map(str, range(start, min(start + 400, length))):
                records += [
                    {"type": "message", "id": id},
                    {"type": "start", "id": id, "epoch": 0, "text": ""},
                ]
                records += [{"type": "end", "id": id, "status": "completed", "text": os.urandom(1000).hex()}]
            await client.append("ada/1", map(json.dumps, records), topic=topic)
            while (await client.inspect("ada/1", topic=topic)).groups["default"].unread:
                await asyncio.sleep(0.01)
        async with http.get(f"/chat/ada/1/events{query}") as events:
            for _ in range(20 if options and length > 20 else 1):
                await ask(http, "ada/1", events, 500, 0)
            before = await get(http, "/cpu")
            firsts = [await ask(http, "ada/1", events, 1, 0) + await asyncio.sleep(0.05, 0) for _ in range(7)]
            cpu = (await get(http, "/cpu") - before) / len(firsts)
        began = time.perf_counter()
        async with http.get(f"/chat/ada/1/events{query}") as events:
            size = len(await events.content.readline())
        times = {
            "first_token_ms": statistics.median(firsts),
            "cpu_ms": cpu,
            "open_ms": time.perf_counter() - began,
        }
        return {**{key: round(1e3 * value, 1) for key, value in times.items()}, "open_kb": size // 1000}


async def large(language: str) -> dict[str, float]:
    async with server(language) as (http, _):
        began = time.perf_counter()
        async with http.get("/chat/long/events") as events:
            await ask(http, "long", events, 100_000, 0)
        found = {"100000_chunks_ms": time.perf_counter() - began}
        for count in (5, 1000):
            for start in range(0, count, 50):
                names, message = range(start, min(start + 50, count)), {"content": {"tokens": 0, "gap": 0}}
                for each in await asyncio.gather(
                    *(http.post(f"/chat/{count}/{n}/messages", json=message) for n in names)
                ):
                    await each.read()
            await asyncio.sleep(1)
            times = []
            for _ in range(9):
                began = time.perf_counter()
                assert await get(http, f"/list?folder={count}/") == min(count, 50)
                times.append(time.perf_counter() - began)
            found |= {f"list_of_{count}_ms": statistics.median(times), f"worst_of_{count}_ms": max(times)}
        return {key: round(1e3 * value, 1) for key, value in found.items()}


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of `runnel`")
    parser.add_argument("--languages", nargs="+", default=list(SERVERS), choices=list(SERVERS))
    parser.add_argument("--only", nargs="+", help="the names of the measurements to make")
    arguments = parser.parse_args()
    with LocalCluster(3, program=arguments.program) as cluster:
        os.environ["RUNNEL_SERVERS"] = cluster.servers
        async with runnel.Client() as client:
            measurements: dict[str, Any] = {
                "plain_token_us": lambda it: token_cost(it, True),
                "token_us": lambda it: token_cost(it, False),
                "unmerged_token_us": lambda it: token_cost(it, False, flush_interval=0),
                "token_at_50ms_us": lambda it: token_cost(it, False, flush_interval=0.05),
                "5_turns": lambda it: turn_cost(it, client, 5),
                "5000_turns": lambda it: turn_cost(it, client, 5000),
                "5000_turns_bounded": lambda it: turn_cost(it, client, 5000, history=5),
                "large": large,
            }
            for language in arguments.languages:
                found = {name: await measurements[name](language) for name in arguments.only or measurements}
                print(json.dumps({language: found}), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
