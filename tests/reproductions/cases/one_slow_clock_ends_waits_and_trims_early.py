"""One node of three is down, and the others reboot, one with a clock that is 8 s behind. Turns end or begin to wait, and then the node returns.

Two clocks are right throughout, so no wait may end early, and no turn be trimmed early. CONTROL=1 has no drift.
"""

import asyncio
import os
import signal
import time
import uuid
from collections.abc import AsyncIterator
from pathlib import Path

from cluster import Cluster, sh
from machine import Machine
from verdict import judge

import runnel
from runnel.turns import NotWaiting, Turn, Turns

SPAN, COUNT = 20, 8


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield str(await turn.wait("approval", timeout=SPAN) if turn.content == "wait" else "precious")


async def main() -> None:
    machine = Machine()
    cluster = Cluster(3, shards=6, env=lambda node: machine.env if node == 1 else {})
    turns = await Turns.open(await runnel.Client(cluster.servers))
    serving = asyncio.create_task(turns.serve(answer))
    cluster.kill(3)
    await asyncio.sleep(15)
    await asyncio.to_thread(cluster.kill, 1, 2, sig=signal.SIGTERM)
    Path("boot").write_text(f"{uuid.uuid4()}\n")
    sh("mount --bind boot /proc/sys/kernel/random/boot_id")
    machine.set("clock_ms", 0 if os.environ.get("CONTROL") else -8000)
    for node in 1, 2:
        cluster.start(node)
    await asyncio.sleep(20)
    sent_at = time.time()
    for number in range(COUNT):
        for content in ("wait", "plain"):
            await turns.send(f"{content}-{number}", content, id="a")
    await asyncio.sleep(2)
    cluster.start(3)
    await asyncio.sleep(sent_at + SPAN - 3 - time.time())
    refused = trimmed = 0
    for number in range(COUNT):
        trimmed += await turns.trim(f"plain-{number}", SPAN)
        try:
            await turns.reply(f"wait-{number}", "a", True, name="approval")
        except NotWaiting:
            refused += 1
    serving.cancel()
    judge(
        refused + trimmed == 0,
        f"After {time.time() - sent_at:.1f} s of {SPAN}, {refused} of {COUNT} replies were refused, "
        f"and {trimmed} turns were trimmed.",
    )


asyncio.run(main())
