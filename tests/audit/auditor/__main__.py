"""The audit's commands: `run` for the whole of it, and `record` and `judge` for a cluster that is harmed elsewhere."""

import argparse
import asyncio
import collections
import concurrent.futures
import gc
import os
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from . import (
    cases,
    judge,
    operations,
    planted_more,
    planted_rights,
    planted_trials,
    planted_web,
    restore_rules,
    restores,
    rights,
    trial_rules,
    web_cases,
    web_judge,
    workers,
)
from .agents import Agents
from .channel import Tally
from .cluster import Cluster, become_whole
from .command_line import CommandLine
from .disaster import Disaster
from .failovers import Failovers, Overload
from .full_disks import FullDisks
from .intruders import Intruded
from .libraries import Libraries
from .members import Members
from .outages import Crowded, Outages, Relays
from .pool import Pools
from .record import Record, load
from .replicas import compare_replicas
from .secured import Secured
from .splits import suffer_and_split
from .upheavals import Upheavals
from .web_holders import Holders, WithHttp
from .workload import Workload

# Each act has a cluster of its own.
ACTS = {"faults": Cluster, "members": Upheavals, "salvage": Disaster, "secured": Secured, "http": WithHttp}
ACTS |= {"failovers": Failovers, "overload": Overload, "full": FullDisks}
ACTS |= {"outages": Outages, "relays": Relays, "crowded": Crowded, "agents": Cluster}
ACTS |= {"restores": restores.Restores}
# The other acts aim faults or rules at the shards that they begin with.
SPLITTING_ACTS = ("faults", "http", "agents")
RECORDERS = {"r0": [], "r1": [], "p0": ["--pools"]}
SECURED_RECORDERS = {"r0": [], "x0": ["--intruders"], "p0": ["--pools"]}
OWN_RECORDERS = {"secured": SECURED_RECORDERS, "http": {f"h{number}": ["--http"] for number in range(4)}}
OWN_RECORDERS["failovers"] = {"r0": [], "p0": ["--pools"], "t0": ["--trials", "all"]}
OWN_RECORDERS["overload"] = {f"o{number}": ["--trials", "pipelines"] for number in range(2)}
OWN_RECORDERS |= {act: {"r0": [], "p0": ["--pools"]} for act in ("outages", "relays")}
# `runnel send --lines` rightly ends at its first refusal.
OWN_RECORDERS["crowded"] = {"r0": ["--no-command-line"], "p0": ["--pools"]}
OWN_RECORDERS["agents"] = {"a0": ["--trials", "agents"], "p0": ["--pools"]}
# How long recorders may take to start, and to settle and read back.
RECORDER_TIMEOUT = 300


async def record_http(options):
    """As `record`, with the load of the act `http`."""
    gc.disable()
    addresses, out = options.servers.split(","), Record(options.out)
    await become_whole(addresses)
    workload = Holders(addresses, options.name, out, random.Random(f"{options.seed}{options.name}"))
    await workload.prepare()
    loading = asyncio.create_task(workload.run(asyncio.get_running_loop().run_in_executor(None, sys.stdin.read)))
    await asyncio.gather(web_cases.run(workload), workload.thawed.wait())
    print("ready", flush=True)
    await loading
    await workload.settle()
    out.file.close()
    os._exit(0)


async def record_trials(options):
    """As `record`, with trials for a load."""
    gc.disable()
    addresses, out = options.servers.split(","), Record(options.out)
    await become_whole(addresses)
    kind = Agents if options.trials == "agents" else Libraries
    trials = kind(addresses, options.name, out, random.Random(f"{options.seed}{options.name}"))
    await trials.prepare()
    if kind is Agents:
        rates = [(trials.poison, 1), (trials.survive, 3), (trials.converse, 4), (trials.harm_server, 0.4)]
    else:
        await trials.start_drivers(options.runnel)
        rates = [(trials.pipeline, 12), (trials.send_lines, 0.5)]
    if options.trials == "all":
        rates += [(trials.copy_a_client, 4), (trials.fork, 1), (trials.outrank, 4)]
        rates += [(trials.race_appends, 3), (trials.append_across_lives, 2), (trials.idle_hold, 40)]
    print("ready", flush=True)
    await trials.run(asyncio.get_running_loop().run_in_executor(None, sys.stdin.read), rates)
    await trials.settle()
    out.file.close()
    os._exit(0)


