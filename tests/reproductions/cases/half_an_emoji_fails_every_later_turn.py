"""A page cuts a message with `slice`, in the middle of an emoji. An agent of the OpenAI Agents SDK then gets two plain messages.

docs/build/turns.md: an exception "ends the turn as `failed` ... and the next turn runs". The plain messages must be answered.
"""

# CONTROL=1 sends the whole emoji. Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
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
    from agents import Agent, OpenAIChatCompletionsModel
    from model_server import StandIn, serving
    from openai import AsyncOpenAI

    from runnel.adapters import openai_agents
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")


async def main():
    cluster, stand_in = Cluster(3, shards=1), StandIn()
    stand_in.script = 3 * [["Hello."]]
    async with runnel.Client(cluster.servers) as client, serving(stand_in.app) as url:
        agent = Agent(
            "support", model=OpenAIChatCompletionsModel("stand-in", AsyncOpenAI(base_url=url, api_key="none"))
        )
        turns = await Turns.open(client)
        _server = asyncio.create_task(turns.serve(lambda turn: openai_agents.run(agent, turn, name="a")))
        for content in (
            "Thanks \U0001f600" if os.environ.get("CONTROL") else "Thanks \ud83d",
            "Hello?",
            "Anybody?",
        ):
            await turns.send("c", content)

        async def ended():
            return (await turns.read("c"))[-1]["ended_at"]

        require(await until(ended, 60), "The turns did not end.")
        statuses = [turn["status"] for turn in await turns.read("c")]
        judge(statuses[1:] == 2 * ["completed"], f"The turns are {statuses}.")


asyncio.run(main())
