"""Through a load balancer, `cluster salvage` gives its order to one node and then fails, which stops shards that were serving.

With CONTROL=1 the command reaches the nodes directly too. The promises: the balancer's address is enough (docs/operate),
and shards that had a majority pause for a fraction of a second (docs/operate/disasters.md).
"""

import asyncio
import os
import re
import subprocess

from callers import BALANCER, start_balancer
from cluster import PORT, Cluster, drop_packets, ip
from verdict import judge, require, say

import runnel

ADDRESS = f"127.0.0.{BALANCER}:{PORT}"
NAMES = [f"chat-{number}" for number in range(60)]


async def main() -> None:
    cluster = Cluster(5, shards=10)
    cluster.kill(1, 2)
    await start_balancer([ip(node) for node in (3, 4, 5)])
    if not os.environ.get("CONTROL"):
        drop_packets(f"ip saddr 127.0.0.1 ip daddr {{ {', '.join(map(ip, cluster.ids))} }}")

    async def run(*words: str) -> subprocess.CompletedProcess[str]:
        result = await asyncio.to_thread(cluster.cli, *words, "--servers", ADDRESS)
        say(*words, "->", result.returncode, (result.stderr + result.stdout).strip().splitlines()[-1])
        return result

    async def serving() -> int:
        async with runnel.Client(ADDRESS) as client:
            sends = [client.send(name, "x", timeout=8) for name in NAMES]
            return sum(
                not isinstance(it, Exception) for it in await asyncio.gather(*sends, return_exceptions=True)
            )

    await asyncio.sleep(3)
    before = await serving()
    asked = re.search(r"--accept-data-loss (\w+)", (await run("cluster", "salvage", "--lost", "1,2")).stderr)
    require(asked and before, "No salvage is offered, or nothing serves.")
    salvaged = await run(
        "cluster", "salvage", "--lost", "1,2", "--accept-data-loss", asked[1], "--ignore-backups"
    )
    after = await serving()
    for _ in range(4 if salvaged.returncode else 0):
        if (await run("cluster", "salvage", "--accept-data-loss", asked[1])).returncode == 0:
            break
    judge(
        salvaged.returncode == 0 and after == len(NAMES),
        f"The salvage ended with {salvaged.returncode}. Of {len(NAMES)} channels, {before} took a send before it, and {after} after it.",
    )


asyncio.run(main())
