"""A caller that is 300 ms away posts a batch of 7 MiB over HTTP/2, and gets 408.

The promise (H24): a batch may have 8 MiB. But a request's window is 64 KiB, so no more arrives in a round trip, and a body has 30 s.
With CONTROL=1 the caller uses HTTP/1.1.
"""

import asyncio
import json
import os
import time

from cluster import HTTP_PORT, Cluster, ip
from proxies import Links
from verdict import judge

PROXY_PORT = HTTP_PORT + 1


async def main():
    cluster, links = Cluster(3, shards=3, secure=True), Links()
    links.client_round_trip = 0.3

    async def forward(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(ip(1), HTTP_PORT)
        await asyncio.gather(links._copy(reader, node_writer, False), links._copy(node_reader, writer, False))

    await asyncio.start_server(forward, ip(1), PROXY_PORT)
    with open("batch", "w") as file:
        file.writelines(json.dumps({"channel": f"c{n}", "body": "x" * 7_000}) + "\n" for n in range(1_000))
    began = time.time()
    curl = await asyncio.create_subprocess_exec(
        *["curl", "-s", "--http1.1" if os.environ.get("CONTROL") else "--http2", "--data-binary", "@batch"],
        *["-o", "answer", "-w", "%{http_code}", "--cacert", cluster.access["RUNNEL_TLS_CA"]],
        *[
            "-H",
            f"Authorization: Bearer {cluster.access['RUNNEL_TOKEN']}",
            f"https://{ip(1)}:{PROXY_PORT}/v1/batch",
        ],
        stdout=asyncio.subprocess.PIPE,
    )
    status = (await curl.communicate())[0].decode()
    judge(status == "200", f"The batch got {status} after {time.time() - began:.0f} s.")


asyncio.run(main())
