"""A service runs `runnel cluster erase` for each user whom it deletes, twice a second. No fault is needed.

That command erases "now" whatever has been deleted, and ends when every node has (docs/operate/erasure.md). With CONTROL=1 only the first user's is run.
"""

import asyncio
import os
import subprocess
import time

from cluster import BIN, Cluster
from searching import files_with
from verdict import judge, require, say

import runnel

SECRET, PATIENCE_S = "FIRST-USERS-SECRET", 45


async def main():
    cluster = Cluster(3, shards=3)
    client = runnel.Client(cluster.servers)
    files_with_secret = lambda: files_with(SECRET, *map(cluster.disk, cluster.ids))

    async def forget(user, text):
        await client.send(f"{user}/chat", text)
        await client.delete(f"{user}/chat", force=True)
        return subprocess.Popen(
            [BIN, "cluster", "erase", "--servers", cluster.servers],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    first, began, later = await forget("user-0", SECRET), time.time(), []
    while first.poll() is None and time.time() < began + PATIENCE_S:
        await asyncio.sleep(0.5)
        if not os.environ.get("CONTROL"):
            later.append(await forget(f"user-{len(later) + 1}", "another user's text"))
            # Nodes go on erasing if the command is interrupted.
            if len(later) > 4:
                later[-5].kill()
    took, status, files = time.time() - began, first.poll(), files_with_secret()
    if status is None:
        cluster.show_status()
        began = time.time()
        require(
            await asyncio.to_thread(first.wait, 30) == 0 and not files_with_secret(),
            "Erasure fails without further orders too.",
        )
        say(f"It ended {time.time() - began:.1f} s after the last of the other orders.")
    judge(
        status == 0 and not files,
        f"After {took:.0f} s the first `cluster erase` {'had not ended' if status is None else f'had ended with {status}'}, "
        f"and the first user's text was in {len(files)} files.",
    )


asyncio.run(main())
