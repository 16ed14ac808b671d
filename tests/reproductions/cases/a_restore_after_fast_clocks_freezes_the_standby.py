"""The first cluster boots once with clocks that are a day fast. Its time can never go back, so the operator restores the last backup.

The promise (T53): the standby gets each finished turn and deletion. The follower is stopped for the restore, as the guide says.
Two conversations were copied during the fast boot. Afterwards one gets a turn, and one is deleted. CONTROL=1 boots with right clocks.
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import uuid
from pathlib import Path

import cluster as harness
from cluster import BIN, Cluster, sh
from machine import Machine
from operator_steps import back_up, restore
from turn_servers import until
from verdict import SCRATCH, judge, require

import runnel
from runnel.turns import Turns

NAMES = ["ada/kept", "ada/deleted"]


def standby_address(_):
    return "127.0.0.21:22000"


async def answer(turn):
    yield "Hello"


async def ids(turns):
    return [[turn["id"] for turn in await turns.read(name) if turn["ended_at"]] for name in NAMES]


async def main():
    machine, boot = Machine(), Path(f"{SCRATCH}/boot_id")
    sh(f"cc -shared -fPIC -o {SCRATCH}/reboot.so {Path(harness.__file__).parent}/reboot.c -ldl")
    env = machine.env | {
        "LD_PRELOAD": f"{machine.env['LD_PRELOAD']}:{SCRATCH}/reboot.so",
        "BOOT_ID": str(boot),
    }
    boot.write_text(str(uuid.uuid4()))
    first = Cluster(1, shards=1, env=lambda _: env)
    standby = Cluster(1, shards=1, listen=standby_address, advertise=standby_address)
    there = await Turns.open(await runnel.Client(standby.servers))
    command = [BIN, "turns", "export", "--servers", first.servers, "--follow", "standby", "--"]

    @contextlib.asynccontextmanager
    async def running():
        async with runnel.Client(first.servers, timeout=30) as client:
            turns = await Turns.open(client)
            await turns.subscribe("standby")
            serving = asyncio.create_task(turns.serve(answer))
            follower = subprocess.Popen([*command, BIN, "turns", "import", "--servers", standby.servers])
            yield turns
            await asyncio.sleep(1)
            serving.cancel(), follower.terminate(), follower.wait()

    async def talk(turns, id, names, seconds):
        await asyncio.gather(*(turns.send(name, "Hi", id=id) for name in names))

        async def is_copied():
            return sum(id in it for it in await ids(there)) >= len(names)

        return await until(is_copied, seconds)

    def reboot(error_ms):
        first.kill(1, sig=signal.SIGTERM)
        boot.write_text(str(uuid.uuid4()))
        machine.set("clock_ms", error_ms)

    async with running() as turns:
        require(await talk(turns, "before", NAMES, 20), "Nothing was copied.")
    back_up(first)
    reboot(0 if os.environ.get("CONTROL") else 86_400_000)
    first.found()
    async with running() as turns:
        require(await talk(turns, "fast", NAMES, 20), "Nothing was copied after the boot.")
    reboot(0)
    restore(first)
    first.found()
    async with running() as turns:
        await turns.delete("ada/deleted")
        await talk(turns, "after", ["ada/kept"], 15)
        await asyncio.sleep(2)
        here, copy = await ids(turns), await ids(there)
        unread = first.cli("channel", "list", "--topic", "turns.feed", "--unread", "standby", "--json")
    require(here == [["before", "after"], []], f"The first cluster has {here}.")
    judge(
        "after" in copy[0] and not copy[1],
        f"The first cluster has {here}, and the standby {copy}. Unread in the feed: {unread.stdout + unread.stderr!r}",
    )


asyncio.run(main())
