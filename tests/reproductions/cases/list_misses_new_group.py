"""After a group has been added, `channel list --unread` leaves out channels in which that group has unread messages."""
import asyncio, os, time
import runnel
from operator_steps import founded_by_init
from verdict import judge, require, say

CHANNELS = int(os.environ.get("CHANNELS", 20_000))
cluster = founded_by_init(3)


async def fill():
    async with runnel.Client(cluster.servers) as client:
        for first in range(0, CHANNELS, 1000):
            await asyncio.gather(*[client.send(f"chat{n}", "hello") for n in range(first, first + 1000)])


def listed(group):
    return len(cluster.cli("channel", "list", "--unread", group, "--json", check=True).stdout.splitlines())


asyncio.run(fill())
time.sleep(float(os.environ.get("WAIT", 10)))
require(listed("default") == CHANNELS, "The old group's channels were not all listed.")
cluster.cli("topic", "set", "default", "--add-group", "audit", check=True)
counts = []
for _ in range(3):
    counts.append(listed("audit"))
    say(f"{counts[-1]} are listed.")
    time.sleep(1)
judge(set(counts) == {CHANNELS}, f"The new group had {CHANNELS} unread channels, and three listings in a row showed {counts}.")
