"""A salvage goes on from a node that never heard of a split, while a client that knows of the split stays open.

docs/operate/disasters.md: after a salvage, a client of the libraries goes on. With CONTROL=1 the survivor goes down after the split.
"""

import asyncio
import os
import time

from operator_steps import founded_by_init, salvage
from verdict import judge, require, say

import runnel

CONTROL, NAMES = os.environ.get("CONTROL") == "1", [f"c{number}" for number in range(40)]
cluster = founded_by_init(3, shards=2)


def run(*words):
    return asyncio.to_thread(cluster.cli, *words, check=True)


async def main():
    problems = []
    async with runnel.Client(cluster.servers) as client:

        async def send_all(text):
            results = await asyncio.gather(
                *(client.send(name, text) for name in NAMES), return_exceptions=True
            )
            errors = [it for it in results if isinstance(it, Exception)]
            try:
                listed = len([it async for it in client.channels()])
            except runnel.Refused as error:
                listed = error
            say(text, len(errors), "sends failed", {str(it) for it in errors}, "listed:", listed)
            if errors or listed != len(NAMES):
                problems.append(
                    f"{text}, {len(errors)} sends failed { {it.code.name for it in errors} }, and a list gave {listed}."
                )

        await send_all("At first")
        if CONTROL:
            await run("cluster", "split", 1)
        await asyncio.sleep(1)
        cluster.kill(3)
        if not CONTROL:
            await run("cluster", "split", 1)
        await send_all("After the split")
        holds = [await client.attach(name) for name in NAMES]

        async def drain(hold):
            async for _ in hold:
                pass

        readers = [asyncio.create_task(drain(hold)) for hold in holds]
        cluster.kill(1, 2)
        cluster.start(3)
        flying = asyncio.gather(
            *(client.send(name, "x", timeout=25) for name in NAMES), return_exceptions=True
        )
        await asyncio.sleep(4)
        require((await asyncio.to_thread(salvage, cluster, 1, 2)).returncode == 0, "The salvage failed.")
        began = time.time()
        say("In flight:", {str(it) for it in await flying if isinstance(it, Exception)}, time.time() - began)
        await send_all("After the salvage")
        say(
            "Holds that have not ended:",
            sum(not it.done() for it in readers),
            {str(it.exception()) for it in readers if it.done()},
        )
        await run("cluster", "split", 2)
        await send_all("After another split")
        say("Holds that have not ended:", sum(not it.done() for it in readers))
        judge(not problems, " ".join(problems) or "The client went on.")


asyncio.run(main())
