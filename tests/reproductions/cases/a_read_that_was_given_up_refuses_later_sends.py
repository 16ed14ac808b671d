"""A program gives up a slow read with `asyncio.wait_for`, and goes on without the history. Its next send to that channel is refused.

docs/operate/cold-history.md: sends go on while the bucket fails. A send waits for its client's earlier reads so that they do not see
it, but nobody can see this read's answer any more. With CONTROL=1 the bucket is well.
"""

import asyncio
import contextlib

from hung_history import with_hung_history
from verdict import judge

import runnel


async def main():
    cluster = await with_hung_history()
    async with runnel.Client(cluster.servers) as client:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(client.read("chat", topic="chats"), 0.5)
        [sent] = await asyncio.gather(
            client.send("chat", "hello", topic="chats", timeout=5), return_exceptions=True
        )
    judge(isinstance(sent, runnel.Position), f"The send ended with {sent!r}.")


asyncio.run(main())
