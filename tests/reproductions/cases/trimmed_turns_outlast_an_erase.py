"""An old conversation has moved to the bucket. Its first turn is trimmed, and `runnel cluster erase` succeeds.

docs/build/turns-history.md: trimmed turns "are erased like deleted ones". docs/operate/cold-history.md: "when the nodes have erased a message, it
is unreadable in the bucket too". So no key in a node's folder may still open that turn in the bucket.
"""

# CONTROL=1 deletes the conversation instead of trimming it.
import asyncio
import glob
import hashlib
import os
import re
import time

from cluster import Cluster
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from s3 import Bucket
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

CONTROL, SECRET = os.environ.get("CONTROL") == "1", "CANARY " + os.urandom(2000).hex()
bucket = Bucket()
# By an extent's bytes, as it was before the trim.
longest_chain = {}


def varint(data, at):
    value = shift = 0
    while data[at] & 128:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
    return value | data[at] << shift, at + 1


def opens_first_message(key, sealed):
    """Whether a key is the first of an extent's chain. Each key leads to the outer one, and the first is furthest from it."""
    for steps in range(1, 100):
        key = hashlib.sha256(key).digest()[:16]
        try:
            AESGCM(key).decrypt(bytes(12), sealed, None)
        except InvalidTag:
            continue
        return steps == longest_chain.setdefault(sealed, steps)
    return False


def files_that_open(cluster, packs):
    """The nodes' files with a key to the first message of a large extent. A record has a pack's checksum, and then an extent's offset, length and key."""
    found = set()
    for path in filter(os.path.isfile, glob.glob(f"{cluster.root}/d*/data/**", recursive=True)):
        data = open(path, "rb").read() + bytes(40)
        for name, pack in packs.items():
            for match in re.finditer(
                re.escape(int(name[:-5].rpartition("-")[2]).to_bytes(4, "little")), data
            ):
                offset, at = varint(data, match.end())
                length, at = varint(data, at)
                if length > 1000 and opens_first_message(data[at : at + 16], pack[offset : offset + length]):
                    found.add(os.path.relpath(path, cluster.root))
    return sorted(found)


async def answer(turn):
    yield "Noted."


async def main():
    cluster = Cluster(3, shards=1)
    run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("chat", SECRET)
        await asyncio.sleep(4)
        between = time.time() - 1
        await turns.send("chat", "Something harmless")
        await asyncio.sleep(2)
        require(
            [turn["status"] for turn in await turns.read("chat")] == ["completed"] * 2,
            "The turns were not answered.",
        )
        serving.cancel()

        # The conversation moves quickly, and then the cluster gets its default again. An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "100ms")
        await run("cluster", "set", "--bucket", "s3://bucket/history")
        for _ in range(3):
            await asyncio.sleep(1.5)
            await run("cluster", "erase")
        await run("cluster", "set", "--cold-after", "15min")
        packs = {name: bucket.objects[name] for name in bucket.packs()}
        require(
            files_that_open(cluster, packs),
            "No key opens the turn even before it is trimmed, so a search proves nothing.",
        )
        await asyncio.sleep(2)

        if CONTROL:
            await turns.delete("chat")
        else:
            require(await turns.trim("chat", time.time() - between) == 1, "The first turn was not trimmed.")
        require(SECRET not in str(await turns.read("chat")), "The turn is still read.")
        await asyncio.sleep(5)
        erased = await asyncio.to_thread(cluster.cli, "cluster", "erase", "--timeout", "40s")
        say(erased.stdout.strip(), erased.stderr.strip())
        files = files_that_open(cluster, packs)
        judge(
            erased.returncode or not files,
            f"The erase ended with {erased.returncode}, and keys in {len(files)} files open the turn: {files}",
        )


asyncio.run(main())
