"""An event stream's reader falls behind and stops reading. Another then opens the same stream at its end, on the same node."""
import asyncio, os, socket, subprocess, time
import cluster as harness
import runnel
from cluster import HTTP_PORT, Cluster, ip
from verdict import judge, require, say

# A long stream of small events, such as an agent's log.
MESSAGES, PER_APPEND = int(os.environ.get("MESSAGES", 4_000_000)), 5_000


def with_http(node, command, **options):
    return NodeProcess(node, [*command, "--http", f"{ip(node)}:{HTTP_PORT}"], **options)


NodeProcess, harness.NodeProcess = harness.NodeProcess, with_http


async def open_events(name, receive_bytes=None):
    connection = socket.socket()
    if receive_bytes:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_bytes)
    connection.connect((ip(1), HTTP_PORT))
    connection.sendall(f"GET /v1/stream/{name}?offset=now&live=sse HTTP/1.1\r\nHost: {ip(1)}\r\n\r\n".encode())
    connection.setblocking(False)
    await receive_until(connection, b"upToDate")
    return connection


async def receive_until(connection, wanted):
    received = b""
    while wanted not in received:
        piece = await asyncio.get_running_loop().sock_recv(connection, 4096)
        require(piece, f"The event stream ended with {received[-200:]}.")
        received += piece


async def read_slowly(connection):
    """It takes 40 kB a second, so the node does not cut it off."""
    while await asyncio.get_running_loop().sock_recv(connection, 4096):
        await asyncio.sleep(0.1)


async def wait_of_a_new_reader(client, name, has_slow_reader):
    await client.append(name, content_type="text/plain", topic="streams")
    if has_slow_reader:
        behind = await open_events(name, 4096)
        slow = asyncio.create_task(read_slowly(behind))
        await asyncio.sleep(0.5)
    for _ in range(MESSAGES // PER_APPEND):
        await client.append(name, [b"a token "] * PER_APPEND, topic="streams")
    if has_slow_reader:
        require(slow.cancel(), "The slow reader was cut off.")
    await asyncio.sleep(1)
    reader = await open_events(name)
    await asyncio.sleep(0.05)
    await client.send(name, "NEWS", topic="streams")
    began = time.time()
    await receive_until(reader, b"NEWS")
    say(f"{name}: the new reader got an acknowledged message after {time.time() - began:.3f} s.")
    return time.time() - began


async def main():
    cluster = Cluster(3, shards=6)
    async with runnel.Client(cluster.servers) as client:
        alone = await wait_of_a_new_reader(client, "alone", False)
        require(alone < 0.25, f"The reader waited {alone:.1f} s without a slow one.")
        beside = await wait_of_a_new_reader(client, "beside-a-stalled-reader", True)
    judge(beside < 1, f"A reader at the stream's end waited {beside:.1f} s for a message beside a stalled reader, and {alone:.3f} s alone.")

asyncio.run(main())
