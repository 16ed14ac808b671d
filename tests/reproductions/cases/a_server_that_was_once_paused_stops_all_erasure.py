"""A server of turns is paused once for 8 s and goes on. Once that conversation has expired, no node erases anything while the server lives.

Deleted data must leave the nodes' files within `erase_within`, here 20 s. The manual allows about 11 minutes for a dead worker's session.
But a frozen server's verdict is never taken back, and its session is never forgotten. Another user's channel is deleted after the
expiry, and the files are searched for 14 minutes. With CONTROL=1 the server is not paused, and with CONTROL=2 it is replaced after its pause.
It needs LIMIT=1200.
"""

import asyncio
import os
import signal
import time

from cluster import Cluster
from searching import files_with
from turn_servers import Fleet, comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

BODY, CONTROL = "my locker's code is 4711-0815", os.environ.get("CONTROL")


async def main() -> None:
    cluster = Cluster(3, shards=3)
    cluster.cli("cluster", "set", "--erase-within", "20s", check=True)
    client = runnel.Client(cluster.servers)
    turns = await Turns.open(client, idle=15)
    fleet = Fleet(cluster, 1)
    require(await fleet.ready(), "The server did not start.")
    await turns.send("chat", "count 20")
    require(await until(lambda: fleet.attempts("chat"), 10), "The server did not get the turn.")
    if CONTROL != "1":
        fleet.processes[0].send_signal(signal.SIGSTOP)
        await asyncio.sleep(8)
        fleet.processes[0].send_signal(signal.SIGCONT)
    require(await comes_to(turns, "chat", ["completed"], 30), "The turn did not complete.")
    if CONTROL == "2":
        fleet.processes[0].kill()
        fleet.processes[0] = fleet.start()
    await asyncio.sleep(45)
    require(not (await client.inspect("chat", topic="turns")).exists, "The conversation has not expired.")
    await client.send("marigold/chat", BODY)
    require(
        await until(lambda: files_with(BODY, *map(cluster.data, cluster.ids)), 5),
        "The search did not find the message.",
    )
    await client.delete("marigold/chat", force=True)
    deleted_at = time.time()
    while (
        files := await asyncio.to_thread(files_with, BODY, *map(cluster.data, cluster.ids))
    ) and time.time() < deleted_at + 14 * 60:
        await asyncio.sleep(20)
    cluster.show_status()
    require(fleet.processes[0].poll() is None, "The server has ended.")
    judge(
        not files,
        f"{time.time() - deleted_at:.0f} s after the deletion, with an erase_within of 20 s, {len(files)} files have the body.",
    )


asyncio.run(main())
