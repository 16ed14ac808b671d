"""Applies the rules of the act `http` to one recorder's events."""

import collections

from . import web_holds, web_log
from .judge import expectations
from .web_holds import Holds
from .web_log import Log


def by_stream(events):
    streams = collections.defaultdict(list)
    for event in events:
        if "stream" in event:
            streams[event["stream"]].append(event)
    return list(streams.values())


def judge_stream(events, require):
    log = Log(events)
    holds = Holds(log)
    for rule in web_holds.RULES:
        rule(holds, require)
    if "expiring" in log.notes:
        web_log.expiry(log, require)
    if "lasting" in log.notes:
        require("1", "a stream can be read back at the end", log.is_whole, log.notes["lasting"])
    if log.is_whole:
        web_holds.conclusion(holds, require)
        for rule in web_log.RULES:
            rule(log, require)


def judge(events, tally):
    tally.require("nodes", "the recorder gets to the end", any(event["kind"] == "end" for event in events))
    expectations(events, tally.require)
    for own in by_stream(events):
        judge_stream(own, tally.require)
    # A request may have been prepared, with an impatient writer's timeout, a moment before it starts.
    healed = next((event["at"] + 1 for event in events if event["kind"] == "healed"), float("inf"))
    for call in events:
        # The load gives up on reads that wait.
        if call["kind"] == "http" and call["start"] > healed and (call["status"] or not call.get("mode")):
            answered = call["outcome"] != "unknown" and call["status"] != 503
            tally.require("7", "a healed cluster answers every request", answered, call)


def counts(events):
    numbers = collections.Counter()
    for call in events:
        if call["kind"] == "http":
            numbers["native calls and deliveries" if call.get("native") else "requests"] += call.get("mode") != "sse"
            numbers["SSE events"] += call.get("mode") == "sse"
            numbers["appends " + call["outcome"]] += call["op"] == "append"
            numbers["duplicates"] += web_log.is_duplicate(call)
            numbers["attaches"] += bool(call.get("attaches")) and call["outcome"] == "ok"
        numbers["expiries"] += call["kind"] == "expiring"
    return numbers
