"""The Python server of `benchmark_relay.py`.

It takes a port, and a flush interval in seconds, `plain`, or the URL of a Redis or NATS server.
"""

import asyncio
import contextlib
import importlib
import json
import sys
import time
from collections.abc import AsyncIterator
from functools import partial
from typing import Any

import uvicorn
from fastapi import FastAPI
from fastapi.responses import StreamingResponse

import runnel

PORT, MODE = int(sys.argv[1]), sys.argv[2]


async def model(tokens: int) -> AsyncIterator[str]:
    began = time.time()
    for number in range(tokens):
        await asyncio.sleep((due := began + number * 0.02) - time.time())
        chunk = {"type": "text-delta", "id": "msg_01XFDUDYJgAACzvnptvVoYEL", "delta": f"~{number}:{due:.4f}~"}
        yield json.dumps(chunk)


async def by_runnel(client: runnel.Client, name: str, tokens: int) -> AsyncIterator[bytes]:
    async def write() -> None:
        async with client.writer(name, topic="streams", flush_interval=float(MODE)) as writer:
            async for chunk in model(tokens):
                await writer.write(chunk)
        await client.close_channel(name, topic="streams")

    await client.append(name, content_type="application/json", topic="streams")
    writing = asyncio.create_task(write())
    async for message in client.tail(name, topic="streams"):
        yield b"data: %s\n\n" % message.body
    await writing


async def by_redis(client: Any, name: str, tokens: int) -> AsyncIterator[bytes]:
    async def write() -> None:
        async for chunk in model(tokens):
            await client.xadd(name, {"chunk": chunk})
        await client.xadd(name, {"end": ""})

    writing, last, fields = asyncio.create_task(write()), "0", dict[bytes, bytes]()
    while b"end" not in fields:
        for _, entries in await client.xread({name: last}, block=4000):
            last, fields = entries[-1]
            yield b"".join(b"data: %s\n\n" % it[b"chunk"] for _, it in entries if b"chunk" in it)
    await writing


async def by_jetstream(client: Any, name: str, tokens: int) -> AsyncIterator[bytes]:
    async def write() -> None:
        async for chunk in model(tokens):
            await client.publish(f"answers.{name}", chunk.encode())
        await client.publish(f"answers.{name}", b"")

    writing = asyncio.create_task(write())
    subscription = await client.subscribe(f"answers.{name}", stream="answers", ordered_consumer=True)
    async for message in subscription.messages:
        if not message.data:
            break
        yield b"data: %s\n\n" % message.data
    await subscription.unsubscribe()
    await writing


@contextlib.asynccontextmanager
async def connect(app: FastAPI) -> AsyncIterator[None]:
    """The other systems' libraries are needed only for their own modes."""
    if MODE.startswith("redis:"):
        client = importlib.import_module("redis.asyncio").from_url(MODE, max_connections=10_000)
        app.state.relay = partial(by_redis, client)
    elif MODE.startswith("nats:"):
        client = (await importlib.import_module("nats").connect(MODE)).jetstream()
        await client.add_stream(name="answers", subjects=["answers.*"])
        app.state.relay = partial(by_jetstream, client)
    elif MODE == "plain":
        app.state.relay = lambda _, tokens: (f"data: {chunk}\n\n" async for chunk in model(tokens))
    else:
        app.state.relay = partial(by_runnel, runnel.Client())
    yield


app = FastAPI(lifespan=connect)


@app.get("/{name}/{tokens}")
async def answer(name: str, tokens: int) -> StreamingResponse:
    return StreamingResponse(app.state.relay(name, tokens), media_type="text/event-stream")


uvicorn.run(app, port=PORT, log_level="warning")
