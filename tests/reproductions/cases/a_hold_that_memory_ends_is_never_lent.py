"""A node grants an attach, and ends its hold at once with LIMIT_REACHED. A waiting pool must then get the channel's unread messages.

Each channel with unread messages and no holder is lent, and none is forgotten. The node has 2 GiB, and an agent holds about two
thirds of the channels that fit there. It then attaches to a channel with 100 producers, whose record has over 3 KiB.
With CONTROL=1 the agent holds no other channels, and detaches by itself. MEMORY_MIB changes the size, and 256 is much quicker.
"""

import asyncio
import os

from cluster import Cluster, sh
from verdict import judge, require, say

import runnel

MEMORY_MIB, IS_CONTROL = int(os.environ.get("MEMORY_MIB", 2048)), bool(os.environ.get("CONTROL"))

# The node finds this limit in the case's own view of the control groups, and chooses its defaults by it.
sh(f"mount -t tmpfs none /sys/fs/cgroup && echo {MEMORY_MIB << 20} > /sys/fs/cgroup/memory.max")
cluster = Cluster(1, shards=1)


async def main() -> None:
    agent, user, worker = (runnel.Client(cluster.servers, timeout=60) for _ in range(3))
    for number in range(100):
        await user.append("chat/1", "hello", producer=runnel.Producer(f"{number:0100}", 0, 0))
    others = []
    while not IS_CONTROL and len(others) < 300 * MEMORY_MIB:
        others += await asyncio.gather(*[agent.attach(f"{len(others) + n:0250}") for n in range(2_000)])
    pool = worker.join(prefix="chat/")
    first = await asyncio.wait_for(anext(pool), 20)
    hold = await agent.attach("chat/1")
    await asyncio.sleep(1)
    [ending] = await asyncio.gather(hold.detach() if IS_CONTROL else hold.next(), return_exceptions=True)
    require(IS_CONTROL or isinstance(ending, runnel.HoldLost), "The hold has not ended.")
    say(f"Beside {len(others)} other holds, the hold has ended with {ending!r}")
    say("The displaced loan:", await asyncio.gather(first.detach(), return_exceptions=True))
    loan = asyncio.ensure_future(anext(pool))
    await asyncio.wait([loan], timeout=20)
    if not loan.done():
        say("Nothing has been lent for 20 s. The agent now leaves.")
        agent.abort()
        await asyncio.wait([loan], timeout=20)
    group = (await user.inspect("chat/1")).groups["default"]
    judge(
        loan.done(),
        f"The channel has {group.unread} unread messages and the holder {group.holder!r}. It was lent: {loan.done()}.",
    )


asyncio.run(main())
