"""The rule for `fatal`: a node ends a correct client's connection only if its `Hello` was kept from it for 3 s."""

import math

from .cluster import CLIENTS

HANDSHAKE_TIME = 3
# Monotonic clocks may differ by a tenth.
RATE = 0.9
RULE = "no node finds fault with a correct client"


def was_cut(harms, host, time):
    """Whether the filter may have dropped what a client sent to the host then. Each filter lasts until the next."""
    filters = [event for event in harms if event["kind"] == "filter"]
    ends = [later["at"] for later in filters[1:]] + [math.inf]
    return any(f["start"] <= time <= end and [CLIENTS, host] in map(list, f["pairs"]) for f, end in zip(filters, ends))


def hello_was_lost(fatal, harms):
    return (
        fatal["code"] == "LIMIT_REACHED"
        and "--handshake-time" in fatal["message"]
        and not fatal["welcomed"]
        and fatal["unacknowledged"] >= fatal["dialled"] + HANDSHAKE_TIME * RATE
        and was_cut(harms, fatal["host"], fatal["greeted"])
    )


def relay_failed(fatal, harms):
    """docs/reference/protocol.md, "Relays": the relay could not reach the member, which takes a fault."""
    faults = (event for event in harms if event["kind"] == "fault")
    amid_a_fault = any(fault["start"] <= fatal["at"] and fatal["dialled"] <= fault["at"] for fault in faults)
    return fatal.get("relay_to") and fatal["code"] == "UNAVAILABLE" and not fatal["welcomed"] and amid_a_fault


def judge(events, harms, require):
    for event in events:
        if event["kind"] == "fatal":
            require("calls", RULE, hello_was_lost(event, harms) or relay_failed(event, harms), event)
