"""Servers of turns freeze during a last attempt, on a sound network. Every such turn must be parked within seconds."""
import asyncio, logging, threading, time
from runnel.turns import Turns
from callers import client_at
from cluster import Cluster
from probes import connect
from verdict import judge, require

logging.disable(logging.CRITICAL)
# Only some freezes are misjudged, so many are tried.
TRIALS = 100


async def main():
    cluster = Cluster(3, shards=3)
    client, _ = await connect(cluster)

    async def is_parked_by_freeze(number):
        topic, has_started = f"turns{number}", threading.Event()
        await asyncio.sleep(number * 0.037)
        await (await Turns.open(client, topic, max_attempts=2)).send("chat", "block")
        for _ in range(2):
            doomed = client_at(3, cluster.servers)
            pool = doomed.join(topic=topic)
            await (await anext(pool)).next()
            doomed.abort()

        async def answer(turn):
            await asyncio.sleep(1.5)
            has_started.set()
            time.sleep(3600)
            yield "done"

        async def serve():
            await (await Turns.open(client_at(30 + number, cluster.servers), topic)).serve(answer)

        # Each server has an event loop of its own to block.
        threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
        while not has_started.is_set():
            await asyncio.sleep(0.1)
        await asyncio.sleep(8)
        paused = (await client.inspect("chat", topic=topic)).groups["default"].paused
        require(paused.attempts == 3, f"A turn has had {paused.attempts} attempts.")
        return paused.parked

    parked = await asyncio.gather(*map(is_parked_by_freeze, range(TRIALS)))
    judge(all(parked), f"8 s after their servers froze, {parked.count(False)} of {len(parked)} turns were not parked.")

asyncio.run(main())
