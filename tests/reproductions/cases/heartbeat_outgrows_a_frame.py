"""Three nodes have very many shards, and more and more topics with a limit, until there are 250."""
import asyncio, os
import runnel
from cluster import Cluster
from probes import failing, probe_until_served, tally
from verdict import judge, say


async def main():
    cluster = Cluster(3, shards=int(os.environ.get("SHARDS", 1500)))
    client = runnel.Client(cluster.servers)
    channels = {n: f"probe{n}" for n in range(100)}
    say("At the start:", tally(await probe_until_served(client, channels, 30)))
    for at in range(0, 250, 50):
        made = [client.admin.create_topic(f"t{n}", max_channels=1000, timeout=30) for n in range(at, at + 50)]
        errors = [it for it in await asyncio.gather(*made, return_exceptions=True) if it]
        await asyncio.sleep(3)
        outcomes = await probe_until_served(client, channels, 10)
        say(f"With {at + 50} topics, of which {len(errors)} have just failed:", tally(outcomes), cluster.rss_mib())
        if errors or failing(outcomes):
            say(cluster.log(1, 5))
            judge(False, f"With {at + 50} topics that have a limit, the cluster stopped serving.")
    judge(True, "The cluster serves with 250 topics that have a limit.")

asyncio.run(main())
