"""One worker goes round 70 pools and takes one loan from each, while their channels keep getting messages."""
# POOLS=64 is the control.
import asyncio, collections, os

from cluster import Cluster
from probes import connect
from verdict import judge

POOLS, CHANNELS, ROUNDS = int(os.environ.get("POOLS", 70)), 4, 12


async def main():
    client, _ = await connect(Cluster(3, shards=1))
    names = [f"tenant{pool:03}/{n}" for pool in range(POOLS) for n in range(CHANNELS)]
    for name in names:
        await client.append(name, [b"job"] * 50)
    lent = collections.Counter()
    for _ in range(ROUNDS):
        for tenant in range(POOLS):
            async with client.join(prefix=f"tenant{tenant:03}/", concurrency=1, turn=1) as pool:
                async with await anext(pool) as loan:
                    lent[loan.channel] += 1
                    await loan.commit(await loan.next())
            await client.send(loan.channel, b"job")
    judge(len(lent) == len(names), f"After {ROUNDS} loans from each of {POOLS} pools of {CHANNELS} channels, "
                                   f"{len(names) - len(lent)} of {len(names)} channels had had none.")

asyncio.run(main())
