"""Turns in an application that uses OpenTelemetry's SDK."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator

import httpx
from conftest import answering, latest
from fastapi import FastAPI
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider

from runnel.turns import Turn, Turns
from runnel.turns.fastapi import router

OUTER_SPAN = 0xF067AA0BA902B7
HEADERS = {"traceparent": f"00-4bf92f3577b34da6a3ce929d0e0e4736-{OUTER_SPAN:016x}-01"}


async def test_the_route_s_span_is_active_in_every_attempt_and_the_first_token_is_timed_once(
    turns: Turns,
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        await asyncio.sleep(0.12)
        yield "span "
        await turn.wait("nobody", timeout=0)
        yield str(trace.get_current_span().get_span_context().span_id)

    app, routes = FastAPI(), router(None, authorize="everybody")
    routes.turns = turns
    app.include_router(routes)
    http = httpx.AsyncClient(transport=httpx.ASGITransport(app), base_url="http://127.0.0.1", headers=HEADERS)
    async with answering(turns, answer), http:
        with TracerProvider().get_tracer("test").start_as_current_span("route") as span:
            await http.post("/c/messages", json={"content": 1})
        await latest(turns, status="completed", text=f"span {span.get_span_context().span_id}")
        await http.post("/c/messages", json={"content": 2})
        await latest(turns, status="completed", text=f"span {OUTER_SPAN}")
        await turns.send("c", 3)
        await latest(turns, status="completed", text="span 0")
    metrics = await turns.metrics()
    assert all(line in metrics for line in ('le="0.1"} 0\n', 'le="+Inf"} 3\n', 'status="waiting"} 3\n')), (
        metrics
    )
