"""One read of a node's disk fails with EIO, once, while a client reads a channel since a time.

The answer must begin with the first message that was sent at or after that time, or the call must fail. A fault may cost
time, but never a right answer (docs/guarantees.md). With CONTROL=1 no read fails.
"""

import asyncio
import os

from cluster import Cluster
from machine import Machine
from verdict import judge, require, say

import runnel

ROUNDS = 5


async def main():
    machines = {node: Machine() for node in (1, 2, 3)}
    cluster = Cluster(3, shards=1, env=lambda node: machines[node].env)
    wrong = 0
    async with runnel.Client(cluster.servers) as client:
        for round in range(ROUNDS):
            channel = f"conversation-{round}"
            for body in "old 1", "old 2", "new":
                await client.send(channel, body)
                await asyncio.sleep(0.3)
            since = (await client.read(channel)).messages[2].time
            bodies = lambda page: [message.text for message in page.messages]
            require(
                bodies(await client.read(channel, since)) == ["new"], "The read was wrong before any fault."
            )
            disk = machines[(await client.inspect(channel)).location.leader]
            disk.set("reads_to_fail", 0 if os.environ.get("CONTROL") else 1)
            try:
                page = await client.read(channel, since)
                say(f"Since {since:%X.%f}:", [f"{it.text} at {it.time:%X.%f}" for it in page.messages])
                wrong += bodies(page) != ["new"]
            except runnel.Refused as error:
                say(f"Refused: {error}")
            require(disk.get("reads_to_fail") == 0, "The read did not reach the disk.")
    judge(not wrong, f"{wrong} of {ROUNDS} reads since a time gave a message from before that time.")


asyncio.run(main())
