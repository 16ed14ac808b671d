"""A lease outlasts its channel, which expires or is deleted. Somebody then deletes the name, and the channel gets a new life."""
import asyncio
from cluster import Cluster
from modes import outcome
from probes import connect
from verdict import judge, require, say


async def main():
    client, _ = await connect(Cluster(3, shards=3))
    await client.admin.create_topic("brief", idle=1)
    lost = []
    for name in "expired", "deleted":
        position = await client.send(name, b"first life", topic="brief")
        lease = await client.lease(name, 600, topic="brief")
        await lease.commit(position)
        await (asyncio.sleep(3) if name == "expired" else client.delete(name, topic="brief"))
        require(not (await client.inspect(name, topic="brief")).exists, "The channel did not go.")
        deletion, _ = await outcome(client.delete(name, topic="brief"))
        await client.send(name, b"second life", topic="brief")
        code, _ = await outcome(lease.follow(wait=1))
        say(f"After the channel was {name}, the delete got {deletion}, and the lease's next follow {code}.")
        lost += [name] * (code != "ok")
    judge(not lost, f"{len(lost)} of 2 leases of 600 s ended with no detach, attach or lapse.")

asyncio.run(main())
