"""The rules for what an operator saw of the members, and what clients saw in an outage that must stop nothing."""

import collections
import math

# Under the `heal_after` of the run, so that only a failover can meet it. This finds a stop, and not milliseconds.
FAILOVER = 4
LONGEST_STOP = 20
# A node was last heard a little before it was killed, and clocks may differ by a tenth.
HEAL_ERROR = 1


def seats_due(sharing, before):
    """docs/operate, "The control group is down". `before` is the number of seats at the last rest."""
    zones = collections.Counter(node["zone"] or node["id"] for node in sharing)
    can_spread = len(zones) < 3 or sum(min(count, 2) for count in zones.values()) >= 5
    return 5 if can_spread and len(sharing) >= (8 if before == 5 else 9) else 3


def at_rest(rest, seats_before, require):
    nodes, (control, *shards) = {node["id"]: node for node in rest["nodes"]}, rest["shards"]
    sharing = [node for node in nodes.values() if not node["draining"]]
    zones = {node["zone"] for node in sharing}
    for shard in shards:
        whole = len(set(shard)) == 3 and all(id in nodes and not nodes[id]["draining"] for id in shard)
        require("members", "at rest a shard is on three nodes that are not drained", whole, shard, rest)
        if whole and len(zones) >= 3:
            apart = len({nodes[id]["zone"] for id in shard}) == 3
            require("members", "a shard's replicas lie in different zones", apart, shard, rest)
    seats = seats_due(sharing, seats_before)
    require("members", "the control group has its seats", len(set(control)) == seats, seats, control, rest)
    for node in nodes.values():
        require("members", "after `cluster wait` every node serves", node["serving"], node)
    for node in sharing:
        require("members", "every node is used", any(node["id"] in shard for shard in shards), node, rest)
        # docs/operate, "Size": the busiest leads no more than whole shards make necessary.
        even = node["leads"] <= math.ceil(len(shards) / len(sharing))
        require("members", "leaders even out", even, node, rest)


def judge(events, require):
    seats = 3
    for event in events:
        if event["kind"] == "rest":
            at_rest(event, seats, require)
            seats = len(set(event["shards"][0]))
        elif event["kind"] == "voters":
            require(
                "members", "a move never leaves fewer than three voters", len(event["fewest"]["voters"]) >= 3, event
            )
        elif event["kind"] == "dead":
            waited = event["at"] - event["start"] >= event["heal_after"] - HEAL_ERROR
            require("members", "a node is not dead before `heal_after`", waited, event)
        elif event["kind"] == "stopped":
            prompt = event["status"] == 0 and event["at"] - event["start"] <= LONGEST_STOP
            require("members", "SIGTERM ends a node with status 0 within 20 s", prompt, event)


def timed(events, window):
    """The sends that the window covers: on steady channels, and births. Their client heeds news of leaders."""
    shards, last = set(window["shards"]), window["at"] - FAILOVER
    sends = (event for event in events if event.get("operation") == "send" and event["client"].endswith("-steady"))
    return [send for send in sends if send["shard"] in shards and window["start"] < send["start"] < last]


def outages(events, windows, require):
    arrivals = {}
    for event in events if windows else ():
        if event["kind"] == "delivery" and "/steady-" in event["channel"]:
            arrivals.setdefault((event["digest"], event["group"]), event["at"])
    for window in windows:
        for send in timed(events, window):
            done = send["end"] if send["outcome"] == "ok" else math.inf
            if "/steady-" in send["channel"]:
                done = max(done, *(arrivals.get((send["digest"], group), math.inf) for group in ("default", "second")))
            promise = window.get("promise", "members")
            require(promise, window["rule"], done - send["start"] <= FAILOVER, send, done - send["start"], window)
