"""A subject has 6,000 conversations, all in the bucket, and is well within its quota of stored bytes. A job trims each one's first turn.

docs/operate/quotas.md: the quota counts "messages that are unread or within `history`, but for cold history". A trim only makes those fewer, so the
subject's small sends must go on.
"""

# CONTROL=1 trims nothing.
import asyncio
import os

import wire
from cluster import BIN, sh
from s3 import Bucket
from verdict import judge, require, say
from wire import pb

import runnel

CONTROL, COUNT, QUOTA = os.environ.get("CONTROL") == "1", 6_000, 3_000_000
bucket = Bucket()
cluster = wire.secure_cluster(disk_mib=None, shards=1)
os.environ.update(cluster.access)
run = lambda *words: asyncio.to_thread(cluster.cli, *words, check=True)
token = lambda quota: sh(
    f"cd {cluster.root} && '{BIN}' token create ada --send --topic '*' --quota-stored-bytes {quota}"
).strip()


def commit_and_trim(positions: list[runnel.Position | None]) -> None:
    """Makes the appends with which `turns.trim` does that."""
    shard, leader = wire.locate(b"t", b"c0")
    client = wire.Native(leader, wire.admin()).open(shard)
    effects = [
        pb.Effects(commit=pb.Empty(), trim_through=it and pb.Position(life=it.life, seq=it.seq))
        for it in positions
    ]
    calls = [
        pb.Call(
            shard=shard, topic=b"t", channel=b"c%d" % number, group=b"default", append=pb.Append(effects=it)
        )
        for number, it in enumerate(effects)
    ]
    for at in range(0, COUNT, 500):
        require(
            all(it.HasField("appended") for it in client.calls(calls[at : at + 500])),
            "An append was refused.",
        )


async def main() -> None:
    await run("topic", "create", "t", "--history", "90d", "--idle", "90d")
    firsts = []
    async with runnel.Client(cluster.servers, token=token(10**9)) as ada:
        for at in range(0, COUNT, 500):
            names = [f"c{number}" for number in range(at, at + 500)]
            firsts += await asyncio.gather(*[ada.send(name, "x" * 10_000, topic="t") for name in names])
            await asyncio.gather(*[ada.send(name, "x", topic="t") for name in names])
    commit_and_trim([None] * COUNT)
    await run("cluster", "set", "--cold-after", "100ms")
    await run("cluster", "set", "--bucket", "s3://bucket/history")
    for _ in range(3):
        # An erase brings a checkpoint, to pack from.
        await run("cluster", "erase")
        await asyncio.sleep(3)

    async with runnel.Client(cluster.servers, token=token(QUOTA)) as ada:

        async def sends(count: int) -> str:
            seen = ""
            while len(seen) < count:
                try:
                    await ada.send("new", "x", topic="t")
                    seen += "+"
                except runnel.Refused as error:
                    "-" in seen or say(error)
                    seen += "-"
                await asyncio.sleep(1)
            return seen

        # This makes the nodes count at once, where they might otherwise wait for a minute.
        await run("topic", "set", "t", "--quota-stored-bytes", "1GB")
        require((await sends(10)).endswith("+++++"), "The subject is over its quota before the trims.")
        if not CONTROL:
            commit_and_trim(firsts)
        _erasing = asyncio.create_task(asyncio.to_thread(cluster.cli, "cluster", "erase"))
        seen = await sends(130)
    say(seen)
    judge(
        "-" not in seen, f"Of {len(seen)} sends of one byte, a second apart, {seen.count('-')} were refused."
    )


asyncio.run(main())
