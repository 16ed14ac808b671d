"""A holder uses up a message's attempts, and then calls `resume` itself."""
import asyncio
import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require


async def main():
    cluster = Cluster(3, shards=3)
    client, _ = await connect(cluster)
    await client.admin.create_topic("jobs", max_attempts=1)
    await client.send("job", b"poison", topic="jobs")

    async def is_parked():
        return (await client.inspect("job", topic="jobs")).groups["default"].paused.parked

    async with client.attach("job", topic="jobs") as hold:
        await hold.next()
        await hold.fail("poison")
        await asyncio.sleep(2)
        require(await is_parked(), "The channel was not parked.")
        try:
            await hold.resume()
        except runnel.Refused:
            pass
        judge(await is_parked(), "Only an operator may end a parking, and the holder called `resume`.")

asyncio.run(main())
