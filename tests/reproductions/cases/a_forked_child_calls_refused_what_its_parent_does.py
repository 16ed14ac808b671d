"""A delete, a suspend and a commit that have not left at a fork are `Refused` in the child, and the parent then carries them out.

Refused means that a call has had no effect and never will. CONTROL=1 makes only a send, which is unknown in the child.
"""

import asyncio
import os

from cluster import Cluster
from verdict import judge, require

import runnel


async def main() -> None:
    client = await runnel.Client(Cluster(1, shards=1).servers)
    for name in "abc":
        await client.send(name, "hello")
    hold = await client.attach("c")
    message = await hold.next()
    calls = {"send": client.send("d", "hello")}
    if not os.environ.get("CONTROL"):
        calls["delete"] = client.delete("a", force=True)
        calls["suspend"] = client.suspend("b", 3600)
        calls["commit"] = hold.commit(message)
    reading, writing = os.pipe()
    if not os.fork():
        seen = {
            name: type(call.exception()).__name__ if call.done() else "pending"
            for name, call in calls.items()
        }
        os.write(writing, str(seen).encode())
        os._exit(0)
    seen = os.read(reading, 1000).decode()
    await asyncio.gather(*calls.values())
    require("pending" not in seen, seen)
    judge("Refused" not in seen, f"All calls took effect in the parent. The child was told {seen}.")


asyncio.run(main())
