"""All nodes' clocks were ten minutes fast, and have been set right. A turn then waits, and another is postponed, until a time five minutes away.

All clocks are right from then on, so both must last, as a suspension until that time does. CONTROL=1 has clocks that were always right.
"""

import asyncio
import os
from collections.abc import AsyncIterator
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge, require, say

import runnel
from runnel.turns import Postpone, Turn, Turns


async def main() -> None:
    machine = Machine()
    machine.set("clock_ms", 0 if os.environ.get("CONTROL") else 600_000)
    cluster = Cluster(3, shards=3, env=lambda node: machine.env)
    client = await runnel.Client(cluster.servers)
    turns = await Turns.open(client)
    await client.send("plain", "not yet")
    machine.set("clock_ms", 0)
    await asyncio.sleep(float(os.environ.get("SETTLE", 5)))
    end, calls = datetime.now(UTC) + timedelta(minutes=5), []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        if turn.content == "postpone":
            calls.append(turn.attempt)
            raise Postpone(end)
        yield f"The reply was {await turn.wait('approval', timeout=end)}."

    serving = asyncio.create_task(turns.serve(answer))
    await client.suspend("plain", end)
    for content in ("wait", "postpone"):
        await turns.send(content, content)
    await asyncio.sleep(5)
    paused = (await client.inspect("plain")).groups["default"].paused
    require(paused and paused.suspended_until_ms, "A plain suspension has ended too.")
    [turn] = await turns.read("wait")
    say(turn)
    serving.cancel()
    judge(
        turn["status"] == "waiting" and len(calls) == 1,
        f"After 5 s of 300, the waiting turn is {turn['status']} with {turn['text']!r}, "
        f"and the postponed one has been run {len(calls)} times.",
    )


asyncio.run(main())
