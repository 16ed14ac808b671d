"""The Python server of `benchmark_relay.py`. It takes a port, and a flush interval in seconds or `plain`."""

import asyncio
import json
import sys
import time
from collections.abc import AsyncIterator
from typing import Any

import uvicorn
from fastapi import FastAPI
from fastapi.responses import StreamingResponse

import runnel

PORT, MODE = int(sys.argv[1]), sys.argv[2]
OPTIONS: dict[str, Any] = {} if MODE in ("plain", "0") else {"flush_interval": float(MODE)}
app = FastAPI()
clients: list[runnel.Client] = []


async def model(tokens: int) -> AsyncIterator[str]:
    began = time.time()
    for number in range(tokens):
        await asyncio.sleep((due := began + number * 0.02) - time.time())
        chunk = {"type": "text-delta", "id": "msg_01XFDUDYJgAACzvnptvVoYEL", "delta": f"~{number}:{due:.4f}~"}
        yield json.dumps(chunk)


async def write(client: runnel.Client, name: str, tokens: int) -> None:
    async with client.writer(name, topic="streams", **OPTIONS) as writer:
        async for chunk in model(tokens):
            await writer.write(chunk)
    await client.close_channel(name, topic="streams")


async def relay(name: str, tokens: int) -> AsyncIterator[bytes]:
    if not clients:
        clients.append(runnel.Client())
    await clients[0].append(name, content_type="application/json", topic="streams")
    writing = asyncio.create_task(write(clients[0], name, tokens))
    async for message in clients[0].tail(name, topic="streams"):
        yield b"data: %s\n\n" % message.body
    await writing


@app.get("/{name}/{tokens}")
async def answer(name: str, tokens: int) -> StreamingResponse:
    if MODE == "plain":
        events = (f"data: {chunk}\n\n" async for chunk in model(tokens))
        return StreamingResponse(events, media_type="text/event-stream")
    return StreamingResponse(relay(name, tokens), media_type="text/event-stream")


uvicorn.run(app, port=PORT, log_level="warning")
