"""A model refuses a tool's image, and the handler says sorry, so the turn completes. The user then asks something else.

With a6452b6b the later turns were answered. It needs openai-agents. CONTROL=1 has the tool return text.
With KIND=stop the handler catches nothing, and the agent has `tool_use_behavior="stop_on_first_tool"`.
"""

import asyncio
import os
import pathlib
import sys
from collections.abc import AsyncIterator

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Part, Turn, Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
sys.path += map(str, [TESTS, *TESTS.glob(".venv/lib/*/site-packages")])
try:
    import agents
    from model_server import StandIn, call, serving
    from openai import AsyncOpenAI

    from runnel.adapters import openai_agents
except ImportError as error:
    require(False, f"This needs the packages of the adapters' tests. {error}")

cluster, model, CONTROL = Cluster(1, shards=1), StandIn(), bool(os.environ.get("CONTROL"))
STOPS = os.environ.get("KIND") == "stop"
agents.set_tracing_disabled(True)


async def has_ended(turns: Turns) -> bool:
    return all(turn["ended_at"] for turn in await turns.read("c"))


@agents.function_tool
async def screenshot() -> str | agents.ToolOutputImage:
    return "A blue screen." if CONTROL else agents.ToolOutputImage(image_url="data:image/png;base64,AAAA")


async def main() -> None:
    async with serving(model.app) as url, runnel.Client(cluster.servers) as client:
        # The SDK itself refuses the image for this model, as a provider does with a 400.
        strict = agents.OpenAIChatCompletionsModel(
            "stand-in", AsyncOpenAI(base_url=url, api_key="none"), strict_feature_validation=True
        )
        model.script = [[call("1", "screenshot")], *[["Fine."]] * 4]
        turns, agent = await Turns.open(client), agents.Agent("helper", model=strict, tools=[screenshot])
        if STOPS:
            agent.tool_use_behavior = "stop_on_first_tool"

        async def answer(turn: Turn) -> AsyncIterator[str | Part]:
            try:
                async for chunk in openai_agents.run(agent, turn, name="a"):
                    yield chunk
            except agents.AgentsException:
                if STOPS:
                    raise
                yield "Sorry, something went wrong."

        server = asyncio.create_task(turns.serve(answer))
        for content in ("Look at my screen.", "Never mind. What is 2 + 2?", "Hello?"):
            await turns.send("c", content)
        require(await until(lambda: has_ended(turns), 20) and not server.done(), "The turns did not end.")
        ends = [(turn["status"], turn["text"]) for turn in await turns.read("c")]
        judge(ends[1:] == [("completed", "Fine.")] * 2, f"The turns are {ends}.")


asyncio.run(main())
