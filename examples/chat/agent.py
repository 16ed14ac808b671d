"""An agent server. It keeps nothing of its own, so any copy of it can take any request or any turn."""

import random
import sys
from collections.abc import AsyncIterator

import model
import uvicorn
from fastapi import FastAPI

import runnel
from runnel.turns import Part, Postpone, Turn
from runnel.turns.fastapi import router


def refund(order: int, idempotency_key: str) -> str:
    """A payment provider is given the key, in case this server dies before the result is stored."""
    print(f"Refunded order {order}, with the key {idempotency_key}", flush=True)
    return f"receipt {random.randrange(10**6)} from {name}"


async def answer(turn: Turn) -> AsyncIterator[str | Part]:
    # A step's result is stored, so the call that a person approves is the one that runs, on any server.
    if call := await turn.step("plan", lambda: model.choose_tool(str(turn.content))):
        yield call
        if await turn.wait("approval", call) is not True:
            yield "I have refunded nothing."
            return
        receipt = await turn.step("refund", lambda: refund(call["arguments"]["order"], turn.key("refund")))
        yield {"type": "tool_result", "id": call["id"], "result": receipt}
        async for word in model.recite(model.CONFIRMATION):
            yield word
        return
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
