"""The feed's consumer is down, and the feed has reached `--max-topic-unread-bytes`. A user deletes one conversation, and trims another.

The promise (T45): while the feed refuses events, "trims and deletions are refused, and change nothing". SERVES=1 runs a server
of turns meanwhile. CONTROL=1 sets no limit, and then both must succeed.
"""

import asyncio
import os

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def answer(turn):
    yield "Hello"


async def outcome_of(call):
    [outcome] = await asyncio.gather(call, return_exceptions=True)
    return outcome


async def main():
    cluster = Cluster(1, shards=2)
    client = await runnel.Client(cluster.servers)
    turns = await Turns.open(client)
    await turns.subscribe("billing")
    await turns.import_([{"conversation": name, "id": "1", "content": "Hi"} for name in ("ada/1", "ada/2")])
    serving = asyncio.create_task(turns.serve(answer) if os.environ.get("SERVES") else asyncio.sleep(0))
    if not os.environ.get("CONTROL"):
        cluster.cli("topic", "set", "turns.feed", "--max-topic-unread-bytes", "10KiB", check=True)

        async def is_full():
            event = '{"key": "earlier"}'.ljust(1000)
            return isinstance(await outcome_of(client.send("0", event, topic="turns.feed")), runnel.Refused)

        require(await until(is_full, 30), "The feed did not fill.")
        await asyncio.sleep(2)
    outcomes = [await outcome_of(turns.delete("ada/1")), await outcome_of(turns.trim("ada/2", 0))]
    await asyncio.sleep(2)
    left = [len(await turns.read(name)) for name in ("ada/1", "ada/2")]
    sent = await outcome_of(turns.send("ada/1", "Are you there?"))
    serving.cancel()
    is_refused = all(isinstance(it, runnel.Refused) for it in outcomes)
    is_whole = (left == [1, 1] and is_refused) or (left == [0, 0] and outcomes == [None, 1])
    judge(
        is_whole and isinstance(sent, str),
        f"The deletion and the trim gave {outcomes}, and left {left} turns. The next message gave {sent!r}.",
    )


asyncio.run(main())
