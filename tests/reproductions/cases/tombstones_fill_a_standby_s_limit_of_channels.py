"""Both clusters have `--max-channels 60` on the topic of turns, and users begin and delete conversations, 20 at a time.

The promise (T53): the standby gets each finished turn and deletion. The first cluster never has more than 21 channels.
CONTROL=1 gives the standby no limit.
"""

import asyncio
import json
import os
import subprocess

from cluster import BIN, Cluster
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns


def standby_address(_):
    return "127.0.0.21:22000"


async def answer(turn):
    yield "Hello"


async def main():
    first = Cluster(1, shards=1)
    standby = Cluster(1, shards=1, listen=standby_address, advertise=standby_address)
    turns, there = [await Turns.open(await runnel.Client(it.servers)) for it in (first, standby)]
    for cluster in [first] if os.environ.get("CONTROL") else [first, standby]:
        cluster.cli("topic", "set", "turns", "--max-channels", "60", check=True)
    await turns.subscribe("standby")
    serving = asyncio.create_task(turns.serve(answer))
    importing = [BIN, "turns", "import", "--servers", standby.servers]
    with open(f"{first.root}/follower", "w") as log:
        command = [BIN, "turns", "export", "--servers", first.servers, "--follow", "standby", "--"]
        subprocess.Popen(command + importing, stdout=log, stderr=log)

    async def names_in(cluster):
        return {json.loads(line)["conversation"] async for line in cluster.export()}

    async def is_equal():
        return await names_in(turns) == await names_in(there)

    async def must_follow(deleted):
        if not await until(is_equal, 15):
            here, copied = await names_in(turns), await names_in(there)
            why = [line for line in open(f"{first.root}/follower") if "line " in line][-1:]
            summary = f"the standby lacks {len(here - copied)} conversations and keeps {len(copied - here)} deleted ones"
            judge(False, f"After {deleted} deletions {summary}: {why}")

    for deleted in range(0, 100, 20):
        names = [f"ada/{deleted + number}" for number in range(20)]
        for name in names:
            await turns.send(name, "Hi")
            require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
        await must_follow(deleted)
        await asyncio.gather(*map(turns.delete, names))
        await must_follow(deleted + 20)
    serving.cancel()
    judge(True, "The standby has followed 100 conversations and their deletions.")


asyncio.run(main())
