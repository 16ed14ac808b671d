"""A holder has a slow read and a send under way when its shard fails over. A pool takes its channel.

The promises (K14, K49): a library gets its hold back on reconnecting, and a pool leaves a held channel alone until its holder has been
gone for 3 s. But the reattach waits in the client behind the send, and that behind the read. With CONTROL=1 the bucket is well.
"""

import asyncio

from hung_history import with_hung_history
from verdict import judge

import runnel


async def main():
    cluster = await with_hung_history()
    async with runnel.Client(cluster.servers, timeout=30) as client, runnel.Client(cluster.servers) as other:
        await client.send("chat", "question", topic="chats")
        hold = await client.attach("chat", topic="chats")
        await hold.next()
        pool = other.join(topic="chats")
        lent = asyncio.ensure_future(anext(aiter(pool)))
        calls = [client.read("chat", topic="chats"), client.send("chat", "answer", topic="chats")]
        await asyncio.sleep(0.2)
        cluster.kill(client.locate("chat", topic="chats").leader)
        await asyncio.gather(asyncio.sleep(8), *calls, return_exceptions=True)
        await asyncio.sleep(1)
        is_lent, lost = lent.done(), hold.lost
        judge(not is_lent and not lost, f"The pool got the channel: {is_lent}. The hold's end: {lost}.")


asyncio.run(main())