async def record(options):
    """Loads a cluster until standard input ends. Says `ready` once the cases that need a calm cluster are over."""
    # A full collection would stall every client for seconds late in the run.
    gc.disable()
    addresses, out = options.servers.split(","), Record(options.out)
    await become_whole(addresses)
    workload = (Pools if options.pools else Intruded if options.intruders else Workload)(
        addresses, options.name, out, random.Random(f"{options.seed}{options.name}")
    )
    await workload.prepare()
    stop = asyncio.get_running_loop().run_in_executor(None, sys.stdin.read)
    if options.no_command_line:
        commands = stop
    elif options.pools:
        commands = asyncio.create_task(workers.run(options.runnel, workload.steady, out, stop))
    else:
        commands = asyncio.create_task(
            CommandLine(options.runnel, workload.steady.servers, options.name, out).run(stop)
        )
    loading = asyncio.create_task(workload.run(stop))
    if not options.pools:
        await asyncio.gather(cases.run(addresses, f"cases-{options.name}", out), workload.thawed.wait())
    print("ready", flush=True)
    await loading
    await workload.settle(commands)
    out.file.close()
    # asyncio would wait for every task to heed its cancellation, and a `wait_for` that is just ending swallows that.
    os._exit(0)


async def harm(options, act, folder):
    out = Record(folder / "faults.jsonl")
    if act == "relays":
        os.environ["AUDIT_OPERATOR"] = "1"
    cluster = ACTS[act](options, folder, out, random.Random(options.seed))
    await cluster.found()
    if isinstance(cluster, Members):
        await cluster.prepare_to_grow()
    common = ["--runnel", options.runnel, "--servers", ",".join(cluster.addresses), "--seed", str(options.seed)]
    # Its rules take for granted that no line is lost.
    common += ["--no-command-line"] * (act == "salvage")
    recorders = [
        await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "auditor", "record", *common),
            *("--name", name, "--out", folder / f"record-{name}.jsonl", *flags),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | cluster.environment,
        )
        for name, flags in OWN_RECORDERS.get(act, RECORDERS).items()
    ]
    try:
        await asyncio.wait_for(asyncio.gather(*(r.stdout.readline() for r in recorders)), RECORDER_TIMEOUT)
        await (suffer_and_split(cluster) if options.splits else cluster.suffer())
        for recorder in recorders:
            recorder.stdin.close()
        await asyncio.wait_for(asyncio.gather(*(r.wait() for r in recorders)), RECORDER_TIMEOUT)
        await compare_replicas(cluster)
        await cluster.conclude()
    finally:
        os.environ.pop("AUDIT_KEYS", None)
        os.environ.pop("AUDIT_OPERATOR", None)
        for node in cluster.nodes:
            node.stop()
        for recorder in recorders:
            if recorder.returncode is None:
                recorder.kill()
        out.file.close()


def examine(path, harms):
    """One recorder's tally and counts, and for each plant that suits its record, whether it was caught."""
    gc.disable()
    events, tally, counts = load(path), Tally(), collections.Counter()
    if any(event["kind"] == "http" for event in events):
        web_judge.judge(events, tally)
        return tally, web_judge.counts(events), {} if tally.broken else planted_web.caught(events)
    if events and events[0]["kind"] == "trials":
        trials = [event for event in events if event["kind"] == "trial"]
        tally.require("nodes", "the recorder gets to the end", events[-1]["kind"] == "end")
        judge.expectations(events, tally.require)
        for trial in trials:
            trial_rules.judge_trial(trial, tally)
        return tally, trial_rules.counts(trials), {} if tally.broken else planted_trials.caught(trials)
    judge.judge(events, harms, tally)
    for event in events:
        if event.get("operation") == "send":
            counts.update(["sends", event["outcome"]] + ["retried"] * (event["tries"] > 1))
        counts["deliveries"] += event["kind"] == "delivery"
        counts["loans"] += "loan" in event and event["outcome"] == "ok"
    counts["events"] += len(events)
    return (
        tally,
        counts,
        {} if tally.broken else planted_more.caught(events, harms) | planted_rights.caught(events, harms),
    )


