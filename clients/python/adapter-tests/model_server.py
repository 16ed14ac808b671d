"""A stand-in for OpenAI's two streaming APIs, which says what a test tells it to."""

from __future__ import annotations

import asyncio
import contextlib
import json
import re
import socket
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

import uvicorn
from fastapi import FastAPI, HTTPException, Request
from fastapi.responses import StreamingResponse

Json = dict[str, Any]
# In a response, this makes the model fall silent for good.
HANG = object()
# Frameworks make clients that nobody closes, and those must keep no connection.
_CLOSE = {"Connection": "close"}


@dataclass(frozen=True)
class Limited:
    """In the script, this stands for a 429. OpenAI's client heeds the header in milliseconds first."""

    retry_after: str


def call(id: str, name: str, **arguments: object) -> Json:
    return {
        "type": "function_call",
        "id": f"fc-{id}",
        "call_id": id,
        "name": name,
        "arguments": json.dumps(arguments),
    }


@contextlib.asynccontextmanager
async def serving(app: FastAPI) -> AsyncIterator[str]:
    listener = socket.create_server(("127.0.0.1", 0))
    server = uvicorn.Server(uvicorn.Config(app, log_config=None, ws="none", timeout_graceful_shutdown=1))
    task = asyncio.create_task(server.serve([listener]))
    try:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
    finally:
        server.should_exit = True
        await task


class StandIn:
    def __init__(self) -> None:
        # The next responses, each of which is a list of texts and calls.
        self.script: list[list[Any] | Limited] = []
        self.requests: list[Json] = []
        self.open_responses = 0
        # A request that has this text gets 400.
        self.refused: str | None = None
        self.app = FastAPI()
        self.app.post("/{api:path}")(self._respond)

    async def _respond(self, api: str, request: Request) -> StreamingResponse:
        self.requests.append(await request.json())
        if self.refused and self.refused in json.dumps(self.requests[-1]):
            raise HTTPException(400, headers=_CLOSE)
        if isinstance(pieces := self.script.pop(0), Limited):
            raise HTTPException(
                429, headers=_CLOSE | {"Retry-After": pieces.retry_after, "Retry-After-Ms": "1"}
            )
        events = {"responses": _responses, "chat/completions": _completions}[api](pieces)

        async def lines() -> AsyncIterator[str]:
            self.open_responses += 1
            try:
                async for event in events:
                    yield f"data: {json.dumps(event)}\n\n"
            finally:
                self.open_responses -= 1

        return StreamingResponse(lines(), media_type="text/event-stream", headers=_CLOSE)


async def _responses(pieces: list[Any]) -> AsyncIterator[Json]:
    response: Json = {"id": "r", "object": "response", "created_at": 1, "model": "stand-in", "output": []}
    yield {"type": "response.created", "response": response}
    for index, item in enumerate(pieces):
        if item is HANG:
            await asyncio.Event().wait()
        if isinstance(item, str):
            place = {"item_id": f"m{index}", "output_index": index, "content_index": 0}
            for word in re.findall(r"\S+ ?", item):
                yield {"type": "response.output_text.delta", "delta": word, **place}
            content = [{"type": "output_text", "text": item, "annotations": []}]
            item = {
                "type": "message",
                "id": f"m{index}",
                "role": "assistant",
                "status": "completed",
                "content": content,
            }
        else:
            yield {"type": "response.output_item.added", "output_index": index, "item": item}
        yield {"type": "response.output_item.done", "output_index": index, "item": item}
        response["output"].append(item)
    usage = {"input_tokens": 10, "output_tokens": 1, "total_tokens": 11}
    yield {"type": "response.completed", "response": {**response, "status": "completed", "usage": usage}}


async def _completions(pieces: list[Any]) -> AsyncIterator[Json]:
    chunk = {"id": "r", "object": "chat.completion.chunk", "created": 1, "model": "stand-in"}
    for index, item in enumerate(pieces):
        if item is HANG:
            await asyncio.Event().wait()
        delta: Json = {"content": item}
        if not isinstance(item, str):
            function = {"name": item["name"], "arguments": item["arguments"]}
            delta = {
                "tool_calls": [
                    {"index": index, "id": item["call_id"], "type": "function", "function": function}
                ]
            }
        yield {**chunk, "choices": [{"index": 0, "delta": delta}]}
    usage = {"prompt_tokens": 10, "completion_tokens": 1, "total_tokens": 11}
    yield {**chunk, "choices": [{"index": 0, "delta": {}, "finish_reason": "stop"}], "usage": usage}
