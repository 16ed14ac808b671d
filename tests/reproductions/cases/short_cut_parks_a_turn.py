"""Servers of turns are cut off for 2 to 3 s during a last attempt, and stay alive. No turn may be parked for that."""
import asyncio, logging
from runnel.turns import Turns
from callers import client_at
from cluster import Cluster
from links import Links, both_ways, host
from probes import connect
from verdict import judge, require

logging.disable(logging.CRITICAL)
# The cut must end between the leader's probe and the server's next retransmission, so many lengths and starts are tried.
TRIALS = [(2 + length / 8, 2.1 + start / 5) for length in range(10) for start in range(5)]


async def main():
    links, cluster = Links(), Cluster(3, shards=3)
    client, _ = await connect(cluster)

    async def is_parked_by_cut(number, length, start):
        topic, address, has_started = f"turns{number}", 30 + number, asyncio.Event()
        await (await Turns.open(client, topic, max_attempts=2)).send("chat", "harmless")
        for _ in range(2):
            doomed = client_at(3, cluster.servers)
            pool = doomed.join(topic=topic)
            await (await anext(pool)).next()
            doomed.abort()

        async def answer(turn):
            has_started.set()
            await asyncio.sleep(3600)
            yield "done"

        async def paused():
            return (await client.inspect("chat", topic=topic)).groups["default"].paused

        serving = asyncio.create_task((await Turns.open(client_at(address, cluster.servers), topic)).serve(answer))
        await has_started.wait()
        await asyncio.sleep(start)
        require((await paused()).attempts == 2, "A turn was not on its last attempt.")
        mend = links.cut(both_ways([address], [host(node) for node in cluster.ids]))
        await asyncio.sleep(length)
        mend()
        await asyncio.sleep(10)
        require(not serving.done(), "A server has ended.")
        return (await paused()).parked

    parked = await asyncio.gather(*(is_parked_by_cut(number, *trial) for number, trial in enumerate(TRIALS)))
    judge(not any(parked), f"10 s after their servers were back, {sum(parked)} of {len(parked)} turns were parked.")

asyncio.run(main())
