"""Two zones are lost while one of two nodes in the third is being drained, and the salvage gives the other a removed witness."""
import asyncio, os
from cluster import addr
from operator_steps import founded_by_init, salvage
from probes import connect, failing, probe_until_served
from verdict import judge, say


async def main():
    cluster = founded_by_init(4, shards=10, zone=lambda node: "abccabc"[node - 1])
    client, channels = await connect(cluster)
    # The salvage gives the control group to the survivor that has most replicas, which here is the one that is being drained.
    nodes = sorted((it for it in cluster.status()["nodes"] if it["zone"] == "c"), key=lambda it: (len(it["replicas"]), it["node"]))
    other, drained = (next(node for node in cluster.ids if addr(node) == it["address"]) for it in (nodes[0], nodes[-1]))
    if not os.environ.get("CONTROL"):
        cluster.cli("node", "drain", addr(drained), "--no-wait", check=True)
    lost = [node for node in cluster.ids if node not in (drained, other)]
    cluster.kill(*lost)
    await asyncio.sleep(5)

    result = await asyncio.to_thread(salvage, cluster, *map(addr, lost))
    say(f"The salvage ended with status {result.returncode}: {(result.stdout or result.stderr).splitlines()[-1]}")
    cluster.founders = [drained, other]
    for node in (5, 6, 7):
        cluster.start(node, join=True)
    stopped = failing(await probe_until_served(client, channels, 20))
    cluster.show_status()
    judge(result.returncode == 0 and not stopped,
          f"The salvage ended with status {result.returncode}. With three new nodes, {len(stopped)} of {len(channels)} shards took no send for 20 s more.")

asyncio.run(main())
