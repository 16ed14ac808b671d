"""All clocks were ten minutes fast, and have been set right. An operator suspends a channel for five minutes, and replaces the topic's only group.

B6, C19, C23: the suspension holds for the new group, even if the last one was removed between. CONTROL=1 has right clocks throughout.
"""

import asyncio
import os
from datetime import UTC, datetime, timedelta

from cluster import Cluster
from machine import Machine
from verdict import judge

import runnel


async def main() -> None:
    machine = Machine()
    correct = machine.add("clock_ms", 0 if os.environ.get("CONTROL") else 600_000)
    cluster = Cluster(3, shards=1, env=lambda node: machine.env)
    cluster.cli("topic", "create", "jobs", check=True)
    client = await runnel.Client(cluster.servers)
    await client.send("job", "not yet", topic="jobs")
    correct()
    await asyncio.sleep(5)
    await client.suspend("job", datetime.now(UTC) + timedelta(minutes=5), topic="jobs")
    cluster.cli("topic", "set", "jobs", "--remove-group", "default", "--yes", check=True)
    cluster.cli("topic", "set", "jobs", "--add-group", "new", check=True)
    hold = await client.attach("job", topic="jobs", group="new")
    try:
        await asyncio.wait_for(hold.next(), 5)
    except TimeoutError:
        judge(True, "The channel is still suspended.")
    judge(False, "The message came five minutes before the resume time.")


asyncio.run(main())
