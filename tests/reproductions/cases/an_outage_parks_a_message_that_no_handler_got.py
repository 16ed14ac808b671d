"""The README's pool handler is committing its first message when the nodes' answers are cut off for 14 s. The topic allows one attempt.

No handler has been given the second message, so it must not be parked. CONTROL=1 cuts them for less than the client's timeout.
"""

import asyncio
import logging
import os

from callers import client_at
from cluster import Cluster
from links import Links, host, one_way
from verdict import judge

import runnel

PAUSE = 6 if os.environ.get("CONTROL") else 14


async def main() -> None:
    logging.disable(logging.CRITICAL)
    links = Links()
    cluster, handled = Cluster(3, shards=3), list[str]()
    client = client_at(30, cluster.servers)
    await client.admin.create_topic("jobs", max_attempts=1)
    await client.append("ada", ["first", "second"], topic="jobs")

    async def handle(loan: runnel.Loan) -> None:
        async for message in loan:
            handled.append(message.text)
            if len(handled) == 1:
                mend = links.cut(one_way(map(host, cluster.ids), [30]))
                asyncio.get_running_loop().call_later(PAUSE, mend)
            await loan.commit(message)

    running = asyncio.create_task(client.join(topic="jobs").run(handle))
    await asyncio.sleep(PAUSE + 10)
    group = (await client.inspect("ada", topic="jobs")).groups["default"]
    running.cancel()
    judge(not (group.paused.parked and group.committed.seq == 1), f"The handler got {handled}. {group}")


asyncio.run(main())
