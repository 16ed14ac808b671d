"""A Python program streams tokens, each from a short task, as `asyncio.wait_for(step())` or a callback that is gathered makes them. It keeps every future.
Another task's append is refused, which takes the next token with it, and that task looks at its own refusal.

docs/reference/semantics.md: "what is stored has no hole". CONTROL=1 awaits each step in the streaming task itself.
"""

import asyncio
import os

from cluster import Cluster
from verdict import judge, require

import runnel

CONTROL = bool(os.environ.get("CONTROL"))


async def answer(client, channel):
    sends, is_halfway = [], asyncio.Event()

    async def step(number):
        await asyncio.sleep(0.05)  # the model's next token
        if number == 2:
            is_halfway.set()
            await asyncio.sleep(0)
        sends.append(client.send(channel, str(number)))

    async def note():
        await is_halfway.wait()
        try:
            await client.append(channel, ["note"], expected_last=sends[0].result())
        except runnel.ConditionFailed:
            return True

    noting = asyncio.create_task(note())
    for number in range(6):
        await (step(number) if CONTROL else asyncio.gather(step(number)))
    await asyncio.gather(*sends, return_exceptions=True)
    require(await noting, "The append was not refused.")
    return "".join([it.text async for it in client.replay(channel)])


async def main():
    client = await runnel.Client(Cluster(3, shards=3).servers)
    stored = [await answer(client, f"answer-{it}") for it in range(10)]
    judge(all("012345".startswith(it) for it in stored), f"Of the tokens 012345, the channels have {stored}.")


asyncio.run(main())
