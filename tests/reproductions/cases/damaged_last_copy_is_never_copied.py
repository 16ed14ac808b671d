"""A snapshot with one flipped bit in one message is restored. Its shard then keeps a single copy, even once that channel is deleted."""
import asyncio, glob, os, signal
import runnel
from ledger import Ledger
from operator_steps import founded_by_init, salvage_from_copy, snapshot
from verdict import judge, require, say

# With CONTROL=1 no bit is flipped.
CONTROL = os.environ.get("CONTROL")
SHARDS, VICTIMS = int(os.environ.get("SHARDS", 2)), int(os.environ.get("VICTIMS", 1))


def flip_a_bit(folder, text):
    with open(min(glob.glob(f"{folder}/log/*.log")), "r+b") as segment:
        segment.seek(segment.read().index(text))
        segment.write(bytes([text[0] ^ 1]))


def single_copies(cluster):
    return [shard["shard"] for shard in cluster.status()["shards"] if len(shard["serving"]) < 2]


async def main():
    cluster = founded_by_init(3, shards=SHARDS)
    victims = [f"victim{n}" for n in range(VICTIMS)]
    async with runnel.Client(cluster.servers) as client:
        for name in victims:
            await client.send(name, f"body of {name}")
        # This and the pause put them behind a checkpoint.
        ledger = Ledger(client, [f"order{n}" for n in range(40)], size=30_000)
        for _ in range(70):
            require(await ledger.round() == 40, "The cluster did not serve.")
    await asyncio.sleep(15)
    copy = snapshot(cluster, 1, "snapshot")
    for name in [] if CONTROL else victims:
        flip_a_bit(copy, f"body of {name}".encode())
    result = salvage_from_copy(cluster, 1, copy)
    require(result.returncode == 0 and "no copy left" not in result.stderr, f"The salvage failed: {result.stderr}")

    cluster.comes_to_rest(25)
    at_first = single_copies(cluster)
    cluster.show_status()
    say("The operator deletes the damaged channels.")
    for name in victims:
        cluster.cli("channel", "delete", name, "--force", check=True)
    cluster.comes_to_rest(25)
    after_deleting = single_copies(cluster)
    if after_deleting:
        cluster.kill(1, sig=signal.SIGTERM)
        cluster.start(1)
        say(f"After a restart of node 1 as well, the cluster came to rest: {cluster.comes_to_rest(25)}.")
    judge(not (at_first or after_deleting),
          f"Shards with one copy 25 s after the salvage: {at_first}. And 25 s after the damaged channels were deleted: {after_deleting}.")

asyncio.run(main())
