"""A client and its cluster's id, against real clusters of which one replaces another."""

from __future__ import annotations

import asyncio
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import PATIENCE, PROGRAM, found_cluster, free_ports

import runnel
from runnel import Code


class SingleNode:
    def __init__(self, folder: Path) -> None:
        self.address, self._folder = f"127.0.0.1:{free_ports(1)[0]}", folder
        self._start(folder / "first")
        found_cluster(self.address)

    def _start(self, data: Path) -> None:
        command = [PROGRAM, "serve", "--listen", self.address, "--shards", "2", "--data", str(data)]
        self._process = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def restore(self) -> None:
        self.kill()
        archive, data = self._folder / "archive", self._folder / "restored"
        backup = subprocess.check_output(
            [PROGRAM, "backup", "--json", "--to", archive, self._folder / "first"]
        )
        replace = ["--replace", json.loads(backup)["cluster"]]
        subprocess.run(
            [PROGRAM, "restore", *replace, "--from", archive, "--data", data, "--address", self.address],
            check=True,
        )
        self._start(data)


@pytest.fixture
def nodes(tmp_path: Path) -> Iterator[list[SingleNode]]:
    nodes = [SingleNode(tmp_path / name) for name in ("one", "other")]
    yield nodes
    for node in nodes:
        node.kill()


async def test_a_client_of_a_replaced_cluster_ends_with_all_that_it_has(nodes: list[SingleNode]) -> None:
    async with runnel.Client(nodes[0].address, timeout=PATIENCE) as client:
        hold = await client.attach("held")
        await asyncio.to_thread(nodes[0].restore)
        with pytest.raises(runnel.Error, match="a restore has replaced") as raised:
            await client.send("stale", "hello")
        assert raised.value.code == Code.WRONG_CLUSTER
        with pytest.raises(runnel.Error, match="WRONG_CLUSTER"):
            await anext(aiter(hold))
        with pytest.raises(runnel.Refused, match="WRONG_CLUSTER"):
            await client.ready()
    async with runnel.Client(nodes[0].address, timeout=PATIENCE) as client:
        assert (await client.send("stale", "again")).seq == 1


async def test_a_client_that_is_given_an_id_speaks_to_no_other_cluster(
    nodes: list[SingleNode], monkeypatch: pytest.MonkeyPatch
) -> None:
    ids = []
    for node in nodes:
        async with runnel.Client(node.address, timeout=PATIENCE) as client:
            ids.append(f"{(await client.ready()).id:016x}")
    for wanted in ids * 2:
        async with runnel.Client([node.address for node in nodes], cluster=wanted) as client:
            assert f"{(await client.ready(timeout=PATIENCE)).id:016x}" == wanted

    monkeypatch.setenv("RUNNEL_CLUSTER", ids[0])
    astray = runnel.Client(nodes[1].address, timeout=PATIENCE)
    with pytest.raises(runnel.Refused, match="WRONG_CLUSTER"):
        await astray.send("chat", "hello")
    await astray.close()
    for bad in ("12", "0" * 16, "g" * 16, f"{ids[0]}\n"):
        with pytest.raises(runnel.Refused, match="16 hexadecimal digits"):
            runnel.Client(nodes[0].address, cluster=bad)
