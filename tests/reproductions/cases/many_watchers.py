"""One user fills their own conversation of turns, and watches it 60 times through one server."""
import asyncio, logging, resource, time
import runnel
from runnel.turns import Turns
from cluster import Cluster
from verdict import judge, say

# The routes take a body of up to 1 MiB, and pass its `content` to `send` like this.
MESSAGES, WATCHERS, CONTENT = 30, 60, [{}] * 340_000
ALLOWED_MIB = 512
logging.disable(logging.WARNING)
peak_mib = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


async def main():
    cluster = Cluster(3)
    turns, taken, pauses = await Turns.open(runnel.Client(cluster.servers)), 0, [0]
    for _ in range(MESSAGES):
        try:
            await turns.send("mallory/1", CONTENT)
            taken += 1
        except Exception as error:
            say("A message was refused:", error)
            break

    async def watch_loop():
        while True:
            began = time.time()
            await asyncio.sleep(0.01)
            pauses.append(time.time() - began)

    before, watchdog, watchers = peak_mib(), asyncio.create_task(watch_loop()), [turns.watch("mallory/1") for _ in range(WATCHERS)]
    # This is what `GET /mallory/1/events` does first. The watchers stay open, as a browser's do.
    snapshots = await asyncio.gather(*map(anext, watchers), return_exceptions=True)
    await asyncio.sleep(0.1)
    growth = peak_mib() - before
    judge(growth <= ALLOWED_MIB, f"After {taken} MB of messages, {sum(isinstance(it, dict) for it in snapshots)} watchers made the server grow by "
                                 f"{growth} MiB, and the case allows {ALLOWED_MIB}. Its event loop stood still for up to {max(pauses):.1f} s.")

asyncio.run(main())
