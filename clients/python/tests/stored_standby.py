"""Records a release's feed and standby, as the folder of a single node. `test_turns_stored.py` opens it.

Run it with that release's program in $RUNNEL, and its library in $PYTHONPATH: `stored_standby.py COMMIT`.
"""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import math
import os
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from cluster import PATIENCE, PROGRAM, found_cluster, until
from test_turns_export import agent, ends, shown
from test_turns_feed import DELETE, is_consumed
from turns_kit import Gate, background

import runnel
from runnel.turns import Turns

# A folder opens only at the address that it was made for. No other test uses this one, and runs take turns.
ADDRESS = "127.64.52.7:7390"
NAMES = [f"ada/{leaf}" for leaf in ("kept", "trimmed", "deleted", "replaced", "half-deleted", "untouched")]


@contextlib.asynccontextmanager
async def stored_node(folder: Path) -> AsyncIterator[runnel.Client]:
    with open(Path(tempfile.gettempdir(), f"runnel-stored-standby-{os.getuid()}"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        is_new = not folder.exists()
        with subprocess.Popen(
            [PROGRAM, "serve", "--listen", ADDRESS, "--data", folder, "--shards", "1"]
        ) as node:
            try:
                if is_new:
                    found_cluster(ADDRESS)
                async with runnel.Client(ADDRESS, timeout=PATIENCE) as client:
                    yield client
            finally:
                node.terminate()


async def record(commit: str, scratch: Path) -> None:
    async with stored_node(scratch / "data") as client, background() as spawn:
        turns, standby = [await Turns.open(client, topic, idle=math.inf) for topic in ("turns", "standby")]
        for group in ("standby", "billing"):
            await turns.subscribe(group)
        spawn(turns.serve(agent))
        following = spawn(turns.follow("standby", standby.import_, linger=0))
        for name in NAMES:
            for id in "12":
                await ends(turns, name, "tool", id=id)

        async def is_copied() -> bool:
            copies = [await shown(turns, name) == await shown(standby, name) for name in NAMES]
            return all(copies) and await is_consumed(client, "turns", "standby")

        await until(is_copied)
        following.cancel()
        await turns.trim("ada/trimmed", 0)
        for name in ("ada/deleted", "ada/replaced"):
            await turns.delete(name)
        for name in ("ada/kept", "ada/trimmed", "ada/replaced"):
            await ends(turns, name, "?", id="3")
        gate = Gate(await runnel.Client(ADDRESS), "turns", spawn)

        async def crash() -> None:
            gate.client.abort()

        gate.before(b"half-deleted" + DELETE.partition(b"c")[2], crash)
        with contextlib.suppress(runnel.Unknown):
            await gate.turns.delete("ada/half-deleted")
        assert not gate.unmet
    archive = Path(__file__).with_name("stored") / f"{commit}-standby.tar.xz"
    archive.parent.mkdir(exist_ok=True)
    subprocess.run(
        ["tar", "--owner=0", "--group=0", "--sparse", "-cJf", archive, "data"], cwd=scratch, check=True
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(record(sys.argv[1], Path(scratch)))
