"""Compares the replicas of every shard at the end of an act. The recorders see only leaders."""

import asyncio
import os
import shutil
import signal
import subprocess
import tempfile

from .cluster import Cluster

NOT_COMPARED = 4
ATTEMPTS = 3


def compare_snapshots(cluster: Cluster) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory(dir=cluster.folder) as root:
        copies = {node: f"{root}/{node.host}" for node in cluster.nodes}
        for node in copies:
            node.process.send_signal(signal.SIGSTOP)
        for node, copy in copies.items():
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            shutil.copytree(node.data, copy, ignore=shutil.ignore_patterns("reserve", "set-aside"))
        for node in copies:
            node.process.send_signal(signal.SIGCONT)
        return subprocess.run([cluster.runnel, "compare", *copies.values()], capture_output=True, text=True)


async def compare_replicas(cluster: Cluster) -> None:
    for _ in range(ATTEMPTS):
        compared = await asyncio.to_thread(compare_snapshots, cluster)
        await cluster.whole()
        if compared.returncode != NOT_COMPARED:
            break
    # That node may not have found what has been done to its disk.
    is_excused = compared.returncode == NOT_COMPARED and f"/{cluster.damaged.host}:" in compared.stderr
    said = compared.stdout + compared.stderr if compared.returncode and not is_excused else ""
    cluster.record.expect("nodes", "the replicas of every shard are equal", "", said)
