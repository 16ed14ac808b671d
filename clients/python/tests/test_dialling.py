"""How a client finds a node behind a name, and what it calls itself there."""

from __future__ import annotations

import asyncio
import os
import socket
from typing import Any

import pytest
from cluster import PATIENCE, Cluster

import runnel
from runnel._connection import Dialer


async def test_no_address_of_a_name_keeps_the_client_from_the_others(monkeypatch: pytest.MonkeyPatch) -> None:
    # The first listener's backlog is full, so it is silent, as a lost machine is. The last refuses.
    hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"]
    found = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (host, 0)) for host in hosts]
    with socket.create_server((hosts[0], 0), backlog=0) as full:
        port = full.getsockname()[1]
        with (
            socket.create_connection(full.getsockname()),
            socket.create_server((hosts[1], port)),
            socket.create_server((hosts[2], port)),
        ):
            monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
            reached: list[str] = []

            class Caller(asyncio.Protocol):
                def connection_made(self, transport: Any) -> None:
                    assert transport.get_extra_info("socket").getsockopt(
                        socket.IPPROTO_TCP, socket.TCP_NODELAY
                    )
                    reached.append(transport.get_extra_info("peername")[0])
                    transport.abort()

            dials = [Dialer().dial(f"brokers.test:{port}", Caller()) for _ in range(40)]
            await asyncio.wait_for(asyncio.gather(*dials), PATIENCE)
    # Either of these two may be a frozen node, which accepts connections and never answers.
    assert len(reached) == 40 and set(reached) == set(hosts[1:3])


async def test_a_client_without_a_name_is_shown_by_its_process_and_host(
    cluster: Cluster, clean_loop: None
) -> None:
    async with runnel.Client(cluster.servers, timeout=PATIENCE) as client, client.attach("unnamed"):
        holder = (await client.inspect("unnamed")).groups["default"].holder
    assert holder == f"{os.getpid()}@{socket.gethostname()[:60]}"


@pytest.mark.parametrize(("slow_lookup", "lookups"), [(0, 1), (PATIENCE, 2)])
async def test_only_a_slow_lookup_s_answer_serves_the_next_attempt(
    monkeypatch: pytest.MonkeyPatch, slow_lookup: float, lookups: int
) -> None:
    asked: list[str] = []

    def look_up(host: str, *_: object, **__: object) -> list[Any]:
        asked.append(host)
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", 0))]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr("runnel._connection.SLOW_LOOKUP", slow_lookup)
    dialer = Dialer()
    assert [await dialer._look_up("broker.test") for _ in range(2)] == [["127.0.0.1"]] * 2
    assert len(asked) == lookups
