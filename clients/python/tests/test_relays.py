"""Reaching real nodes through a load balancer, or through each other."""

from __future__ import annotations

import asyncio
import os
import signal
import subprocess
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

import pytest
from cluster import PATIENCE, PROGRAM, Cluster, until
from proxy import proxy

import runnel
from runnel._connection import Dialer


@pytest.fixture(params=["plain", "with TLS and tokens"])
def own_cluster(
    request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> Iterator[Cluster]:
    def command(words: str) -> str:
        return subprocess.check_output([PROGRAM, *words.split()], cwd=tmp_path, text=True)

    if request.param != "plain":
        command("certs create 127.0.0.1 --dir certs")
        command("token add-key")
        monkeypatch.setenv("RUNNEL_TLS", str(tmp_path / "certs/127.0.0.1"))
        monkeypatch.setenv("RUNNEL_TOKEN_KEYS", str(tmp_path / "token-keys.json"))
        monkeypatch.setenv("RUNNEL_TLS_CA", str(tmp_path / "certs/ca.pem"))
        monkeypatch.setenv("RUNNEL_TOKEN", command("token create tester --admin --topic *").strip())
    with Cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def hidden(monkeypatch: pytest.MonkeyPatch) -> set[str]:
    """The addresses at which the client's attempts to connect hang, as if a firewall dropped them."""
    addresses: set[str] = set()
    dial = Dialer.dial

    async def dial_unless_hidden(self: Dialer, address: str, protocol: asyncio.BaseProtocol) -> None:
        await (asyncio.Event().wait() if address in addresses else dial(self, address, protocol))

    monkeypatch.setattr(Dialer, "dial", dial_unless_hidden)
    return addresses


async def conversations(client: runnel.Client) -> Callable[[], Awaitable[None]]:
    """Attaches channels in every shard. The result sends on each, and expects each message exactly once."""
    names = [f"chat-{os.urandom(4).hex()}" for _ in range(40)]
    holds = await asyncio.gather(*map(client.attach, names))

    async def converse(name: str, hold: runnel.Hold) -> None:
        for position in await asyncio.gather(*(client.send(name, "hello") for _ in range(3))):
            assert (await asyncio.wait_for(anext(aiter(hold)), PATIENCE)).position == position
        await hold.commit(position)

    async def converse_on_all() -> None:
        await asyncio.gather(*map(converse, names, holds))

    return converse_on_all


async def relayed_by(address: str, node: int) -> int:
    status = await runnel.node_status(address, node=node, timeout=PATIENCE)
    assert status.node == node
    return status.counters["relayed_connections"]


async def test_behind_a_balancer_conversations_survive_the_loss_of_leaders_and_relays(
    own_cluster: Cluster, hidden: set[str], clean_loop: None
) -> None:
    hidden.update(own_cluster.servers)
    async with proxy(own_cluster.servers) as address, runnel.Client(address, timeout=PATIENCE) as client:
        converse = await conversations(client)
        await converse()
        # Every node leads some shards, and the balancer makes each a relay in turn.
        for node in (1, 2, 3):
            own_cluster.kill(node)
            await converse()
            own_cluster.start(node)
            await asyncio.to_thread(own_cluster.wait)
            await converse()
            await relayed_by(address, node)
        own_cluster.signal(1, signal.SIGSTOP)
        await converse()
        own_cluster.signal(1, signal.SIGCONT)


async def test_the_direct_path_takes_over_when_it_returns(
    cluster: Cluster, hidden: set[str], clean_loop: None
) -> None:
    hidden.update(cluster.servers[1:])
    async with cluster.client() as client:
        converse = await conversations(client)
        await converse()
        await until(lambda: relayed_by(cluster.servers[0], 1))
        hidden.clear()

        async def is_direct() -> bool:
            await converse()
            return await relayed_by(cluster.servers[0], 1) == 0

        await until(is_direct)
        await converse()


async def test_a_question_for_an_unknown_node_is_not_put_to_the_relay(cluster: Cluster) -> None:
    with pytest.raises(runnel.Refused, match="knows no node 9"):
        await runnel.vouch(cluster.servers[0], node=9, timeout=PATIENCE)


async def test_a_relay_is_found_although_the_balancer_leads_to_it_only_once(
    cluster: Cluster, hidden: set[str], clean_loop: None
) -> None:
    hidden.update(cluster.servers[1:])
    async with proxy(cluster.servers) as address, runnel.Client(address, timeout=PATIENCE) as client:
        await client.ready()
        hidden.add(address)
        await (await conversations(client))()
