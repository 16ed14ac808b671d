"""Six nodes under a steady load, each of which reads a `/proc/stat` of its own, as a virtual machine does."""

import collections
import os
import pathlib
import subprocess
import threading
import time

import cluster as harness
from verdict import SCRATCH, require

PROGRAM = harness.BIN
SCENARIO = pathlib.Path(__file__).resolve().parents[3] / "bench/scenarios/tokens.toml"
HANDS_OVER = "hands its shards over: it has been short of CPU"


class Hosts:
    """`steal` is the share of each node's cores that its host is said to take. The nodes lose no CPU by it."""

    def __init__(self, nodes: int = 6) -> None:
        self.steal = dict.fromkeys(range(1, nodes + 1), 0.0)
        self.files = {node: open(f"{SCRATCH}/memory/stat{node}", "wb") for node in self.steal}
        threading.Thread(target=self.count_ticks, daemon=True).start()
        wrapper = pathlib.Path(SCRATCH, "on-a-host")
        script = f'mount --bind $STAT /proc/stat && exec {PROGRAM} "$@"'
        wrapper.write_text(f"#!/bin/sh\nexec unshare -m sh -c '{script}' sh \"$@\"\n")
        wrapper.chmod(0o755)
        env = lambda node: {"STAT": self.files[node].name}
        self.cluster = harness.Cluster(
            nodes, shards=4 * nodes, zone=lambda node: f"z{node % 3}", env=env, start=False, inits=False
        )
        harness.BIN = str(wrapper)
        for node in self.cluster.ids:
            self.cluster.start(node)
            # Machines do not start within the same few milliseconds.
            time.sleep(1 / nodes)
        harness.BIN = PROGRAM
        self.cluster.init()
        require(self.cluster.comes_to_rest(), "The cluster did not start.")

    def count_ticks(self) -> None:
        stolen, last = dict.fromkeys(self.steal, 0.0), (began := time.monotonic())
        while True:
            now = time.monotonic()
            for node, file in self.files.items():
                stolen[node] += 100 * (now - last) * self.steal[node]
                half = int(100 * (now - began) - stolen[node]) // 2
                row = f"{half:012} 0 0 {half:012} 0 0 0 {int(stolen[node]):012} 0 0\n"
                rows = "".join(f"cpu{core} {row}" for core in range(os.cpu_count() or 1))
                os.pwrite(file.fileno(), rows.encode(), 0)
            last = now
            time.sleep(0.01)

    def load(self, per_second: int) -> subprocess.Popen[bytes]:
        settings = ["agents=60", 'warm_up="1s"', 'measure="300s"', "classes.answers.channels=300_000"]
        command = [PROGRAM, "bench", SCENARIO, "--servers", self.cluster.servers]
        command += [f"--scale={per_second / 2e6}", *(f"--set={it}" for it in settings)]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def leaders(self) -> collections.Counter[int]:
        """How many shards each node leads. It counts nodes as the cluster does."""
        return collections.Counter(shard.get("leader") for shard in self.cluster.status()["shards"][1:])

    def handovers(self) -> list[int]:
        """A node for each time that it has said that it is short of CPU."""
        logs = {node: self.cluster.log(node, 100_000) for node in self.cluster.ids}
        return [node for node, log in logs.items() for _ in range(log.count(HANDS_OVER))]
