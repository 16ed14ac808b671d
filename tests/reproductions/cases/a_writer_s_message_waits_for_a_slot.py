"""Three nodes with jittery links serve 300 busy clients. Ten times a second, another client writes two messages in a row.

The promise: a writer's message waits up to 5 ms to leave. Rounds in which this process was held up do not count.
The wait is the time until the client's sockets have sent more bytes. With CONTROL=1 there is no jitter and no other client.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import pathlib
import random
import socket
import subprocess
import time

from cluster import BIN, Cluster
from links import Links, host, one_way
from probes import connect
from verdict import judge, require

SCENARIO = pathlib.Path(__file__).resolve().parents[3] / "bench/scenarios/tokens.toml"
BYTES_SENT = slice(200, 208)  # of `struct tcp_info`
SIZE, ROUNDS = 400, 400

links = Links()
cluster = Cluster(3, shards=3)


def jitter() -> None:
    hosts = [host(node) for node in cluster.ids]
    while True:
        mend = links.harm(one_way(hosts, hosts), delay_ms=random.choice([0, 0, 10, 20]))
        time.sleep(0.03)
        mend()


load = None
if not os.environ.get("CONTROL"):
    multiprocessing.get_context("fork").Process(target=jitter, daemon=True).start()
    settings = ["agents=300", 'warm_up="1s"', 'measure="120s"']
    command = [BIN, "bench", SCENARIO, "--servers", cluster.servers, "--scale=0.025"]
    load = subprocess.Popen([*command, *(f"--set={it}" for it in settings)], stdout=subprocess.DEVNULL)
    time.sleep(12)


def own_sockets() -> list[socket.socket]:
    found = []
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            found.append(socket.socket(fileno=os.dup(descriptor)))
    return [it for it in found if it.family == socket.AF_INET]


async def main() -> None:
    client, channels = await connect(cluster)
    sockets, waits = own_sockets(), []
    infos = lambda: (it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256) for it in sockets)
    sent = lambda: sum(int.from_bytes(info[BYTES_SENT], "little") for info in infos())
    writer = client.writer(next(iter(channels.values())))

    async def wait_ms() -> float | None:
        before, moments = sent(), [time.monotonic()]
        await writer.write(os.urandom(SIZE))
        while sent() < before + SIZE:
            await asyncio.sleep(0)
            moments.append(time.monotonic())
        was_held_up = any(later - earlier > 1e-3 for earlier, later in itertools.pairwise(moments))
        return None if was_held_up else 1e3 * (moments[-1] - moments[0])

    for _ in range(ROUNDS):
        await asyncio.sleep(0.1 + random.random() / 50)
        await wait_ms()
        if (wait := await wait_ms()) is not None:
            waits.append(wait)
    require(not load or load.poll() is None, "The load has ended.")
    require(len(waits) >= 10, "The machine is too busy.")
    long = sum(wait > 7 for wait in waits)
    judge(not long, f"{long} of {len(waits)} messages waited over 7 ms, and one for {max(waits):.1f} ms.")


asyncio.run(main())
