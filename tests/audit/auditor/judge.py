"""Applies every rule to the records of a run, and prints a verdict for each promise."""

import collections
import json

from . import command_line, farewells, holds, loans, messages, operations, rights, salvage, workers
from .channel import Channel, ok

PROMISES = {
    "1": "Durable",
    "2": "Ordered, without gaps",
    "3": "Once",
    "4": "Positions only advance",
    "5": "The newest attach wins",
    "6": "Suspended until its resume time",
    "7": "No silent drops",
    "8": "Unread is never reclaimed",
    "9": "Slow channels pause themselves",
    "10": "Bad disks catch up; no damage delivered",
    "11": "A majority serves",
    "12": "Status is truthful",
    "15": "A restore is never mistaken for the past",
    "pipelines": "Pipelined sends leave no holes",
    "copies": "A copy's call is not taken for a retry",
    "conditions": "An append can require the last position",
    "outrank": "An operator outranks the holder",
    "fences": "An old leader falls silent in time",
    "calls": "Refusals, limits and settings",
    "inspect": "inspect is current",
    "read": "read replays what is held",
    "fail": "fail backs off and parks",
    "nodes": "Nodes recover unaided",
    "pools": "Pools lend as they say",
    "agents": "Deaths count; turns are answered once",
    "streams": "Producers, order, closure and lives",
    "leases": "Leases last, and lapse",
    "members": "Members change; outages stop nothing",
    "salvage": "A salvage loses only what it says",
    "access": "Nothing without the right to it",
    "limits": "Limits refuse, and spare good clients",
    "metrics": "Metrics agree with the record",
    "logs": "Logs keep no secret",
}
SECURED = ["access", "limits", "metrics", "logs"]
TRIALS = ["11", "pipelines", "copies", "conditions", "outrank", "fences"]
DISK_FAULTS = ("wipe", "roll_back", "ambush_empty", "ambush_old", "truncate", "flip_bits")
DISK_FAULTS += ("heal_rolled_back", "heal_empty", "heal_or_wipe", "move_and_wipe", "move_and_roll_back")
DISK_FAULTS += ("wipe_and_roll_back", "roll_back_while_down")
DISK_FAULTS += ("empty_while_down", "damage_while_down", "damage_the_only_copy")
EXAMPLES = 2


def by_channel(events):
    """Each channel's events, with its topic's settings. Each borrow is told when its client later closed connections."""
    topics = {event["name"]: event for event in events if event["kind"] == "topic"}
    channels = collections.defaultdict(list)
    hang_ups = collections.defaultdict(list)
    for event in events:
        if event["kind"] == "hang_up":
            hang_ups[event["client"]].append(event["at"])
    for event in events:
        if event.get("topic") in topics:
            if "loan" in event:
                event["hang_ups"] = [time for time in hang_ups[event["client"]] if time > event["start"]]
            channels[event["topic"], event["channel"]].append(event)
    return [(own, topics[topic]) for (topic, _), own in channels.items()]


def judge_channel(events, topic, finished, tally, salvaged=None):
    if salvaged and any(event.get("shard") in salvaged["shards"] for event in events):
        if not (events := salvage.remains(events, topic, salvaged, tally.require)):
            return
    channel = Channel(events, topic, finished)
    for rule in messages.RULES + holds.RULES + loans.RULES:
        rule(channel, tally.require)


def bystanders(events, require):
    """What is sent to others in the first half of a freeze arrives before the thaw. No fault is under way then."""
    freeze = next((event for event in events if event["kind"] == "freeze"), None)
    if not freeze:
        return
    steady = [event for event in events if "/steady-" in event.get("channel", "")]
    arrived = {(e["digest"], e["group"]) for e in steady if e["kind"] == "delivery" and e["at"] < freeze["at"]}
    for send in steady:
        if send.get("operation") == "send" and send["start"] < (freeze["start"] + freeze["at"]) / 2:
            reached = all((send["digest"], group) in arrived for group in ("default", "second"))
            require("9", "a frozen agent and slow holders delay nobody else", reached, send)


def expectations(events, require):
    for event in events:
        if event["kind"] == "expectation":
            require(event["promise"], event["what"], event["wanted"] == event["got"], event)


def sessions(events, salvaged, require):
    for event in events:
        if event["kind"] == "forgetting":
            caused = salvaged and event["at"] > salvaged["start"] and event["shard"] in (0, *salvaged["shards"])
            require("3", "a session outlasts a short absence", caused, event)


def note_lack_of_room(events, harms):
    """Marks the calls that would store something new while their shard had no majority with room."""
    for span in (event for event in harms if event["kind"] == "no_room"):
        for call in events:
            if call.get("operation") in ("send", "attach", "suspend", "resume") and call["shard"] in span["shards"]:
                if span["start"] <= call["end"] and call["start"] <= span["end"]:
                    call["lacked_room"] = True


def salvage_of(harms):
    return next((event for event in harms if event["kind"] == "salvage"), None)


def judge(events, harms, tally):
    """Judges one recorder's events, given the record of what was done to the cluster."""
    faults, windows = ([event for event in harms if event["kind"] == kind] for kind in ("fault", "window"))
    finished = any(event["kind"] == "end" for event in events)
    tally.require("nodes", "the recorder gets to the end", finished)
    expectations(events, tally.require)
    note_lack_of_room(events, harms)
    for own, topic in by_channel(events):
        judge_channel(own, topic, finished, tally, salvage_of(harms))
    sessions(events, salvage_of(harms), tally.require)
    operations.outages(events, windows, tally.require)
    bystanders(events, tally.require)
    farewells.judge(events, harms, tally.require)
    command_line.judge(events, tally.require)
    workers.judge(events, tally.require)
    rights.judge(events, harms, tally.require)

    healed = next((event["at"] for event in events if event["kind"] == "healed"), float("inf"))
    sends = [event for event in events if event.get("operation") == "send" and event["topic"] == "kept"]
    for call in events:
        if call["kind"] == "call" and call["start"] > healed and call["operation"] != "reattach":
            tally.require("7", "a healed cluster answers every call", call["outcome"] != "unknown", call)
    final = {digest for event in events if event.get("final") for _, digest in event.get("messages", ())}
    for fault in faults if finished else ():
        for send in ok(sends) if fault["name"] in DISK_FAULTS else ():
            if fault["start"] < send["end"] < fault["at"]:
                rule = "what was acknowledged around a bad disk is kept"
                tally.require("10", rule, send["digest"] in final, fault, send)


def report(tally, verbose, unaimed=()):
    """Returns whether every promise held, and was exercised unless the run did not aim at it."""
    passed = True
    for promise, title in PROMISES.items():
        rules = [key for key in tally.checked if key[0] == promise]
        checks = sum(tally.checked[key] for key in rules)
        broken = sum(len(tally.broken.get(key, ())) for key in rules)
        if promise in unaimed and not checks:
            continue
        verdict = f"VIOLATED ({broken} of {checks})" if broken else f"held ({checks})" if checks else "NOT EXERCISED"
        passed &= bool(checks) and not broken
        print(f"  {promise + '.' if promise.isdigit() else '':>3} {title:<42} {verdict}")
        for key in rules if verbose else ():
            print(f"      {tally.checked[key]:>9}  {key[1]}")
    for (promise, rule), cases in tally.broken.items():
        print(f"\n{PROMISES[promise]}: not true that {rule} ({len(cases)})")
        for evidence in cases[:EXAMPLES]:
            print("".join(f"    {json.dumps(item)[:700]}\n" for item in evidence))
    return passed
