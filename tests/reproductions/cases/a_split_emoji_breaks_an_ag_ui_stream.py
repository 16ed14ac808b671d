"""A model's tokens split an emoji into the halves of a surrogate pair, which turns store and the page's routes pass on.

docs/build/turns-frameworks.md: `ag_ui.respond` "serves any handler's turns". So the run must get the text, and end with RUN_FINISHED.
"""

# CONTROL=1 yields the emoji whole. Run `clients/python/test-adapters` first, or name a site-packages folder with its requirements in ADAPTERS_PATH.
import asyncio
import glob
import json
import os
import pathlib
import sys
import urllib.request

from cluster import Cluster
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += [str(TESTS), *glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))]
try:
    from ag_ui.core import RunAgentInput
    from fastapi import FastAPI
    from model_server import serving

    from runnel.adapters import ag_ui
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")


async def answer(turn):
    for token in (
        ("Hi ", "\U0001f600", " there") if os.environ.get("CONTROL") else ("Hi \ud83d", "\ude00", " there")
    ):
        await asyncio.sleep(0.3)
        yield token


def run_agent(url):
    """Gives the types of the events that arrive."""
    body = {
        "threadId": "42",
        "runId": "1",
        "messages": [{"id": "a", "role": "user", "content": "hello"}],
        "tools": [],
        "context": [],
    }
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    return [
        json.loads(line[5:])["type"]
        for line in urllib.request.urlopen(request, timeout=20)
        if line.startswith(b"data:")
    ]


async def main():
    cluster, app = Cluster(3, shards=1), FastAPI()
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _answering = asyncio.create_task(turns.serve(answer))

        @app.post("/")
        async def run(input: RunAgentInput):
            return await ag_ui.respond(turns, input.thread_id, input)

        async with serving(app) as url:
            types = await asyncio.to_thread(run_agent, url)
            await asyncio.sleep(2)
            require(
                (await turns.read("42"))[0]["text"] == "Hi \U0001f600 there", "The turn did not get the text."
            )
            judge(
                types[-1] == "RUN_FINISHED", f"The turn has its whole text, and the client has got {types}."
            )


asyncio.run(main())
