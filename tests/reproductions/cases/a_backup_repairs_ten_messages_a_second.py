"""An online backup meets damage on one node, and has it repaired one message at a time, ten a second.

128 KiB of one node's log are zeroed, and the two other copies are intact. A backup, which takes a second or two otherwise, gets 60 s.
With CONTROL=1 nothing is damaged. With CONTROL=2 a client first reads the damaged channels, which repairs them in batches.
"""

import asyncio
import os
import subprocess
import time
from pathlib import Path

from cluster import BIN, Cluster
from verdict import judge, require, say

import runnel

CONTROL, NAMES, COUNT = os.environ.get("CONTROL"), [f"chat-{n}" for n in range(12)], 3000


async def main() -> None:
    cluster = Cluster(3, shards=6)
    require(cluster.comes_to_rest(), "The cluster did not start.")
    cluster.cli(
        "topic", "create", "keep", "--no-groups", "--idle", "never", "--history", "forever", check=True
    )
    client = runnel.Client(cluster.servers)
    # More data follows, so that the scrub does not come to the damage within seconds.
    for n in range(COUNT):
        await asyncio.gather(*[client.send(name, f"token-{n}", topic="keep") for name in NAMES])
    for _ in range(60):
        await client.send("files", os.urandom(1_000_000), topic="keep")
    await asyncio.sleep(25)
    if CONTROL != "1":
        path = next(
            it for it in sorted(Path(cluster.data(1), "log").glob("*.log")) if b"token-100" in it.read_bytes()
        )
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(128 << 10), file.read().index(b"token-100") & ~4095)
    began = time.time()
    if CONTROL == "2":
        for name in NAMES:
            require(
                len((await client.read(name, topic="keep", limit=1000)).messages) == 1000, "A read was short."
            )
        say(f"The reads took {time.time() - began:.1f} s.")
    command = [BIN, "backup", "--to", f"{cluster.root}/archive"]
    try:
        environment = os.environ | {"RUNNEL_SERVERS": cluster.servers}
        result = await asyncio.to_thread(
            subprocess.run, command, env=environment, capture_output=True, timeout=60, check=False
        )
        require(result.returncode == 0, f"The backup failed: {result.stderr[-300:]}")
    except subprocess.TimeoutExpired:
        say("The backup has not ended.")
    took = time.time() - began
    repairs = [
        int(it.split("count=")[1])
        for it in cluster.log(1, 100_000).splitlines()
        if "repaired damaged messages" in it
    ]
    judge(
        took < 20,
        f"After {took:.1f} s, node 1 has repaired {sum(repairs)} messages in {len(repairs)} passes.",
    )


asyncio.run(main())
