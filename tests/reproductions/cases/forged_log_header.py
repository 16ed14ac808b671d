"""A client's message imitates the log's batch headers, its file is recycled, and all nodes then restart."""
import asyncio, os, signal, struct, zlib
import runnel
from cluster import Cluster
from verdict import judge, require, say

SECTOR, BODY_BYTES = 512, 1_000_000
# These follow from docs/internals/storage.md. The client reads nothing on the nodes' disks.
BATCH_SECTORS = 1954              # what a batch with one such body takes
PER_SEGMENT = 33                  # how many of those fit in a segment
TARGET = 4                        # the segment that the log will have reached at the restart
# How many small batches precede the body's batch in its file, and where in that batch the body begins.
GUESSES = [(small_batches, start) for small_batches in range(120) for start in range(92, 108)]
# With this the bodies are random, and the restart does no harm.
IS_CONTROL = "CONTROL" in os.environ


def header(segment, offset):
    fields = struct.pack("<QQQQII", segment << 32 | offset, 0, 0, 0, 0, 0)
    return fields + struct.pack("<I", zlib.crc32(fields))


def body(place):
    """Each sector of the body has a header for one guess at where the body will lie in its file."""
    data = bytearray(BODY_BYTES)
    for sector, (small_batches, start) in enumerate(GUESSES, 1):
        offset = (place * BATCH_SECTORS + small_batches + sector) * SECTOR
        at = sector * SECTOR - start
        data[at:at + 44] = header(TARGET, offset)
    return bytes(data)


async def main():
    cluster = Cluster(3, shards=3)
    victim, attacker = runnel.Client(cluster.servers), runnel.Client(cluster.servers)
    sent = {f"conversation-{n}": await victim.send(f"conversation-{n}", f"hello {n}") for n in range(100)}
    say("Another user's 100 messages are acknowledged.")

    async def log_one(place):
        # An append whose condition fails is logged and never held, so its room is reclaimed at the next checkpoint.
        data = os.urandom(BODY_BYTES) if IS_CONTROL else body(place)
        try:
            await attacker.append("x", data, expected_last=runnel.Position(7, 7))
        except runnel.Refused:
            pass

    for n in range(2 * PER_SEGMENT + 1):
        await log_one(n % PER_SEGMENT)
    await asyncio.sleep(14)
    for n in range(PER_SEGMENT + 1):
        await log_one(0)
    await asyncio.sleep(1)
    say("100 MB of refused appends have been logged. Files:", sorted(os.listdir(cluster.data(1) + "/log")))
    require(not cluster.down() and await asyncio.to_thread(cluster.comes_to_rest, 20), "The cluster is not at rest.")
    victim.abort(), attacker.abort()

    cluster.kill(1, 2, 3, sig=signal.SIGTERM)
    for node in cluster.ids:
        cluster.start(node)
    is_at_rest = await asyncio.to_thread(cluster.comes_to_rest, 30)
    distrusted = [node for node in cluster.ids if "can't be trusted" in cluster.log(node, 1000)]
    for node in distrusted:
        say(f"Node {node} logged:", next(line for line in cluster.log(node, 1000).splitlines() if "trusted" in line))
    cluster.show_status()
    reader = runnel.Client(cluster.servers)
    pages = await asyncio.gather(*[reader.read(name, timeout=5) for name in sent], return_exceptions=True)
    found = sum(not isinstance(page, Exception) and [m.position for m in page.messages] == [position]
                for page, position in zip(pages, sent.values()))
    judge(found == len(sent) and not distrusted and is_at_rest,
          f"After a clean restart {len(distrusted)} of 3 nodes set their sound disks aside, and {found} of {len(sent)} "
          "acknowledged messages could be read.")

asyncio.run(main())
