"""While no server runs, one user repeats a stop in a conversation that is at its limit. That fills the topic, and another user's message is refused.

C40, C41 and C42: only a loan's own client may append past the limits on what is unread. CONTROL=1 sends messages in place of the stops.
"""

import asyncio
import os

from cluster import Cluster
from verdict import judge

import runnel
from runnel.turns import Turns


async def main():
    cluster = Cluster(1, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        limits = ["--max-unread-messages", 10, "--max-topic-unread-bytes", "32KiB"]
        cluster.cli("topic", "set", "turns", *limits, check=True)
        await turns.send("ada/c", "hello")
        count = 0
        try:
            while count < 400:
                text = f"{count:0100}"
                await (
                    turns.send("ada/c", text) if os.environ.get("CONTROL") else turns.stop("ada/c", key=text)
                )
                count += 1
        except runnel.Refused as error:
            print(error)
        await asyncio.sleep(6)
        [sent] = await asyncio.gather(turns.send("bob/c", "hello"), return_exceptions=True)
        judge(
            count < 400, f"At a limit of 10, {count} more were accepted. Another user's message got: {sent}"
        )


asyncio.run(main())
