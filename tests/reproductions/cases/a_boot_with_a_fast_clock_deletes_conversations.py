"""A cluster boots once with clocks that are 40 days fast, and then with right ones. Its conversations are gone for good.

They were seconds old, and their topic keeps them for 30 days. NODES counts the nodes. ERROR=0 is the control.
"""

import asyncio
import os
import signal
import uuid
from collections.abc import AsyncIterator
from pathlib import Path

import cluster as harness
from cluster import Cluster, sh
from machine import Machine
from turn_servers import comes_to
from verdict import SCRATCH, judge, require

import runnel
from runnel.turns import Turn, Turns

ERROR, NODES = int(os.environ.get("ERROR", 40 * 86_400)), int(os.environ.get("NODES", 1))


async def answer(turn: Turn) -> AsyncIterator[str]:
    yield "Noted."


async def main() -> None:
    machine, boot = Machine(), Path(f"{SCRATCH}/boot_id")
    sh(f"cc -shared -fPIC -o {SCRATCH}/reboot.so {Path(harness.__file__).parent}/reboot.c -ldl")
    env = machine.env | {
        "LD_PRELOAD": f"{machine.env['LD_PRELOAD']}:{SCRATCH}/reboot.so",
        "BOOT_ID": str(boot),
    }
    boot.write_text(str(uuid.uuid4()))
    cluster = Cluster(NODES, shards=1, env=lambda node: env)
    async with runnel.Client(cluster.servers, timeout=30) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("ada/1", "hello")
        require(await comes_to(turns, "ada/1", ["completed"], 30), "The turn was not answered.")
        await asyncio.sleep(2)
        serving.cancel()
    for error in (ERROR, 0):
        cluster.kill(*cluster.ids, sig=signal.SIGTERM)
        boot.write_text(str(uuid.uuid4()))
        machine.set("clock_ms", error * 1000)
        cluster.found()
        async with runnel.Client(cluster.servers, timeout=30) as client:
            await client.send("other", "hello")
    async with runnel.Client(cluster.servers, timeout=30) as client:
        kept = await (await Turns.open(client)).read("ada/1")
    judge(len(kept) == 1, f"With right clocks again, the conversation has {len(kept)} of 1 turns.")


asyncio.run(main())
