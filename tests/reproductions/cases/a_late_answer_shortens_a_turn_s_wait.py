"""The nodes' answers to a server of turns are held up for 2 s, while it reads another conversation. Afterwards a handler begins a wait of 4 s.

The link is quick again by then, so a reply that comes 2.7 s later must count. CONTROL=1 holds nothing up.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator

from callers import client_at
from cluster import Cluster
from links import Links, host, one_way
from verdict import judge, say

import runnel
from runnel.turns import NotWaiting, Turn, Turns

SERVER, TIMEOUT = 30, 4


async def main() -> None:
    links = Links()
    cluster = Cluster(3, shards=3)
    server = await Turns.open(client_at(SERVER, cluster.servers))
    user = await Turns.open(await runnel.Client(cluster.servers))
    has_begun, may_ask = asyncio.Event(), asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        has_begun.set()
        await may_ask.wait()
        yield f"The reply was {await turn.wait('approval', timeout=TIMEOUT)}."

    serving = asyncio.create_task(server.serve(answer))
    await user.send("42", "refund", id="a")
    await has_begun.wait()
    await asyncio.sleep(1.1)
    mend = links.harm(one_way(map(host, cluster.ids), [SERVER]), 0 if os.environ.get("CONTROL") else 2000)
    await server.read("a new chat")
    mend()
    await asyncio.sleep(3)

    asked_at = time.time()
    may_ask.set()
    await asyncio.sleep(0.5)
    [turn] = await user.read("42")
    say(f"Attempt {turn['attempt']} waits for {turn['until'] / 1000 - asked_at:.2f} s of {TIMEOUT}.")
    await asyncio.sleep(asked_at + 2.7 - time.time())
    try:
        await user.reply("42", "a", True, name="approval")
    except NotWaiting as error:
        say(error)
    replied_after = time.time() - asked_at
    await asyncio.sleep(1)
    [turn] = await user.read("42")
    serving.cancel()
    judge(
        "True" in turn["text"], f"The user approved after {replied_after:.1f} s of {TIMEOUT}. {turn['text']}"
    )


asyncio.run(main())
