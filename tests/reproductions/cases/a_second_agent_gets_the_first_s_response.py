"""A handler runs two agents of the OpenAI Agents SDK: one inside a step, and one after a person has approved its plan.

docs/build/turns-agents.md: "take what you ask about from a step". docs/build/turns-frameworks.md: "Each response of the model, and each call
of a function tool, is a step." So the second agent must ask its own model, run its refund, and give its own answer.
"""

# CONTROL=1 runs the first agent with the SDK's own Runner. PLAIN=1 leaves the wait out. Run `clients/python/test-adapters` first,
# or name a site-packages folder with its requirements in ADAPTERS_PATH.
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
    from agents import Agent, OpenAIChatCompletionsModel, Runner, function_tool
    from model_server import StandIn, call, serving
    from openai import AsyncOpenAI

    from runnel.adapters import openai_agents
except ImportError as error:
    require(False, f"This needs the adapters' packages. Set ADAPTERS_PATH. {error}")

refunds = []


@function_tool
async def refund(order: int) -> str:
    refunds.append(order)
    return "Refunded."


async def main():
    cluster, stand_in = Cluster(3, shards=1), StandIn()
    stand_in.script = [
        ["Internal: the risk is low."],
        [call("1", "refund", order=7)],
        ["Your money is on its way."],
    ]
    async with runnel.Client(cluster.servers) as client, serving(stand_in.app) as url:
        model = OpenAIChatCompletionsModel("stand-in", AsyncOpenAI(base_url=url, api_key="none"))
        risk, support = Agent("risk", model=model), Agent("support", model=model, tools=[refund])

        async def answer(turn):
            async def assess():
                if os.environ.get("CONTROL"):
                    result = Runner.run_streamed(risk, turn.content)
                    [_ async for _ in result.stream_events()]
                    return result.final_output
                return "".join([chunk async for chunk in openai_agents.run(risk, turn, name="risk")])

            verdict = await turn.step("assess", assess)
            if os.environ.get("PLAIN") or await turn.wait("approval", {"is_low": "low" in verdict}):
                async for chunk in openai_agents.run(support, turn, name="support"):
                    yield chunk

        turns = await Turns.open(client)
        _server = asyncio.create_task(turns.serve(answer))
        await turns.send("c", "Refund order 7", id="a")
        if not os.environ.get("PLAIN"):
            require(await comes_to(turns, "c", ["waiting"], 30), "The turn did not wait.")
            await turns.reply("c", "a", True, name="approval")

        async def ended():
            return [turn for turn in await turns.read("c") if turn["ended_at"]]

        require(found := await until(ended, 30), "The turn did not end.")
        judge(
            (refunds, found[0]["text"]) == ([7], "Your money is on its way."),
            f"The refunds are {refunds}, and the turn is {found[0]['status']} with {found[0]['text']!r}.",
        )


asyncio.run(main())
