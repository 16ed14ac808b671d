"""A user stops a turn while its server's quota holds up the record of a step. A second tool runs beside that step.

docs/build/turns.md: "A stop is pushed to the server that runs the turn, so a handler that is silent is cancelled too."
So the handler must be cancelled, and the second tool must not go on to act 12 s after the stop was confirmed.
"""

# CONTROL=1 gives the server a quota that it does not reach.
import asyncio
import os
import time

from cluster import BIN, Cluster, sh
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

RATE = "64MiB" if os.environ.get("CONTROL") else "16KiB"
seen = {}


async def answer(turn):
    async def send_mail():
        seen.setdefault("began", time.time())
        await asyncio.sleep(14)
        seen["mailed"] = time.time()

    async def look_up():
        # This is paid off in 25 s.
        await turn.step("fetch", lambda: "x" * 400_000)
        await turn.step("look-up", lambda: "found")
        seen["recorded"] = time.time()

    try:
        await asyncio.gather(turn.step("mail", send_mail), look_up())
        yield "done"
    finally:
        seen.setdefault("ended", time.time())


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    grants = f"--send --consume --topic '*' --quota-bytes-per-second {RATE}"
    token = sh(f"cd {cluster.root} && '{BIN}' token create agents {grants}").strip()
    os.environ.update(cluster.access)
    async with runnel.Client(cluster.servers) as user, runnel.Client(cluster.servers, token=token) as server:
        turns = await Turns.open(user)
        _serving = asyncio.create_task((await Turns.open(server)).serve(answer))
        await turns.send("c", "mail the report")
        await asyncio.sleep(2)
        require("began" in seen, "The tool did not begin.")
        require("recorded" not in seen or os.environ.get("CONTROL"), "The quota held up no record.")
        say("The stop gave", await turns.stop("c"))
        stopped = time.time()
        while "ended" not in seen and time.time() < stopped + 40:
            await asyncio.sleep(0.1)
        after = {what: round(at - stopped, 1) for what, at in seen.items()}
        judge(
            "mailed" not in seen and after.get("ended", 99) < 5, f"Seconds after the confirmed stop: {after}."
        )


asyncio.run(main())
