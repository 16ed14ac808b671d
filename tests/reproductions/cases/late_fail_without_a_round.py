"""An operator skips the message that a lease is working on, and the lease then fails it without naming its round."""
import asyncio
import runnel
from cluster import Cluster
from probes import connect
from verdict import judge, require, say


async def attempts_after_a_late_fail(client, channel, names_round):
    first = await client.send(channel, "skipped")
    await client.send(channel, "innocent")
    lease = await client.lease(channel)
    taken = await lease.follow(max_bytes=1)
    require(len(taken.messages) == 1, "The lease should have taken one message.")
    await client.skip(channel, first)
    try:
        await lease.fail(round=taken.held.round if names_round else None)
    except runnel.Refused as error:
        say("The fail was refused with", error.code.name)
    return (await client.lease(channel)).held.paused.attempts


async def main():
    client, _ = await connect(Cluster(3, shards=3))
    require(await attempts_after_a_late_fail(client, "careful", True) == 0, "Even a fail that named its round was counted.")
    attempts = await attempts_after_a_late_fail(client, "careless", False)
    judge(attempts == 0, f"The message after the skipped one, which nobody had been given, had {attempts} attempts.")

asyncio.run(main())
