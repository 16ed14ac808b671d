"""Every round trip between three nodes takes two seconds. Sends may wait for over 10 s, but nothing is lost."""
import asyncio
from assumptions import RecordingClient, conclude, flaws_afterwards
from cluster import Cluster
from links import Links
from probes import connect, failing, probe, tally
from verdict import say

ROUND_TRIP, ROUNDS = 2000, 3


async def main():
    links, cluster = Links(), Cluster(3, shards=12)
    client, channels = await connect(cluster, RecordingClient)
    mend = links.slow_down(cluster.ids, ROUND_TRIP)
    await asyncio.sleep(30)
    late = []
    for _ in range(ROUNDS):
        outcomes = await probe(client, channels, 10)
        say("Sends that were given 10 s:", tally(outcomes))
        late += [outcomes[shard] for shard in failing(outcomes)]
    flaws = [f"A send ended with {code}" for code in set(late) - {"DEADLINE", "UNAVAILABLE"}]
    # Shards serve on and off, so no moment's status is sure to name one. The simulator's `slow_links` judges that.
    cluster.show_status()
    mend()
    flaws += await flaws_afterwards(client, channels)
    conclude(flaws, f"{len(late)} of {ROUNDS * len(channels)} sends were not acknowledged within 10 s.")

asyncio.run(main())
