"""An AG-UI client answers an interrupt, and adds a new message in the same request. The route has `when_busy="reject"`.

The promise (T27): a route's 4xx has stored nothing. With CONTROL=1 the request has only the new message.
Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import glob
import os
import pathlib
import sys

from cluster import Cluster
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).resolve().parents[2] / "adapter-tests"
sys.path += [str(TESTS), *glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))]
try:
    import httpx
    from ag_ui.core import RunAgentInput
    from fastapi import FastAPI
    from model_server import serving

    from runnel.adapters import ag_ui
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

refunds = []


async def answer(turn):
    if turn.content == "Refund it" and await turn.wait("approval", "May I?") is True:
        await turn.step("refund", lambda: refunds.append(turn.id))
        await asyncio.sleep(0.5)
    yield "Done"


async def main():
    turns = await Turns.open(await runnel.Client(Cluster(3, shards=1).servers))
    asyncio.create_task(turns.serve(answer))
    app = FastAPI()

    @app.post("/agent")
    async def run(input: RunAgentInput):
        return await ag_ui.respond(turns, input.thread_id, input, when_busy="reject")

    async with serving(app) as url, httpx.AsyncClient(trust_env=False, timeout=20) as http:
        request = {
            "threadId": "ada/1",
            "runId": "1",
            "state": {},
            "tools": [],
            "context": [],
            "forwardedProps": {},
        }
        request["messages"] = [{"id": "1", "role": "user", "content": "Refund it"}]
        require(
            "1/approval" in (await http.post(f"{url}/agent", json=request)).text, "The run had no interrupt."
        )
        request["messages"].append({"id": "2", "role": "user", "content": "And then close my account"})
        if not os.environ.get("CONTROL"):
            request["resume"] = [{"interruptId": "1/approval", "status": "resolved", "payload": True}]
        status = (await http.post(f"{url}/agent", json=request)).status_code
        await asyncio.sleep(2)
    judge(
        status < 400 or not refunds, f"The request got {status}, and {len(refunds)} refunds have been made."
    )


asyncio.run(main())
