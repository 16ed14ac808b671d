"""Turns wait for replies, and their node boots with a fast clock. The waits time out at once, and the replies are refused.

A timeout must still come once what was left of it has passed. The last boot finds the cluster's time ahead already.
"""

import asyncio
import signal
import uuid
from collections.abc import AsyncIterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import cluster as harness
from cluster import Cluster, sh
from machine import Machine
from turn_servers import comes_to
from verdict import SCRATCH, judge, require

import runnel
from runnel.turns import NotWaiting, Turn, Turns

MINUTE, DAY = 60, 86_400
ERRORS = [5 * MINUTE, 40 * DAY, 40 * DAY]
WAITS = {"span": 2 * MINUTE, "time": 2 * MINUTE, "brief": 10}


async def answer(turn: Turn) -> AsyncIterator[str]:
    span = WAITS[turn.content]
    timeout = datetime.now(UTC) + timedelta(seconds=span) if turn.content == "time" else span
    yield str(await turn.wait("approval", timeout=timeout))


async def main() -> None:
    machine, boot_id = Machine(), Path(f"{SCRATCH}/boot_id")
    sh(f"cc -shared -fPIC -o {SCRATCH}/reboot.so {Path(harness.__file__).parent}/reboot.c -ldl")
    preload = f"{machine.env['LD_PRELOAD']}:{SCRATCH}/reboot.so"
    env = machine.env | {"LD_PRELOAD": preload, "BOOT_ID": str(boot_id)}
    boot_id.write_text(str(uuid.uuid4()))
    cluster = Cluster(1, shards=1, env=lambda node: env)

    def reboot(error: int) -> None:
        cluster.kill(*cluster.ids, sig=signal.SIGTERM)
        boot_id.write_text(str(uuid.uuid4()))
        machine.set("clock_ms", error * 1000)
        cluster.found()

    wrong = []
    async with runnel.Client(cluster.servers, timeout=30) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        for number, error in enumerate(ERRORS):
            await asyncio.to_thread(reboot, 0)
            for kind in WAITS:
                await turns.send(f"{kind}-{number}", kind, id="a")
                require(await comes_to(turns, f"{kind}-{number}", ["waiting"], 30), "A turn did not wait.")
            await asyncio.to_thread(reboot, error)
            await asyncio.sleep(3)
            for name in f"span-{number}", f"time-{number}":
                try:
                    await turns.reply(name, "a", True, name="approval")
                except NotWaiting:
                    wrong.append(f"{name} refused its reply")
                    continue
                require(await comes_to(turns, name, ["completed"], 30), "A turn did not go on.")
                if (await turns.read(name))[0]["text"] != "True":
                    wrong.append(f"{name} lost its reply")
            if not await comes_to(turns, f"brief-{number}", ["completed"], 30):
                wrong.append(f"brief-{number} did not time out")
        serving.cancel()
    judge(not wrong, f"Wrong waits: {wrong}.")


asyncio.run(main())
