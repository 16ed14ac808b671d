"""One node's disk takes 100 ms for a read, and the other two are well. Clients ask for pages of old messages."""
import asyncio, os, time
import runnel
from cluster import Cluster, Knob, addr, scattered, shim
from probes import connect
from verdict import judge, say

# With MESSAGES=300 or READ_MS=0 the case passes.
READ_MS, MESSAGES, READERS = (int(os.environ.get(*it)) for it in [("READ_MS", 100), ("MESSAGES", 130), ("READERS", 1)])


async def main():
    slow = {node: Knob() for node in [1, 2, 3]}
    cluster = Cluster(3, shards=1, env=lambda node: scattered(shim(SHIM_READ=slow[node]), 22))
    client, _ = await connect(cluster)
    await client.append("chat", [b"word"] * MESSAGES)
    await asyncio.sleep(12)

    async def counts(name):
        return {node: (await runnel.node_status(addr(node))).counters[name] for node in cluster.ids}

    await client.inspect("chat")
    leader = client.locate("chat").leader
    moved = sum((await counts("handovers")).values())
    slow[leader].set(READ_MS * 1000)

    async def read(reader):
        began = time.time()
        try:
            outcome = len((await reader.read("chat", limit=MESSAGES)).messages)
        except runnel.Error as error:
            outcome = error.code.name
        return outcome, round(time.time() - began)

    readers, outcomes = [runnel.Client(cluster.servers) for _ in range(READERS)], []
    for _ in range(3):
        outcomes += await asyncio.gather(*map(read, readers))
    slow[leader].set(0)
    say("Outcomes and their seconds:", sorted(set(outcomes), key=str))
    failed, moved = sum(outcome != MESSAGES for outcome, _ in outcomes), sum((await counts("handovers")).values()) - moved
    judge(not failed, f"{failed} of {len(outcomes)} reads failed beside two healthy replicas, and shards were handed over {moved} times.")

asyncio.run(main())
