"""A handler tries `openai_agents.run` again after the model's API has answered 503 to the run's second request. The turn fails.

docs/build/turns-frameworks.md: "A handler may call either `run` more than once", and T33: "only a call that was cut short is made again".
"""

# CONTROL=1 gives the 503 to the first request. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
import asyncio
import glob
import os
import pathlib
import sys

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += [str(TESTS), *glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))]
os.environ["OPENAI_AGENTS_DISABLE_TRACING"] = "1"
try:
    from agents import Agent, OpenAIChatCompletionsModel, function_tool
    from fastapi import HTTPException, Request
    from model_server import StandIn, call, serving
    from openai import APIError, AsyncOpenAI

    from runnel.adapters import openai_agents
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

effects = []


@function_tool
async def send_voucher() -> str:
    effects.append("voucher")
    return "Sent."


@function_tool(needs_approval=True)
async def refund() -> str:
    effects.append("refund")
    return "Refunded."


class Model(StandIn):
    """Decides by the tools' results that it is shown, as a model does."""

    count = 0

    async def _respond(self, api: str, request: Request):
        self.count += 1
        if self.count == (1 if os.environ.get("CONTROL") else 2):
            raise HTTPException(503)
        done, id = (
            sum(it["role"] == "tool" for it in (await request.json())["messages"]),
            str(len(self.requests)),
        )
        self.script = [[[call(id, "send_voucher"), call(id, "refund"), "Done."][done]]]
        return await super()._respond(api, request)


async def main():
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client, serving(Model().app) as url:
        model = OpenAIChatCompletionsModel(
            "stand-in", AsyncOpenAI(base_url=url, api_key="none", max_retries=0)
        )
        agent = Agent("support", model=model, tools=[send_voucher, refund])

        async def answer(turn):
            for _ in range(3):
                try:
                    async for chunk in openai_agents.run(agent, turn, name="support"):
                        yield chunk
                    return
                except APIError:
                    await asyncio.sleep(0.1)

        turns = await Turns.open(client)
        _server = asyncio.create_task(turns.serve(answer))
        await turns.send("c", "Refund order 7", id="a")

        async def rests():
            return [turn for turn in await turns.read("c") if turn["ended_at"] or turn["wait"]]

        while (found := await until(rests, 60)) and (wait := found[0]["wait"]):
            await turns.reply("c", "a", True, name=wait["name"])
        require(found, "The turn did not go on.")
        judge(
            found[0]["status"] == "completed",
            f"The turn is {found[0]['status']}, and these have run: {effects}",
        )


asyncio.run(main())
