"""The Python server of `benchmark_costs.py`. It takes a port, a topic and `router`'s options as JSON.

With `"answers": false` it leaves the turns to other servers.
"""

import asyncio
import json
import sys
import time
from collections.abc import AsyncIterator

import uvicorn
from fastapi import FastAPI
from fastapi.responses import StreamingResponse

from runnel.turns.fastapi import router


async def model(tokens: int, gap: float, stamped: bool = False) -> AsyncIterator[str]:
    """A stamped token has its number and the time at which it is due."""
    began = time.time()
    for number in range(tokens):
        due = began + number * gap
        yield f"~{number}:{due:.4f}~" if stamped else "tok "
        await asyncio.sleep(due + gap - time.time() if stamped else gap)


app = FastAPI()
options = json.loads(sys.argv[3])
handler = (lambda turn: model(**turn.content)) if options.pop("answers", True) else None
routes = router(handler, authorize="everybody", topic=sys.argv[2], **options)
app.include_router(routes, prefix="/chat")


@app.get("/cpu")
async def cpu() -> float:
    return time.process_time()


@app.get("/list")
async def listed(folder: str) -> int:
    return len(await routes.turns.list(folder))


@app.get("/plain")
async def plain(tokens: int, gap: float, stamped: bool = False) -> StreamingResponse:
    texts = model(tokens, gap, stamped)
    events = (f"data: {json.dumps({'type': 'text', 'text': text})}\n\n" async for text in texts)
    return StreamingResponse(events, media_type="text/event-stream")


uvicorn.run(app, port=int(sys.argv[1]), log_level="warning")
