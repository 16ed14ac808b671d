"""All machines boot once with clocks that are two days fast, and then again with right ones. A user is then purged and erased.

`cluster erase` may wait or refuse, but status 0 says that no file has the text (G14). ERROR=0 is the control.
"""

import asyncio
import os
import signal
import uuid
from pathlib import Path

import cluster as harness
from cluster import Cluster, sh
from machine import Machine
from searching import files_with
from verdict import SCRATCH, judge, require, say

import runnel

ERROR, SECRET = int(os.environ.get("ERROR", 2 * 86_400)), "CANARY-4711"


async def main() -> None:
    machine, boot = Machine(), Path(f"{SCRATCH}/boot_id")
    sh(f"cc -shared -fPIC -o {SCRATCH}/reboot.so {Path(harness.__file__).parent}/reboot.c -ldl")
    env = machine.env | {
        "LD_PRELOAD": f"{machine.env['LD_PRELOAD']}:{SCRATCH}/reboot.so",
        "BOOT_ID": str(boot),
    }
    boot.write_text(str(uuid.uuid4()))
    cluster = Cluster(3, shards=3, env=lambda node: env)
    async with await runnel.Client(cluster.servers, timeout=30) as client:
        await client.send("bob/chat", "hello")
    for error in (ERROR, 0):
        await asyncio.sleep(8)
        cluster.kill(*cluster.ids, sig=signal.SIGTERM)
        boot.write_text(str(uuid.uuid4()))
        machine.set("clock_ms", error * 1000)
        for node in cluster.ids:
            cluster.start(node)

    def files() -> list[str]:
        return files_with(SECRET, *map(cluster.disk, cluster.ids))

    async with await runnel.Client(cluster.servers, timeout=30) as client:
        for n in range(10):
            await client.send(f"alice/{n}", SECRET * 20)
    require(files(), "The text was never stored.")
    cluster.cli("channel", "purge", "alice/", "--force", check=True)
    result = cluster.cli("cluster", "erase", "--timeout", "20s")
    say(result.stdout, result.stderr)
    await asyncio.sleep(5)
    cluster.show_status()
    judge(
        result.returncode or not files(),
        f"`cluster erase` ended with {result.returncode}, and {len(files())} files have the text.",
    )


asyncio.run(main())
