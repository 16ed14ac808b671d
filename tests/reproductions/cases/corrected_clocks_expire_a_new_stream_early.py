"""All clocks were ten minutes fast, and have been set right. A stream is then made that is to expire in five minutes.

C30, C79, B2: every clock is right at the time of the call, so the stream must last until its `expires_at`.
CONTROL=1 has right clocks throughout.
"""

import asyncio
import os
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge, say

import runnel


async def main() -> None:
    machine = Machine()
    correct = machine.add("clock_ms", 0 if os.environ.get("CONTROL") else 600_000)
    cluster = Cluster(3, shards=1, env=lambda node: machine.env)
    client = await runnel.Client(cluster.servers)
    await client.send("earlier", "hello")
    correct()
    await asyncio.sleep(5)
    expires = datetime.now(UTC) + timedelta(minutes=5)
    try:
        say(await client.append("answer", ["one", "two"], topic="streams", expires=expires))
    except runnel.Refused as error:
        judge(True, f"The append was refused: {error}")
    await asyncio.sleep(1)
    try:
        page = await client.read("answer", topic="streams")
    except runnel.Refused as error:
        judge(
            False,
            f"A second after the acknowledgment, and five minutes before its expiry, a read got {error.code.name}.",
        )
    judge(len(page.messages) == 2, f"The stream has {len(page.messages)} of 2 messages.")


asyncio.run(main())
