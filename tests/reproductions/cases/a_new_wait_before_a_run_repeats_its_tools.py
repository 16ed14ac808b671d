"""A handler has one run of an agent, which has called a tool and waits for an approval. A deploy puts a question before the run.

T33: after an approval or a deploy, "only a call that was cut short is made again". So the finished tool must not run again.
"""

# CONTROL=1 puts a step there instead. Run `clients/python/test-adapters` first, or name a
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
    from agents import Agent, OpenAIChatCompletionsModel, function_tool
    from fastapi import Request
    from model_server import StandIn, call, serving
    from openai import AsyncOpenAI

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

    async def _respond(self, api: str, request: Request):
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
        is_deployed = False

        async def answer(turn):
            if is_deployed:
                await (
                    turn.step("consent", lambda: True) if os.environ.get("CONTROL") else turn.wait("consent")
                )
            async for chunk in openai_agents.run(agent, turn, name="a"):
                yield chunk

        turns = await Turns.open(client)
        _server = asyncio.create_task(turns.serve(answer))
        await turns.send("c", "Refund order 7", id="a")
        require(await comes_to(turns, "c", ["waiting"], 60), "The turn did not wait.")
        is_deployed = True
        await turns.reply("c", "a", True, name=(await turns.read("c"))[0]["wait"]["name"])

        async def rests():
            return [turn for turn in await turns.read("c") if turn["ended_at"] or turn["wait"]]

        require(found := await until(rests, 60), "The turn did not go on.")
        if (found[0]["wait"] or {}).get("name") == "consent":
            await turns.reply("c", "a", True, name="consent")
            require(found := await until(rests, 60), "The turn did not go on.")
        judge(
            effects == ["voucher", "refund"],
            f"After the approval the turn is {found[0]['status']}, and these have run: {effects}",
        )


asyncio.run(main())
