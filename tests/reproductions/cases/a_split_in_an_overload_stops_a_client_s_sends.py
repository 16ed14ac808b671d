"""A shard splits while a client's sends wait out an overload. That client's sends to the upper half then never leave.

The promises: "A split is like a change of leader. Calls wait for a moment and are retried by the library" (docs/operate/splits.md),
and a shard with a majority accepts messages within 10 s (docs/guarantees.md, 11). The trigger is one split during a bulk
import that is paced with `room`, on disks that take 100 ms to sync. Beside it the same client sends one small message
every 0.5 s, each to a conversation of its own. The import ends with the split, and the sends are judged once the cluster
has been idle for 12 s. With CONTROL=1 the import ends just before the split.
"""

import asyncio
import itertools
import logging
import os
import time
import zlib

from cluster import Cluster, Knob, shim
from verdict import judge, require, say

import runnel

IS_CONTROL = bool(os.environ.get("CONTROL"))
ROUNDS, IDLE, JUDGED = 8, 12, 20
# A node has messages of over 64 KiB wait for its log, so those overload nothing.
ROW = b"x" * (32 << 10)
logging.disable(logging.CRITICAL)


def names(prefix, low, high):
    """Names whose hashes are in this part of the range, as docs/reference/protocol.md defines them."""
    every = (f"{prefix}-{n}" for n in itertools.count())
    return (
        name
        for name in every
        if low <= zlib.crc32(b"default\0" + name.encode()) * 0x9E3779B1 % 2**32 / 2**32 < high
    )


async def bulk_import(client, channel, stop):
    last = None
    while not stop.is_set():
        await client.room(channel)
        last = client.send(channel, ROW)
    await last


async def greet(client, channel):
    try:
        await client.send(channel, "hello")
        return "ok"
    except runnel.Error as error:
        return f"{type(error).__name__} {error.code.name}"


async def users(client, channels, sends):
    for channel in channels:
        await asyncio.sleep(0.5)
        sends.append((time.monotonic(), channel, asyncio.create_task(greet(client, channel))))


async def one_round(client, other, number):
    """Splits the lowest shard. The import is in its lower half, and the conversations in the upper."""
    half = 0.5 ** (number + 1)
    rows, sends, stop = next(names("import", 0, half)), [], asyncio.Event()
    sync.set(100)
    importing = asyncio.create_task(bulk_import(client, rows, stop))
    arriving = asyncio.create_task(users(client, names("chat", half, 2 * half), sends))
    await asyncio.sleep(1.5)
    if IS_CONTROL:
        stop.set()
        await importing
    require(client.stats().retries, "The import overloaded nothing.")
    await asyncio.to_thread(cluster.cli, "cluster", "split", client.locate(rows).shard, check=True)
    stop.set()
    await importing
    sync.set(0)
    await other.delete(rows, force=True)
    idle_since = time.monotonic()
    await asyncio.sleep(3)
    if not any(send.done() and send.result() == "ok" for began, _, send in sends if began > idle_since):
        await asyncio.sleep(IDLE + JUDGED - 3)
    arriving.cancel()
    began = time.monotonic()
    await other.send(sends[-1][1], "from another client")
    say(
        f"Split {number + 1}: {client.stats()}. Another client's send to the upper half took {time.monotonic() - began:.2f} s."
    )
    late = [await send for began, _, send in sends if began > idle_since + IDLE]
    return [outcome for outcome in late if outcome != "ok"], len(late)


async def main():
    async with runnel.Client(cluster.servers) as client, runnel.Client(cluster.servers) as other:
        for number in range(ROUNDS):
            failed, count = await one_round(client, other, number)
            if failed:
                judge(
                    False,
                    f"After split {number + 1}, {len(failed)} of the {count} sends that the client began when the cluster had "
                    f"been idle for {IDLE} s failed, as {set(failed)}. Another client's send to that shard was stored.",
                )
    judge(True, f"The client's sends went on after each of {ROUNDS} splits.")


sync = Knob()
cluster = Cluster(3, shards=1, env=lambda node: shim(SHIM_SYNC=sync))
asyncio.run(main())
