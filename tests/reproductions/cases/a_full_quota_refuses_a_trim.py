"""A server with `keep` fills its quota of stored bytes. Long after all turns are older than `keep`, it trims them by hand.

docs/build/turns-history.md: a trim needs only "`admin` on `TOPIC`", and CHANGELOG.md says that trimmed messages no longer count towards quotas.
docs/operate/quotas.md: "Only new data is refused", and a subject at its quota "can still ... delete". So the trim must free the room.
"""

# CONTROL=1 stops sending below the quota.
import asyncio
import contextlib
import os

from cluster import BIN, Cluster, sh
from verdict import judge, require, say

import runnel
from runnel.turns import Busy, Turns


async def answer(turn):
    yield "ok"


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    os.environ.update(cluster.access)
    flags = "--admin --topic turns --topic turns.output"
    token = sh(f"cd {cluster.root} && '{BIN}' token create agents {flags}").strip()
    async with runnel.Client(cluster.servers, token=token) as client:
        turns = await Turns.open(client)
        cluster.cli("topic", "set", "turns", "--quota-stored-bytes", "32KiB", check=True)
        _server = asyncio.create_task(turns.serve(answer, keep=30))
        try:
            for _ in range(5 if os.environ.get("CONTROL") else 300):
                await turns.send("c", "x" * 200)
                await asyncio.sleep(0.1)
            require(os.environ.get("CONTROL"), "The quota refused nothing.")
        except runnel.Refused as error:
            say("A send is refused, as it should be:", error)
        await asyncio.sleep(35)
        say([turn["status"] for turn in await turns.read("c")][-4:])
        try:
            before = len(await turns.read("c"))
            # The quota may hold up a turn that is queued behind an old one, which then stays.
            with contextlib.suppress(Busy):
                await turns.trim("c", 30)
            count = before - len(await turns.read("c"))
            await turns.send("c", "hello")
        except runnel.Refused as error:
            judge(
                False,
                f"The trim that would free the room, or the next send, got {error.code.name}. {len(await turns.read('c'))} turns are left.",
            )
        judge(count > 0, f"The trim took {count} turns, and a send was accepted.")


asyncio.run(main())
