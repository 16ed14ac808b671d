"""A subject that is far over its token's quota deletes conversations of its folder, and trims one, to get below it.

At its quota "it can still read, commit and delete", and a deletion takes the name out of the folder's index.
With CONTROL=1 the quota is not lowered. FOLDER= uses names without a folder, and FEED= has no feed.
"""

import asyncio
import os

from cluster import BIN, Cluster, sh
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

FOLDER = os.environ.get("FOLDER", "ada/")
NAMES = [f"{FOLDER}secret-{number}" for number in range(10)]


async def answer(turn):
    yield "Yes"


async def ending(call):
    try:
        await call
    except runnel.Error as error:
        return f"{type(error).__name__} {error.code.name}"
    return "ok"


async def main():
    cluster = Cluster(3, shards=3, secure=True)
    os.environ.update(cluster.access)
    ops = await runnel.Client(cluster.servers)
    turns = await Turns.open(ops)
    if os.environ.get("FEED", "1"):
        cluster.cli("turns", "subscribe", "billing", check=True)
    asyncio.create_task(turns.serve(answer))

    async def with_quota(quota):
        command = (
            f"token create ada --admin --send --consume --topic '*' --expires 1h --quota-stored-bytes {quota}"
        )
        return await Turns.open(
            await runnel.Client(cluster.servers, token=sh(f"cd {cluster.root} && '{BIN}' {command}").strip())
        )

    before = await with_quota("1GiB")
    for name in NAMES:
        await before.send(name, "x" * 500_000)
        require(await comes_to(turns, name, ["completed"], 20), "A turn did not end.")
    await asyncio.sleep(3)
    after = await with_quota("1GiB" if os.environ.get("CONTROL") else "10KiB")
    trim = await ending(after.trim(NAMES[-1], 0))
    deletions = [await ending(after.delete(name)) for name in NAMES[:3]]
    again = await ending(after.delete(NAMES[0]))
    left = sum([bool(await turns.read(name)) for name in NAMES[:3]])
    kept = 0
    if FOLDER and (await ops.inspect(f"{FOLDER}.conversations", topic="turns")).exists:
        index = b"".join(
            it.body for it in (await ops.read(f"{FOLDER}.conversations", topic="turns")).messages
        )
        kept = sum(name.removeprefix(FOLDER).encode() in index for name in NAMES[:3])
    judge(
        set(deletions) == {"ok"} and not left and not kept,
        f"The deletions gave {set(deletions)}, a repeat {again}, and the trim {trim}. {left} of 3 conversations are left, and {kept} of their names are in the index.",
    )


asyncio.run(main())
