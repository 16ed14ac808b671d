import asyncio

import runnel


async def greeting() -> bytes:
    received: asyncio.Queue[bytes] = asyncio.Queue()

    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        received.put_nowait(await reader.readexactly(7))
        writer.close()

    async with await asyncio.start_server(accept, "127.0.0.1", 0) as server:
        client = runnel.Client(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        try:
            return await asyncio.wait_for(received.get(), 60)
        finally:
            client.abort()


def test_the_installed_clients_core_greets_a_server() -> None:
    assert asyncio.run(greeting()) == b"RUNNELC"
