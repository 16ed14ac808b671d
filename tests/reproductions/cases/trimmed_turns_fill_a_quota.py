"""A user's conversation has moved to the bucket, so it takes none of the user's quota of stored bytes. Then its turns are trimmed.

docs/operate/quotas.md: that quota counts "messages that are unread or within `history`, but for cold history". The user has next to nothing,
on the nodes or in the bucket, so a send must be accepted.
"""

# CONTROL=1 trims nothing.
import asyncio
import os
import time

from cluster import BIN, Cluster, sh
from s3 import Bucket
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

CONTROL, QUOTA, TURNS, BYTES = os.environ.get("CONTROL") == "1", 400_000, 12, 50_000
bucket = Bucket()


async def answer(turn):
    yield "Noted."


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    token = sh(
        f"cd {cluster.root} && '{BIN}' token create ada --send --consume --topic '*' --quota-stored-bytes {QUOTA}"
    ).strip()
    os.environ.update(cluster.access)
    await run("cluster", "set", "--cold-after", "100ms")
    await run("cluster", "set", "--bucket", "s3://bucket/history")
    async with (
        runnel.Client(cluster.servers) as operator,
        runnel.Client(cluster.servers, token=token) as user,
    ):
        turns = await Turns.open(operator)
        _serving, ada = asyncio.create_task(turns.serve(answer)), await Turns.open(user)

        async def is_accepted(content, seconds):
            end = time.time() + seconds
            while True:
                try:
                    await asyncio.wait_for(ada.send("chat", content), seconds)
                    return True
                except (runnel.Error, TimeoutError) as error:
                    if time.time() > end:
                        return say(repr(error))
                    await asyncio.sleep(1)

        for number in range(1, TURNS + 1):
            require(
                await is_accepted("x" * BYTES, 70), "A send was refused although the earlier ones had moved."
            )
            if number % 4 == 0:
                # An erase brings a checkpoint, to pack from.
                for _ in range(2):
                    await asyncio.sleep(1)
                    await run("cluster", "erase")
        say(f"The user has sent {TURNS * BYTES} bytes under a quota of {QUOTA}.")
        if not CONTROL:
            require(await turns.trim("chat", 0) == TURNS, "The turns were not trimmed.")
        # This makes the nodes count at once, where they might otherwise wait for a minute.
        await run("topic", "set", "turns", "--quota-stored-bytes", "1GB")
        await asyncio.sleep(int(os.environ.get("WAIT", 5)))
        kept, accepted = len(await turns.read("chat")), await is_accepted("hello", 20)
        judge(
            accepted,
            f"The user had {kept} turns, and a send of 5 bytes was {'accepted' if accepted else 'refused for 20 s'}.",
        )


asyncio.run(main())
