"""A plain TCP load balancer, set up as docs/operate asks: `python3 -m auditor.balancer HOST...`.

It gives each connection to the next node whose `/readyz` answered at the last check, and knows nothing of the protocol.
"""

import asyncio
import contextlib
import itertools
import sys

from .caller import TROUBLE

HOST = "127.0.0.5"
ADDRESS = f"{HOST}:7400"
CHECK_PERIOD = 2


async def get(host, route, source):
    """The status and the text of a node's answer to a GET, or None and nothing."""
    with contextlib.suppress(*TROUBLE, IndexError):
        async with asyncio.timeout(CHECK_PERIOD):
            reader, writer = await asyncio.open_connection(host, 7480, local_addr=(source, 0))
            with contextlib.closing(writer):
                writer.write(f"GET {route} HTTP/1.0\r\nHost: {host}:7480\r\n\r\n".encode())
                answer = await reader.read()
        return int(answer.split()[1]), answer.decode()
    return None, ""


async def copy(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()


async def main(hosts):
    ready, turns = hosts, itertools.count()

    async def forward(reader, writer):
        opening = asyncio.open_connection(ready[next(turns) % len(ready)], 7400, local_addr=(HOST, 0))
        try:
            node_reader, node_writer = await asyncio.wait_for(opening, CHECK_PERIOD)
        except TROUBLE:
            return writer.close()
        await asyncio.gather(copy(reader, node_writer), copy(node_reader, writer))

    await asyncio.start_server(forward, HOST, 7400, backlog=4096)
    while True:
        _, *answers = await asyncio.gather(asyncio.sleep(CHECK_PERIOD), *(get(host, "/readyz", HOST) for host in hosts))
        # Like most balancers, it tries every node when none is ready.
        ready = [host for host, (status, _) in zip(hosts, answers) if status == 200] or hosts


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))
