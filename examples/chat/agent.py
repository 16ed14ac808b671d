"""An agent server. It keeps nothing of its own, so any copy of it can take any request or any turn."""

import sys
from collections.abc import AsyncIterator

import model
import uvicorn
from fastapi import FastAPI

import runnel
from runnel.turns import Postpone, Turn
from runnel.turns.fastapi import router


async def answer(turn: Turn) -> AsyncIterator[str]:
    try:
        # After a takeover, `resume` keeps what the previous server wrote. Without it the answer starts again.
        async for word in model.stream(len(turn.history), str(turn.content), turn.resume(), turn.attempt):
            yield word
    except model.RateLimited as limit:
        raise Postpone(limit.retry_after) from None


name, port = sys.argv[1], int(sys.argv[2])
app = FastAPI()
# The example has no login. With real users, `authorize` is a function that checks whose conversation it is.
routes = router(answer, authorize="everybody", connect=lambda: runnel.Client(name=name, timeout=60))
app.include_router(routes, prefix="/chat")
uvicorn.run(app, port=port, timeout_graceful_shutdown=1)
