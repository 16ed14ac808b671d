#!/usr/bin/env python3
"""Prints a line of JSON each second, with the totals of this machine, its threads and its node. `table.py` reads them.

    sample.py [https://HOST:7480/metrics ca.pem] > machine-1.samples
"""

import json
import re
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

CPU = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRICS = re.compile(
    r"^runnel_(node_id|workers|sends_total|elections_total|handovers_total|rebalances_total|transfers_total"
    r"|shed_total|input_wait_seconds|short_of_cpu|losing_packets|disk_slower_than_peers|log_bytes_total"
    r"|worker_pause\w+|background_rest_millis_total|checkpoints_total|replicas\{[^}]*\}|node_state\{[^}]*\}"
    r"|(?:sync|live_delivery)_seconds_(?:sum|count)) (\S+)$",
    re.MULTILINE,
)
# Listing all sockets or processes costs more than the rest together.
SLOW_PERIOD_S = 5


def machine() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    totals = {name: int(count) / 100 for name, count in zip(CPU, ticks, strict=False)}
    names, counts = (row.split() for row in Path("/proc/net/snmp").read_text().splitlines() if row.startswith("Tcp:"))
    return totals | {name: int(count) for name, count in zip(names, counts, strict=True) if name.endswith("Segs")}


def busy_processes() -> list[Path]:
    """Those that have ever used a tenth of a second."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            fields = (process / "stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        if int(fields[11]) + int(fields[12]) >= 10:
            found.append(process)
    return found


class Threads:
    """For each kind of thread, the seconds for which those have run, and have waited for a core."""

    def __init__(self) -> None:
        self.totals: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
        self.last: dict[str, list[int]] = {}

    def read(self, processes: list[Path]) -> dict[str, list[float]]:
        for process in processes:
            try:
                program = (process / "comm").read_text().strip()
                for task in (process / "task").iterdir():
                    name = (task / "comm").read_text().strip()
                    nanos = [int(it) for it in (task / "schedstat").read_text().split()[:2]]
                    kind = f"runnel/{name.rstrip('-0123456789')}" if program == "runnel" else program.split("/")[0]
                    for index, earlier in enumerate(self.last.get(task.name, [0, 0])):
                        self.totals[kind][index] += (nanos[index] - earlier) / 1e9
                    self.last[task.name] = nanos
            except OSError:
                continue
        return {kind: [round(it, 3) for it in times] for kind, times in self.totals.items()}


def sockets() -> dict[str, list[int]]:
    """For each remote host, the present connections' segments with data out and in, all segments out, and bytes out."""
    totals: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0, 0])
    for row in subprocess.run(["ss", "-tinHO"], capture_output=True, text=True, check=True).stdout.splitlines():
        host, counts = row.split()[4].rpartition(":")[0], dict(re.findall(r" (\w+):(\d+)\b", row))
        for index, name in enumerate(["data_segs_out", "data_segs_in", "segs_out", "bytes_sent"]):
            totals[host][index] += int(counts.get(name, 0))
    return totals


def metrics(address: str, tls: ssl.SSLContext) -> dict[str, float]:
    try:
        with urllib.request.urlopen(address, timeout=0.7, context=tls) as answer:
            return {name: float(value) for name, value in METRICS.findall(answer.read().decode())}
    except OSError:
        return {}


def main() -> None:
    tls = ssl.create_default_context(cafile=sys.argv[2]) if len(sys.argv) > 1 else None
    threads, processes = Threads(), busy_processes()
    while True:
        time.sleep(1 - time.time() % 1)
        now = time.time()
        sample = {"at": round(now, 3), "machine": machine(), "threads": threads.read(processes)}
        if tls:
            sample["node"] = metrics(sys.argv[1], tls)
        if int(now) % SLOW_PERIOD_S == 0:
            sample["sockets"], processes = sockets(), busy_processes()
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