def verdict(paths, verbose):
    paths, tally, counts, caught = sorted(paths), Tally(), collections.Counter(), {}
    if paths[0].name == "restores.jsonl":
        return restore_rules.verdict(paths[0], verbose)
    harms = [event for path in paths if path.name == "faults.jsonl" for event in load(path)]
    judge.expectations(harms, tally.require)
    operations.judge(harms, tally.require)
    rights.judge(harms, [], tally.require)
    records = [path for path in paths if path.name != "faults.jsonl"]
    with concurrent.futures.ProcessPoolExecutor(len(records)) as pool:
        for own, numbers, plants in pool.map(examine, records, [harms] * len(records)):
            tally.add(own)
            counts.update(numbers)
            for name, found in plants.items():
                caught.setdefault(name, []).append(found)
    faults = [event for event in harms if event["kind"] == "fault"]
    counts["faults within moves"] = sum(bool(fault.get("moving")) for fault in faults)
    counts["shards that lost a zone with four voters"] = sum(len(e["shards"]) for e in harms if e["kind"] == "caught")
    print(f"\n{len(faults)} faults, " + ", ".join(f"{count} {name}" for name, count in counts.items() if count) + "\n")
    # An act that got nowhere has recorded what it gave up on.
    secured = any(path.name == "record-x0.jsonl" for path in paths)
    unaimed = ["members", "salvage", "15"] + ["pools"] * (not harms) + judge.SECURED * (not secured)
    unaimed += ["pools", "read"] if counts["requests"] else ["streams", "leases"]
    if any(path.name == "record-o0.jsonl" for path in paths):
        unaimed = [promise for promise in judge.PROMISES if promise != "pipelines"]
        overloaded = any("OVERLOADED" in name for name in counts)
        tally.require("pipelines", "the act `overload` overloads the nodes", overloaded)
    elif not any(path.name == "record-t0.jsonl" for path in paths):
        unaimed += judge.TRIALS
    if not any(path.name == "record-pulse.jsonl" for path in paths):
        unaimed += ["12"]
    # The act `agents` has only the pools for a load, in which nothing expires.
    unaimed += ["8"] if any(path.name == "record-a0.jsonl" for path in paths) else ["agents"]
    passed = judge.report(tally, verbose, unaimed)
    if passed:
        # None says that a record had no place for the plant, which another record then must have.
        missed = [name for name, found in caught.items() if False in found or True not in found]
        print(f"\nPlanted violations caught: {len(caught) - len(missed)} of {len(caught)}", *missed)
        passed = not missed
    print("PASSED" if passed else "FAILED", flush=True)
    return passed


def run(options, act):
    folder = Path(tempfile.mkdtemp(prefix="runnel-audit-"))
    print(f"\n{act}: {options.nodes} nodes, seed {options.seed}, in {folder}", flush=True)
    asyncio.run(restores.run(options, folder) if act == "restores" else harm(options, act, folder))
    passed = verdict(folder.glob("*.jsonl"), options.verbose)
    if passed and not options.keep:
        shutil.rmtree(folder)
    else:
        print(f"The records, logs and disks are in {folder}")
    return passed


def main():
    parser = argparse.ArgumentParser(prog="auditor")
    commands = parser.add_subparsers(dest="command", required=True)
    running, recording, judging = (commands.add_parser(name) for name in ("run", "record", "judge"))
    for command in (running, recording):
        command.add_argument("--runnel", required=True, help="the runnel binary")
        command.add_argument("--seed", type=int, default=1)
    for command in (running, judging):
        command.add_argument("--verbose", action="store_true", help="count the checks of each rule")
    running.add_argument("--nodes", type=int, default=5, choices=range(3, 10))
    running.add_argument("--shards", help="fewer than the default make moves, and so a run, shorter")
    running.add_argument("--act", choices=ACTS, action="append", help="only this act, and not all thirteen")
    running.add_argument("--short", action="store_true", help="only the act `faults`, with six of its faults")
    running.add_argument("--step", action="append", help="only this step, after the one that the act must begin with")
    running.add_argument("--splits", action="store_true", help="split a shard every few seconds")
    running.add_argument("--no-zones", dest="zones", action="store_false", help="change members without zones")
    running.add_argument("--keep", action="store_true", help="keep the records of a run that passes too")
    recording.add_argument("--servers", required=True, help="every node's address, with commas between")
    recording.add_argument("--name", default="r0", help="different for each recorder that a cluster ever has")
    recording.add_argument("--pools", action="store_true", help="the load of pools, and not of conversations")
    recording.add_argument("--http", action="store_true", help="the load over HTTP, on port 7480 of each server")
    recording.add_argument("--trials", choices=("all", "pipelines", "agents"), help="these trials, and no other load")
    recording.add_argument("--intruders", action="store_true", help="only in the act `secured`")
    recording.add_argument("--no-command-line", action="store_true", help="leave out the Rust client")
    recording.add_argument("--out", required=True)
    judging.add_argument("records", nargs="+", type=Path)
    options = parser.parse_args()
    if options.command == "record":
        return asyncio.run((record_http if options.http else record_trials if options.trials else record)(options))
    if options.command == "judge":
        sys.exit(not verdict(options.records, options.verbose))
    if options.short and options.act:
        parser.error("--short runs only the act `faults`, so it takes no --act")
    acts = ["faults"] if options.short else options.act or ACTS
    if options.splits and not set(acts) <= set(SPLITTING_ACTS):
        parser.error(f"--splits is only for the acts {', '.join(SPLITTING_ACTS)}")
    sys.exit(not all([run(options, act) for act in acts]))


if __name__ == "__main__":
    main()
