"""Starlette runs no lifespan of a mounted application, and a router in one works all the same."""

from __future__ import annotations

import asyncio
import signal
import sys
import textwrap

import aiohttp
import pytest
from cluster import PATIENCE, Cluster, child

from runnel.turns import Turns
from runnel.turns._lifespan import set_by_sigterm

SERVER = """
    import asyncio, contextvars, socket, sys
    import runnel, uvicorn
    from fastapi import FastAPI
    from runnel.turns.fastapi import router

    servers, topic, mode, patience = sys.argv[1:]
    user = contextvars.ContextVar("user", default="nobody")
    failures = [runnel.Refused(runnel.Code.NOT_AVAILABLE, "no node yet")] if mode == "bare" else []

    def connect():
        if failures:
            raise failures.pop()
        return runnel.Client(servers, timeout=float(patience))

    async def answer(turn):
        yield user.get()
        await asyncio.to_thread(input)
        yield " ends"

    inner = FastAPI()
    spans = {"deadline": float(patience), "drain": float(patience)}
    inner.include_router(router(answer, authorize="everybody", topic=topic, connect=connect, **spans))
    outer = FastAPI(lifespan=(lambda _: inner.router.lifespan_context(inner)) if mode == "advised" else None)
    outer.mount("/api", inner)

    async def app(scope, receive, send):
        if scope["type"] == "http":
            user.set("ada")
        await outer(scope, receive, send)

    listener = socket.create_server(("127.0.0.1", 0))
    print(listener.getsockname()[1], flush=True)
    uvicorn.Server(uvicorn.Config(app, log_config=None, timeout_graceful_shutdown=1)).run([listener])
"""


async def text_becomes(turns: Turns, text: str) -> None:
    async def poll() -> None:
        while [turn["text"] for turn in await turns.read("c")] != [text]:
            await asyncio.sleep(0.02)

    await asyncio.wait_for(poll(), PATIENCE)


@pytest.mark.parametrize("mode", ["bare", "advised"])
async def test_it_answers_and_drains(mode: str, cluster: Cluster, topic: str, turns: Turns) -> None:
    pipe = asyncio.subprocess.PIPE
    command = [
        sys.executable,
        "-c",
        textwrap.dedent(SERVER),
        ",".join(cluster.servers),
        topic,
        mode,
        str(PATIENCE),
    ]
    async with child(*command, stdin=pipe, stdout=pipe, stderr=pipe) as server:
        assert server.stdout
        async with aiohttp.ClientSession(f"http://127.0.0.1:{int(await server.stdout.readline())}") as http:

            async def post(conversation: str) -> int:
                message = {"id": "a", "content": "?"}
                async with http.post(f"/api/{conversation}/messages", json=message) as response:
                    return response.status

            if mode == "bare":
                assert await post("c") == 503
            assert set(await asyncio.gather(post("c"), post("c"))) == {202}
            await text_becomes(turns, "nobody")
            server.terminate()
            if mode == "bare":
                # It serves until it has drained, and leaves this turn to another server.
                assert await post("late") == 202
        _, log = await asyncio.wait_for(server.communicate(b"\n"), PATIENCE)
    [turn] = await turns.read("c")
    assert (turn["status"], turn["text"], turn["attempt"]) == ("completed", "nobody ends", 1)
    assert all(late["status"] == "queued" for late in await turns.read("late"))
    assert server.returncode == -signal.SIGTERM
    assert log.count(b"lifespan has not run") == (2 if mode == "bare" else 0)


async def test_all_routers_drain_at_once_while_the_last_holds_the_server() -> None:
    heard: list[int] = []
    earlier = signal.signal(signal.SIGTERM, lambda number, _: heard.append(number))
    first, holding, last = asyncio.Event(), asyncio.Event(), asyncio.Event()
    try:
        with set_by_sigterm(first), set_by_sigterm(holding, holds_server=True), set_by_sigterm(last):
            signal.raise_signal(signal.SIGTERM)
            await holding.wait()
            assert (first.is_set(), last.is_set(), heard) == (True, True, [])
    finally:
        signal.signal(signal.SIGTERM, earlier)
    assert heard == [signal.SIGTERM]
