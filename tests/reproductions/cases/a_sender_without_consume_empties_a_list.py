"""A server with only the routes has a token with `send` and `read`. A user goes on with one conversation for longer than the topic's `idle`.

docs/build/turns-history.md: a message that is "sent with a token that lacks `consume` on the folder, is listed once its turn starts". A list
expires only "after `idle` without a message or an answer". So this conversation must stay listed.
"""

# CONTROL=1 takes `read` out of that token.
import asyncio
import os

from cluster import BIN, Cluster, sh
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

IDLE, MESSAGES = 6, 20


async def answer(turn):
    yield "ok"


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    os.environ |= cluster.access
    rights = "--send" if os.environ.get("CONTROL") else "--send --read"
    token = sh(
        f"cd {cluster.root} && '{BIN}' token create web {rights} --topic turns --topic turns.output"
    ).strip()
    async with runnel.Client(cluster.servers) as worker, runnel.Client(cluster.servers, token=token) as web:
        turns = await Turns.open(worker, idle=IDLE)
        _serving, sender = asyncio.create_task(turns.serve(answer)), await Turns.open(web)
        for count in range(1, MESSAGES + 1):
            await sender.send("ada/42", "hello")
            require(await comes_to(turns, "ada/42", count * ["completed"], 5), "A turn did not end.")
            await asyncio.sleep(1)
        listed = [each["name"] for each in await turns.list("ada/")]
        judge(
            listed == ["ada/42"],
            f"After an answered message in each of {MESSAGES} seconds, with an `idle` of {IDLE} s, the list is {listed}.",
        )


asyncio.run(main())
