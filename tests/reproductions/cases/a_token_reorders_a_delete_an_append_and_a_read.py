"""A client with an ordinary token pipelines a delete, an append that makes the channel anew, and a read. The cluster is idle.

docs/reference/protocol.md: calls take effect in their order. Only an overload lets a read go ahead of a send, or has a delete refuse
one (C9). CONTROL=1 uses an operator's token, which is not metered.
"""

import asyncio
import collections
import os

from cluster import BIN, Cluster, sh
from verdict import judge

import runnel


async def main() -> None:
    cluster = Cluster(3, shards=1, secure=True)
    os.environ.update(cluster.access)
    token = sh(f"cd {cluster.root} && '{BIN}' token create app --admin --topic default").strip()
    client = await runnel.Client(cluster.servers, token=None if os.environ.get("CONTROL") else token)
    seen: collections.Counter[str] = collections.Counter()
    for n in range(20):
        name = f"chat{n}"
        await client.send(name, "old")
        await asyncio.sleep(0.2)
        calls = client.delete(name, force=True), client.append(name, "new", mode="new"), client.read(name)
        answers = await asyncio.gather(*calls, return_exceptions=True)
        seen[", ".join(it.code.name if isinstance(it, runnel.Error) else "ok" for it in answers)] += 1
    judge(seen == {"ok, ok, ok": 20}, f"The delete, the append and the read got: {dict(seen)}.")


asyncio.run(main())
