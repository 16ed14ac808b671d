"""A worker commits its job at once, while a read of that channel by the same client is slow. The loan overruns, and the commit is refused.

The promise (K48): another worker takes over only after a whole deadline without a commit or an `extend`. But the commit waits in the
client behind the read. With CONTROL=1 the bucket is well.
"""

import asyncio

from hung_history import with_hung_history
from verdict import judge

import runnel


async def main():
    cluster = await with_hung_history()
    async with runnel.Client(cluster.servers) as client:
        await client.send("chat", "job", topic="chats")
        pool = client.join(topic="chats", deadline=4)
        loan = await anext(aiter(pool))
        job = await loan.next()
        calls = [client.read("chat", topic="chats"), loan.commit(job)]
        _, committed = await asyncio.gather(*calls, return_exceptions=True)
    judge(committed is None, f"The commit ended with {committed!r}.")


asyncio.run(main())
