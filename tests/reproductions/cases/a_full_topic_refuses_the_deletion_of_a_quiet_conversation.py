"""The servers are down, and the topic of turns has reached `--max-topic-unread-bytes`. A user deletes a finished conversation beside a feed.

The promise (T25, T26): a deletion needs only `admin`, and what is full still takes it. The feed takes events. CONTROL=1 has no feed.
"""

import asyncio
import os

from cluster import Cluster
from turn_servers import until
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def main():
    cluster = Cluster(1, shards=2)
    turns = await Turns.open(await runnel.Client(cluster.servers))
    if not os.environ.get("CONTROL"):
        await turns.subscribe("billing")
    cluster.cli("topic", "set", "turns", "--max-topic-unread-bytes", "1MiB", check=True)
    await turns.import_([{"conversation": "ada/1", "id": "1", "content": "A secret", "text": "I see"}])

    async def is_full():
        sent = turns.send(f"bob/{os.urandom(8).hex()}", "x" * 50_000)
        [outcome] = await asyncio.gather(sent, return_exceptions=True)
        return isinstance(outcome, runnel.Refused)

    require(await until(is_full, 30), "The topic did not fill.")
    await asyncio.sleep(2)
    [outcome] = await asyncio.gather(turns.delete("ada/1"), return_exceptions=True)
    left = await turns.read("ada/1")
    judge(not left, f"The conversation has {len(left)} turns left. The deletion gave {outcome!r}.")


asyncio.run(main())
