"""Runs in an empty environment into which only the wheels and pytest have been installed."""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest

import runnel.blocking
from runnel.testing import LocalCluster

PATIENCE = 60

OWNER = """
import time
from runnel.testing import LocalCluster

cluster = LocalCluster()
cluster.restart(2)
print(cluster.servers, flush=True)
time.sleep(600)
"""


def until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.02)


def is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def test_two_clusters_run_side_by_side_and_one_survives_faults(
    runnel_cluster: LocalCluster, fresh_runnel_cluster: LocalCluster
) -> None:
    cluster = fresh_runnel_cluster
    with runnel.blocking.Client(cluster.servers, timeout=PATIENCE) as client:
        client.send("chat", "one")
        cluster.kill(1)
        assert not is_listening(cluster.servers.split(",")[0])
        client.send("chat", "two")
        cluster.restart(1)
        cluster.wait()
        cluster.pause(2)
        client.send("chat", "three")
        cluster.resume(2)
        assert [message.text for message in client.replay("chat")] == ["one", "two", "three"]
    with runnel.blocking.Client(runnel_cluster.servers, timeout=PATIENCE) as other:
        assert not other.inspect("chat").exists
    assert all(is_listening(url.removeprefix("http://")) for url in cluster.urls)


def test_a_killed_test_runner_leaves_neither_nodes_nor_data(tmp_path: Path) -> None:
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    command = [sys.executable, "-c", OWNER]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment, text=True) as owner:
        servers = owner.stdout.readline().strip().split(",")
        try:
            until(lambda: all(map(is_listening, servers)) and any(tmp_path.iterdir()))
        finally:
            owner.kill()
    until(lambda: not any(map(is_listening, servers)) and not any(tmp_path.iterdir()))


def test_a_cluster_that_cannot_start_says_why() -> None:
    with pytest.raises(RuntimeError, match="--nodes"):
        LocalCluster(nodes=0)
