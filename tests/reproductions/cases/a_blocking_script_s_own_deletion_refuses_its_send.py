"""A script blocks its event loop between its calls, as `input()` does. It deletes a conversation, and later sends to it with an id.

The promise: a message to a deleted conversation begins a new one. This one is made seconds after
the same client's deletion has been answered. With CONTROL=1 the script waits without blocking.
"""

import asyncio
import os
import time

from cluster import Cluster
from verdict import judge

import runnel
from runnel.turns import Turns


async def wait_for_the_user() -> None:
    if os.environ.get("CONTROL"):
        await asyncio.sleep(5)
    else:
        time.sleep(5)


async def main() -> None:
    turns = await Turns.open(await runnel.Client(Cluster(3, shards=3).servers))
    await turns.send("chat", "Hello", id="1")
    await wait_for_the_user()
    await turns.delete("chat")
    await wait_for_the_user()
    began = time.time()
    try:
        await turns.send("chat", "Let's begin again", id="2")
    except runnel.Error as error:
        judge(False, f"The send has failed after {time.time() - began:.1f} s: {error}")
    judge(True, "The send has begun a new conversation.")


asyncio.run(main())
