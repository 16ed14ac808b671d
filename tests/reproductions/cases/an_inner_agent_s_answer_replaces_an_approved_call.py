"""An agent of the OpenAI Agents SDK, whose model is given in `run_config`, consults a streaming agent that is a tool. Then a refund is approved.

docs/build/turns-frameworks.md: "An agent that is used as a tool is one step", and after an approval "any server runs the agent again
from the stored steps". So the approved refund must run, and the user must get the outer agent's answer.
"""

# CONTROL=1 gives the same model to the two agents instead. Run `clients/python/test-adapters` first, or name a
# site-packages folder with its requirements in ADAPTERS_PATH.
import asyncio
import glob
import os
import pathlib
import sys

from cluster import Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += [str(TESTS), *glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))]
os.environ["OPENAI_AGENTS_DISABLE_TRACING"] = "1"
try:
    from agents import Agent, OpenAIChatCompletionsModel, RunConfig, function_tool
    from model_server import StandIn, call, serving
    from openai import AsyncOpenAI

    from runnel.adapters import openai_agents
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

refunds = []


@function_tool(needs_approval=True)
async def refund(order: int) -> str:
    refunds.append(order)
    return "Refunded."


async def main():
    cluster, stand_in = Cluster(3, shards=1), StandIn()
    stand_in.script = [
        [call("1", "ask", input="Is order 7 a fraud?")],
        ["Internal: the risk is low."],
        [call("2", "refund", order=7)],
        ["Your money is on its way."],
    ]
    async with runnel.Client(cluster.servers) as client, serving(stand_in.app) as url:
        model = OpenAIChatCompletionsModel("stand-in", AsyncOpenAI(base_url=url, api_key="none"))
        own, config = (model, None) if os.environ.get("CONTROL") else (None, RunConfig(model=model))
        ask = Agent("risk", model=own).as_tool("ask", "Asks about the risk", on_stream=lambda _: None)
        agent = Agent("support", model=own, tools=[ask, refund])
        turns = await Turns.open(client)
        _server = asyncio.create_task(
            turns.serve(lambda turn: openai_agents.run(agent, turn, name="a", run_config=config))
        )
        await turns.send("c", "Refund order 7", id="a")
        require(await comes_to(turns, "c", ["waiting"], 30), "The turn did not wait.")
        wait = (await turns.read("c"))[0]["wait"]
        require(wait["prompt"]["name"] == "refund", f"The turn waits for {wait}.")
        await turns.reply("c", "a", True, name=wait["name"])

        async def ended():
            return [turn for turn in await turns.read("c") if turn["ended_at"]]

        require(found := await until(ended, 30), "The turn did not end.")
        judge(
            (refunds, found[0]["text"]) == ([7], "Your money is on its way."),
            f"The refund of order 7 was approved. The refunds are {refunds}, and the turn is {found[0]['status']} with {found[0]['text']!r}.",
        )


asyncio.run(main())
