"""Clients that come from an address of their own, so that links.py can harm each of them, and a balancer to put them behind."""
import asyncio, functools, json, os, random, ssl

import runnel
from cluster import HTTP_PORT, PORT
from runnel._connection import split_address

BALANCER = 9


def authorization():
    """The header that a cluster with tokens needs. The Python client reads the same variable."""
    return {"Authorization": f"Bearer {token}"} if (token := os.environ.get("RUNNEL_TOKEN")) else {}


@functools.cache
def tls():
    """For a cluster with TLS. Names are not checked, since the balancer's is in no certificate."""
    if authority := os.environ.get("RUNNEL_TLS_CA"):
        context = ssl.create_default_context(cafile=authority)
        context.check_hostname = False
        return context


def client_at(host, servers, **options):
    """The real Python client, which dials from 127.0.0.HOST."""
    client = runnel.Client(servers, name=f"host{host}", **options)

    async def dial(address, protocol):
        await asyncio.get_running_loop().create_connection(
            lambda: protocol, *split_address(address), local_addr=(f"127.0.0.{host}", 0), ssl=tls())
    client._engine.settings.dialer.dial = dial
    return client


async def request(host, node_ip, method, target, body=b"", headers={}, timeout=12):
    """Makes one HTTP request, and gives its headers and body. It raises `Refused` or `Unknown` as docs/build/http.md has them."""
    writer = None
    try:
        async with asyncio.timeout(timeout):
            reader, writer = await asyncio.open_connection(node_ip, HTTP_PORT, local_addr=(f"127.0.0.{host}", 0), ssl=tls())
            fields = {"Host": node_ip, "Connection": "close", "Content-Length": len(body)} | authorization() | headers
            writer.write(f"{method} {target} HTTP/1.1\r\n".encode()
                         + "".join(f"{name}: {value}\r\n" for name, value in fields.items()).encode() + b"\r\n" + body)
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            fields = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
            content = await reader.readexactly(int(fields.get("content-length", 0)))
            while "transfer-encoding" in fields and (size := int(await reader.readuntil(b"\r\n"), 16)):
                content += (await reader.readexactly(size + 2))[:-2]
    except (OSError, EOFError, TimeoutError):
        raise runnel.Unknown(runnel.Code.DEADLINE) if writer else runnel.Refused(runnel.Code.UNAVAILABLE)
    finally:
        if writer:
            writer.transport.abort()
    fields["status"] = status = int(first.split()[1])
    if status < 400:
        return fields, content
    failure = json.loads(content)
    kind = runnel.Refused if status < 500 or status in (501, 503) else runnel.Unknown
    raise kind(runnel.Code[failure["code"]], failure["error"])


async def events_of(host, node_ip, target):
    """Gives the fields of each server-sent event. It just ends if the request fails, or is silent for 10 s."""
    writer, text = None, b""
    try:
        reader, writer = await asyncio.wait_for(asyncio.open_connection(node_ip, HTTP_PORT, local_addr=(f"127.0.0.{host}", 0), ssl=tls()), 3)
        fields = "".join(f"{name}: {value}\r\n" for name, value in ({"Host": node_ip} | authorization()).items())
        writer.write(f"GET {target} HTTP/1.1\r\n{fields}\r\n".encode())
        is_ok = (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 10)).split()[1] == b"200"
        while is_ok and (size := int(await asyncio.wait_for(reader.readuntil(b"\r\n"), 10), 16)):
            *events, text = (text + (await asyncio.wait_for(reader.readexactly(size + 2), 10))[:-2]).split(b"\n\n")
            for event in events:
                yield {name: value.strip() for name, _, value in (line.partition(":") for line in event.decode().split("\n"))}
    except (OSError, EOFError, TimeoutError):
        pass
    finally:
        if writer:
            writer.transport.abort()


async def start_balancer(node_ips):
    """A plain TCP balancer without health checks. It gives each connection to a node at random."""
    async def copy(reader, writer):
        try:
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def handle(reader, writer):
        try:
            node_reader, node_writer = await asyncio.wait_for(
                asyncio.open_connection(random.choice(node_ips), PORT, local_addr=(f"127.0.0.{BALANCER}", 0)), 5)
        except (OSError, TimeoutError):
            return writer.close()
        await asyncio.gather(copy(reader, node_writer), copy(node_reader, writer))
    return await asyncio.start_server(handle, f"127.0.0.{BALANCER}", PORT)
