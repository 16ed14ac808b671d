"""An application server for the tests of turns, in this client and in the TypeScript one.

Its arguments are its name and a topic. It prints its port, and then "started" and "ended" around each
handler. `clients/typescript/tests/turns-server.ts` does the same.
"""

import asyncio
import itertools
import os
import socket
import sys
from collections.abc import AsyncIterator

import uvicorn
from fastapi import FastAPI

import runnel
from runnel.turns import Postpone, Turn
from runnel.turns.fastapi import router

name, topic = sys.argv[1:]


async def answer(turn: Turn) -> AsyncIterator[str]:
    """Writes numbered words, each signed with the server's name, without end unless `words` says how many."""
    print("started", flush=True)
    try:
        if turn.content.get("crash"):
            os._exit(turn.failures)
        if turn.attempt == 1 and "postpone" in turn.content:
            raise Postpone(turn.content["postpone"] / 1000)
        first = turn.resume().count(" ") if turn.content.get("resume") else 0
        for number in itertools.islice(itertools.count(), first, turn.content.get("words")):
            yield f"{name}:{number}:{turn.content.get('echo', '')} "
            await asyncio.sleep(0.02)
    finally:
        print("ended", flush=True)


app = FastAPI()
routes = router(
    answer, authorize="everybody", topic=topic, connect=lambda: runnel.Client(name=name, timeout=60)
)
app.include_router(routes, prefix="/chat")
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], flush=True)
uvicorn.Server(uvicorn.Config(app, log_level="warning", timeout_graceful_shutdown=1)).run([listener])
