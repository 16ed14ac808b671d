"""A real cluster of processes on this machine, for the tests and the benchmark."""

from __future__ import annotations

import asyncio
import contextlib
import inspect
import os
import random
import signal
import socket
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import runnel

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.environ.get("RUNNEL") or str(ROOT / "target/debug/runnel")
# How long a test waits for something that should happen at once.
PATIENCE = 60.0
FOUNDERS = 3
# The status with which a node ends that has been removed.
REMOVED = 5
PORT_BLOCK = 100

_unused_ports = range(0)


async def until(condition: Callable[[], object | Awaitable[object]]) -> None:
    """Waits until the condition holds."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + PATIENCE
    while not (await value if inspect.isawaitable(value := condition()) else value):
        assert loop.time() < deadline, "the condition never held"
        await asyncio.sleep(0.005)


@contextlib.asynccontextmanager
async def child(*command: str | Path, **options: Any) -> AsyncIterator[asyncio.subprocess.Process]:
    """A process that has ended, with its pipes closed, when the block ends."""
    process = await asyncio.create_subprocess_exec(*command, **options)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        if process.stdin:
            process.stdin.close()
        await process.communicate()


def free_ports(count: int) -> range:
    """Consecutive ports that no other test is given for as long as this process runs.

    A UDP socket on the first port of a block reserves the block, as in crates/bench/src/cluster/addresses.rs.
    The blocks lie below the ports of outgoing connections, so that a node can restart on its own port,
    and above 10080, to which Chromium refuses to connect.
    """
    global _unused_ports
    assert count <= PORT_BLOCK
    while True:
        with contextlib.suppress(OSError):
            if len(_unused_ports) < count:
                first = random.SystemRandom().randrange(10_100, 32_000, PORT_BLOCK)
                with socket.socket(type=socket.SOCK_DGRAM) as reservation:
                    reservation.bind(("127.0.0.1", first))
                    # The descriptor stays open until the process ends.
                    reservation.detach()
                _unused_ports = range(first, first + PORT_BLOCK)
            ports, _unused_ports = _unused_ports[:count], _unused_ports[count:]
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return ports


def found_cluster(address: str) -> None:
    """Founds a cluster of a new node and those that it names."""
    command = [PROGRAM, "cluster", "init", "--deadline", "60s", "--servers", address]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Cluster:
    def __init__(self, folder: Path, shards: int | None = 6) -> None:
        self.servers = [f"127.0.0.1:{port}" for port in free_ports(FOUNDERS)]
        self._folder, self._shards = folder, shards
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, node: int) -> None:
        command = [PROGRAM, "serve", "--listen", self.servers[node - 1]]
        command += ["--data", str(self._folder / f"node-{node}")]
        if node <= FOUNDERS:
            command += ["--peers", ",".join(self.servers[:FOUNDERS])]
            command += ["--shards", str(self._shards)] if self._shards else []
        else:
            command += ["--join", ",".join(self.servers[: node - 1])]
        with open(self._folder / f"node-{node}.log", "ab") as log:
            self._processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def join(self) -> int:
        """Starts a new node at an address that no node has had, and gives its id."""
        # A new list, so that clients that were given the old one don't learn of the node this way.
        self.servers = [*self.servers, f"127.0.0.1:{free_ports(1)[0]}"]
        self.start(len(self.servers))
        return len(self.servers)

    def remove(self, node: int) -> None:
        """Drains and removes a node, and waits until it has stopped by itself."""
        command = [PROGRAM, "node", "remove", str(node)]
        subprocess.run(command, env=self.environment(), check=True, timeout=PATIENCE)
        assert self._processes[node].wait(PATIENCE) == REMOVED
        del self._processes[node]

    def kill(self, node: int) -> None:
        process = self._processes.pop(node)
        process.kill()
        process.wait()

    def signal(self, node: int, number: signal.Signals) -> None:
        self._processes[node].send_signal(number)

    def wait(self) -> None:
        """Until every node serves and has caught up."""
        command = [PROGRAM, "cluster", "wait", "--allow-small", "--timeout", "60s"]
        subprocess.run(command, env=self.environment(), check=True)

    def environment(self) -> dict[str, str]:
        return {**os.environ, "RUNNEL_SERVERS": ",".join(self.servers)}

    def client(self, name: str = "") -> runnel.Client:
        return runnel.Client(self.servers, name=name, timeout=PATIENCE)

    def __enter__(self) -> Cluster:
        try:
            for node in (1, 2, 3):
                self.start(node)
            found_cluster(self.servers[0])
            self.wait()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node in list(self._processes):
            self.kill(node)
