"""A handler streams a model's answer inside a step, and adds the tokens to the usage there. Its server dies once the step is stored.

docs/build/turns-agents.md: `usage` "sums all attempts. Call it inside the step that has used the tokens." The step never runs again,
so the turn must have that usage in the end.
"""

# CONTROL=1 lets the server live for a second after the step.
import asyncio
import os
import signal
import subprocess
import sys

import runnel
from runnel.turns import Turns

ROUNDS = 3


async def answer(turn):
    words = asyncio.Queue()

    async def model():
        for number in range(20):
            await asyncio.sleep(0.02)
            words.put_nowait(f"{number} ")
        turn.add_usage(output_tokens=20)
        return "call the tool"

    step = asyncio.create_task(turn.step("model", model))
    step.add_done_callback(lambda _: words.put_nowait(None))
    while word := await words.get():
        yield word
    await step
    if turn.attempt == 1:
        await asyncio.sleep(1 if os.environ.get("CONTROL") else 0)
        os.kill(os.getpid(), signal.SIGKILL)
    yield "done"


async def serve(servers):
    async with runnel.Client(servers) as client:
        await (await Turns.open(client)).serve(answer)


async def main():
    from cluster import Cluster
    from turn_servers import comes_to, until
    from verdict import judge, require

    cluster, usages = Cluster(3, shards=1), []
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        server = subprocess.Popen([sys.executable, __file__, cluster.servers])
        for name in map(str, range(ROUNDS)):
            await turns.send(name, "hello")
            require(await until(lambda: server.poll() is not None, 20), "The server did not die.")  # noqa: B023
            server = subprocess.Popen([sys.executable, __file__, cluster.servers])
            require(await comes_to(turns, name, ["completed"], 20), "The turn was not taken over.")
            usages.append((await turns.read(name))[0]["usage"])
        judge(
            usages == ROUNDS * [{"output_tokens": 20}],
            f"Each turn used 20 tokens, and their usages are {usages}.",
        )


asyncio.run(serve(sys.argv[1]) if sys.argv[1:] else main())
