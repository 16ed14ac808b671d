#!/usr/bin/env python3
"""Shows where the time of a run on several machines went, as tables in Markdown.

Give one folder for each machine. It has the `samples` of sample.py, and on a machine of the load also the `part.json` of
`runnel bench --save`, or the `echoes` of echo.c.
"""

import argparse
import json
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path
from statistics import fmean, median
from typing import Any

Json = dict[str, Any]
Counts = list[int]
WINDOW_S = 10


def add(distributions: Iterable[Counts]) -> Counts:
    return [sum(counts) for counts in zip_longest(*distributions, fillvalue=0)]


def bucket_end_ms(bucket: int) -> float:
    """The buckets are those of crates/bench/src/measure/leaders.rs."""
    shift = max(bucket // 4 - 1, 0)
    return ((bucket - 4 * shift + 1) << shift) * 0.256


def quantile_ms(counts: Counts, share: float) -> float:
    """Interpolates within the bucket."""
    rank = share * sum(counts)
    for bucket, count in enumerate(counts):
        if count and rank <= count:
            start = bucket_end_ms(bucket - 1) if bucket else 0
            return start + (bucket_end_ms(bucket) - start) * rank / count
        rank -= count
    return 0


def above(counts: Counts, millis: float) -> int:
    return sum(count for bucket, count in enumerate(counts) if bucket_end_ms(bucket) > millis)


def spread(values: Iterable[float]) -> list[float]:
    """The median, the 90th percentile and the highest."""
    ordered = sorted(values) or [0]
    return [median(ordered), ordered[int(0.9 * (len(ordered) - 1) + 0.5)], ordered[-1]]


def show(head: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    def cell(value: str | float) -> str:
        return value if isinstance(value, str) else f"{value:,.{0 if abs(value) >= 100 else 1 if abs(value) >= 5 else 2}f}"

    for row in [head, ["---"] * len(head), *rows]:
        print("|", " | ".join(map(cell, row)), "|")
    print()


def lines(path: Path) -> list[Json]:
    """A loss of power can leave a line incomplete."""
    return [json.loads(it) for it in path.read_text().splitlines() if it.count('{"at"') < 2 and it.endswith("}}")]


@dataclass
class Machine:
    samples: list[Json]
    part: Json | None

    @property
    def node(self) -> int:
        return int(max(it.get("node", {}).get("node_id", 0) for it in self.samples))

    def within(self, key: str, begin: float, end: float) -> list[Json]:
        return [it for it in self.samples if begin <= it["at"] < end + 0.9 and it.get(key)]

    def use(self, begin: float, end: float, nodes: set[str]) -> dict[str, float]:
        """Rates over a span in which the machine did not restart. Times are in cores."""
        use: dict[str, float] = defaultdict(float)

        def rates(key: str) -> Iterable[tuple[str, list[float]]]:
            samples = self.within(key, begin, end)
            if len(samples) < 2:
                return
            span = samples[-1]["at"] - samples[0]["at"]
            for name, last in samples[-1][key].items():
                first = samples[0][key].get(name, 0)
                first, last = (it if isinstance(it, list) else [it] for it in (first, last))
                yield name, [(b - a) / span for a, b in zip_longest(first, last, fillvalue=0)]

        use.update({name: rate for name, (rate,) in rates("machine")})
        for kind, (ran, waited) in rates("threads"):
            kind = "runnel/worker" if kind == "runnel/runnel" else kind
            use[f"{kind} runs"] += ran
            use[f"{kind} waits for a core"] += waited
        # The counts of a connection go with it, so these are too low for a span in which some were closed.
        for host, (data_out, data_in, out, sent) in rates("sockets"):
            whom = "nodes" if host in nodes else "others"
            use[f"segments with data to {whom}"] += data_out
            use[f"segments with data from {whom}"] += data_in
            use[f"bare acknowledgments to {whom}"] += out - data_out
            use[f"MB to {whom}"] += sent / 1e6
        node = {name: rate for name, (rate,) in rates("node")}
        if node:
            use["sends"], use["syncs"] = node["sends_total"], node["sync_seconds_count"]
            use["share of time in syncs"] = node["sync_seconds_sum"]
            use["share of time paused"] = node["worker_paused_seconds_total"]
            use["ms for a sync"] = 1e3 * node["sync_seconds_sum"] / max(use["syncs"], 1e-9)
            use["ms from read to push"] = 1e3 * node["live_delivery_seconds_sum"] / max(node["live_delivery_seconds_count"], 1e-9)
            gauges = [it["node"] for it in self.within("node", begin, end)]
            use["workers"] = fmean(it.get("workers", 0) for it in gauges)
            use["leaders"] = fmean(it.get('replicas{role="leader"}', 0) for it in gauges)
            use["ms that input waits"] = 1e3 * fmean(it.get("input_wait_seconds", 0) for it in gauges)
        return use


class Run:
    def __init__(self, machines: list[Machine], node_hosts: set[str]) -> None:
        self.node_hosts = node_hosts
        self.nodes = {it.node: it for it in machines if it.node}
        self.loads = [it for it in machines if it.part]
        parts = [it.part for it in self.loads if it.part]
        self.start = parts[0]["start"] / 1e6
        # By second, and then by part.
        self.seconds = list(zip(*(part["tally"]["seconds"] for part in parts), strict=True))
        self.by_node = [
            [add(node) for node in zip_longest(*(it["leaders"]["nodes"] for it in second), fillvalue=[])]
            for second in self.seconds
        ]

    def waits(self, begin: int, end: int, node: int | None = None) -> Counts:
        return add(it for second in self.by_node[begin:end] for index, it in enumerate(second) if node in (None, index))

    def rise(self, counter: str, second: int) -> float:
        spans = (it.within("node", self.start + second, self.start + second + 1) for it in self.nodes.values())
        return sum(max(it[-1]["node"].get(counter, 0) - it[0]["node"].get(counter, 0), 0) for it in spans if it)

    def show_series(self) -> None:
        def row(second: int) -> list[str | float]:
            by_node = {node: quantile_ms(it, 0.99) for node, it in enumerate(self.by_node[second]) if it}
            worst = sorted(by_node, key=lambda node: -by_node[node])[:3]
            waits = self.waits(second, second + 1)
            return [
                str(second),
                *(f"{sum(it[name] for it in self.seconds[second]):,}" for name in ("delivered", "failed")),
                *(quantile_ms(waits, share) for share in (0.5, 0.99)),
                spread(by_node.values())[0],
                ", ".join(f"{node}: {by_node[node]:.0f}" for node in worst),
                *(f"{self.rise(name, second):.0f}" for name in ("elections_total", "handovers_total", "transfers_total")),
            ]

        head = ["Second", "Delivered", "Failed", "p50", "p99", "Median node's p99", "Worst nodes' p99"]
        show([*head, "Elections", "Handovers", "Copies"], map(row, range(len(self.seconds))))

    def show_span(self, begin: int, end: int) -> None:
        waits = self.waits(begin, end)
        p99, total = quantile_ms(waits, 0.99), sum(waits)
        windows = range(begin, max(end - WINDOW_S, begin) + 1)
        worst = max(quantile_ms(self.waits(it, min(it + WINDOW_S, end)), 0.99) for it in windows)
        failed = sum(it["failed"] for second in self.seconds[begin:end] for it in second)
        print(f"Seconds {begin} to {end}: {total / (end - begin):,.0f} a second, and {failed:,} failed.", end=" ")
        print(f"Of the delivered, p50 {quantile_ms(waits, 0.5):.1f} ms, p99 {p99:.1f} ms, worst window {worst:.1f} ms.\n")

        uses = {node: it.use(self.start + begin, self.start + end, self.node_hosts) for node, it in self.nodes.items()}
        of_loads = [it.use(self.start + begin, self.start + end, self.node_hosts) for it in self.loads]
        for node, use in uses.items():
            own = self.waits(begin, end, node)
            use["p50"], use["p99"] = quantile_ms(own, 0.5), quantile_ms(own, 0.99)
            use["% of the slowest 1%"] = 100 * above(own, p99) / max(above(waits, p99), 1)
        for index, use in enumerate(of_loads):
            own = add(it for second in self.seconds[begin:end] for it in second[index]["leaders"]["nodes"])
            use["p50"], use["p99"] = quantile_ms(own, 0.5), quantile_ms(own, 0.99)
            use["% of the slowest 1%"] = 100 * above(own, p99) / max(above(waits, p99), 1)
        show_uses("Nodes", {str(node): use for node, use in uses.items() if use["user"]})
        show_uses("Load", {str(index + 1): use for index, use in enumerate(of_loads)})

    def show_phase(self, begin: int, end: int) -> None:
        """When things had finished, in seconds from `begin`."""
        shards = zip_longest(
            *([max(it) for it in zip_longest(*(it["leaders"]["longest_ms"] for it in second), fillvalue=0)]
              for second in self.seconds[begin:end]),
            fillvalue=0,
        )  # fmt: skip
        rows: list[list[str | float]] = [["A shard's longest wait", *spread(max(it) / 1e3 for it in shards if any(it))]]
        for what, is_done in [
            ("A node that was away serves", lambda node, _: node.get('node_state{state="serving"}') == 1),
            ("It leads as many shards as at the end", lambda node, last: node.get(LEADERS, 0) >= last.get(LEADERS, 0)),
        ]:
            times = []
            for machine in self.nodes.values():
                samples = machine.within("node", self.start + begin, self.start + end)
                if samples and not machine.within("node", self.start + begin - 3, self.start + begin - 2):
                    done = (it["at"] for it in samples if is_done(it["node"], samples[-1]["node"]))
                    times.append(next(done, float("inf")) - self.start - begin)
            rows += [[what, *spread(times)]] if times else []
        show([f"Seconds {begin} to {end}", "Half", "90%", "Last"], rows)


LEADERS = 'replicas{role="leader"}'


def show_uses(title: str, uses: dict[str, dict[str, float]]) -> None:
    """The machines that have most of the slowest 1% get a column each."""
    last = sorted(uses, key=lambda it: -uses[it]["% of the slowest 1%"])[:4]
    names = {name for use in uses.values() for name, value in use.items() if value >= 0.02}
    rows = (
        [name, fmean(use[name] for use in uses.values()), *spread(use[name] for use in uses.values())]
        + [uses[it][name] for it in last]
        for name in sorted(names)
    )
    show([title, "Mean", "Median", "90%", "Highest", *last], rows)


def show_echoes(folders: list[Path], machines: list[Machine]) -> None:
    steps: dict[int, list[Json]] = defaultdict(list)
    for path in (folder / "echoes" for folder in folders):
        for echo in lines(path) if path.exists() else []:
            steps[echo["start"]].append(echo)
    rows: list[list[str | float]] = []
    for start, echoes in sorted(steps.items()):
        hosts = {host for echo in echoes for host in echo["hosts"]}
        by_host = [add(echo["hosts"].get(host, []) for echo in echoes) for host in hosts]
        uses = [it.use(start, start + 5, set()) for it in machines]
        rows.append([
            f"{len(echoes)} x {echoes[0]['rate']:,} of {echoes[0]['bytes']:,} B, to {len(echoes[0]['hosts'])} each",
            *(quantile_ms(add(by_host), share) for share in (0.5, 0.99)),
            *spread(quantile_ms(it, 0.99) for it in by_host),
            str(sum(echo["unanswered"] for echo in echoes)),
            fmean(it["user"] + it["system"] + it["softirq"] for it in uses),
            *spread(it["steal"] for it in uses)[::2],
        ])  # fmt: skip
    head = ["Writes a second", "p50", "p99", "Median host's p99", "90%", "Worst", "Unanswered"]
    show([*head, "Busy cores", "Stolen: median", "Worst"], rows)


def span(text: str) -> tuple[int, int]:
    begin, end = text.split("..")
    return int(begin), int(end)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--series", action="store_true", help="show each second")
    parser.add_argument("--span", type=span, action="append", default=[], help="seconds to sum up, such as 0..30")
    parser.add_argument("--phase", type=span, action="append", default=[], help="seconds that begin with a fault or its end")
    parser.add_argument("--network", default="", help="count only sockets to addresses that begin so, and not a tunnel's")
    arguments = parser.parse_args()
    machines = []
    for folder in arguments.folders:
        part = folder / "part.json"
        samples = lines(folder / "samples")
        for sample in (it for it in samples if "sockets" in it):
            sample["sockets"] = {host: it for host, it in sample["sockets"].items() if host.startswith(arguments.network)}
        machines.append(Machine(samples, json.loads(part.read_text()) if part.exists() else None))
    if not any(it.part for it in machines):
        return show_echoes(arguments.folders, machines)
    # The load connects only to nodes.
    reached = (sample.get("sockets", {}) for it in machines if it.part for sample in it.samples)
    run = Run(machines, {host for sockets in reached for host, counts in sockets.items() if counts[0] > 0})
    if arguments.series:
        run.show_series()
    for seconds in arguments.span:
        run.show_span(*seconds)
    for seconds in arguments.phase:
        run.show_phase(*seconds)
    return None


if __name__ == "__main__":
    main()
