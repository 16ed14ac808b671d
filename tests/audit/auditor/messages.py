"""The rules for messages and positions: promises 1 to 4, 7 and 10, `read` and `inspect`."""

import collections

from .channel import CLOCK_ERROR, Highest, ok, possible
from .wire import NEVER

LIMITS = {
    "max_unread_messages": "LIMIT_REACHED",
    "max_unread_bytes": "LIMIT_REACHED",
    "max_channels": "TOO_MANY_CHANNELS",
    "max_topic_unread_bytes": "TOPIC_FULL",
}


def identity(channel, require):
    by_position = {}
    for _, position, digest, event in channel.sightings:
        send = channel.sends.get(digest)
        require("10", "a message is, bit for bit, one that was sent to that channel", send, event)
        if not send:
            continue
        same, first = by_position.setdefault(position, (digest, event))
        require("2", "a position has one message for everyone", same == digest, first, event)
        require("3", "a send has one position", channel.positions[digest] == position, send, event)
    for send in channel.all("send"):
        seen = send["digest"] in channel.positions
        if send["outcome"] == "refused":
            require("7", "a refused send never appears", not seen, send)


def order(channel, require):
    placed = [(send, channel.positions[key]) for key, send in channel.sends.items() if key in channel.positions]
    previous = {}
    for send, position in sorted(placed, key=lambda pair: pair[0]["id"]):
        newest, witness = channel.newest.before(send["start"])
        require("2", "a send comes after all that was acknowledged or seen before it", position > newest, witness, send)
        if earlier := previous.get(send["client"]):
            require("2", "one client's sends keep their order", position > earlier[1], earlier[0], send)
        previous[send["client"]] = send, position


def nothing_lost(channel, require):
    if not channel.finished:
        return
    for life, last in channel.lasts.items():
        missing = [seq for seq in range(1, last) if (life, seq) not in channel.sent_at]
        require("2", "seq counts from 1 without holes", not missing, channel.sent_at[life, last], missing[:10])
    for group in channel.groups:
        delivered = {delivery["digest"] for delivery in channel.all("delivery", group=group)}
        for send in ok(channel.all("send")):
            require("7", "every acknowledged message reaches every group", send["digest"] in delivered, send, group)
    if channel.topic["history"] == NEVER:
        final = {digest for _, _, digest, event in channel.sightings if event.get("final")}
        for _, _, digest, event in channel.sightings:
            if not event.get("final"):
                require("1", "what was acknowledged, delivered or read is there at the end", digest in final, event)


def positions(channel, require):
    mortal = channel.topic["idle"] != NEVER
    for group in channel.groups:
        views = channel.views(group)
        shown = Highest((call["end"], committed, call) for call, committed in views)
        for call, committed in views:
            if mortal and committed == (0, 0):
                continue  # Whether it was entitled to be gone is a matter for promise 8.
            floor, commit = channel.accepted[group].before(call["start"])
            require("1", "an acknowledged commit is never lost", committed >= floor, commit, call)
            floor, view = shown.before(call["start"])
            require("4", "a committed position never falls", committed >= floor, view, call)
            ceiling, _ = channel.offered[group].before(call["end"])
            require("4", "only a good commit moves a position", not committed[1] or committed <= ceiling, call)


def streams(channel, require):
    """Within one attach or reattach, each delivery is the next, unless a commit has overtaken it."""
    last, uncredited = {}, collections.Counter()
    for event in sorted(channel.all("delivery", "credit"), key=lambda event: event["at"]):
        if not (stream := event["stream"]):
            continue
        if event["kind"] == "credit":
            uncredited[stream] -= event["cost"]
            continue
        held, position = channel.calls[stream], event["position"]
        require("9", "nothing is delivered past the window", uncredited[stream] < held["window"], held, event)
        uncredited[stream] += event["cost"]

        resumed = held["taken"] if held.get("asked_round") == held["round"] else (0, 0)
        before = last.get(stream) or max(held["committed"], resumed)
        floor, commit = channel.accepted[event["group"]].before(held["start"])
        require("2", "redelivery never reaches back to what was committed", position > floor, commit, held, event)
        require("2", "nothing is delivered twice without a cause", position > before, held, event)
        life, seq = position
        earlier = [(old, end) for old, end in channel.lasts.items() if old < life]
        predecessor = (life, seq - 1) if seq > 1 else max(earlier, default=(0, 0))
        passed = max(before, channel.offered[event["group"]].before(event["at"])[0])
        promise, rule = ("2", "a hold sees no gap") if stream in last else ("4", "a hold resumes at the position")
        require(promise, rule, predecessor <= passed, held, event)
        last[stream] = position


def looks(channel, require):
    sends = Highest((s["start"], channel.positions.get(s["digest"], (0, 0)), s) for s in possible(channel.all("send")))
    for call in ok(channel.all("inspect", "read")):
        newest, witness = channel.newest.before(call["start"])
        if call["last"] != (0, 0) or channel.topic["idle"] == NEVER:
            require(call["operation"], "the last position is never stale", call["last"] >= newest, witness, call)
        if channel.finished:
            require(call["operation"], "the last position was sent", call["last"] <= sends.before(call["end"])[0], call)
        if "exists" in call:
            require("inspect", "a channel with a last position exists", call["exists"] == (call["last"] != (0, 0)), call)
        for state in call.get("groups", {}).values():
            unread = call["last"][1] - state["committed"][1]
            require("inspect", "unread is the last position less the committed", state["unread"] == unread, call)
    for read in ok(channel.all("read")):
        found, (life, last) = [tuple(position) for position, _ in read["messages"]], read["last"]
        first = read.get("first", found[0] if found else (life, last + 1))
        consecutive = found == [(life, first[1] + n) for n in range(len(found))] and bool(found or first[1] > last)
        require("read", "a page starts where it was asked to and has no holes", consecutive, read)
        if "newest" in read and channel.topic["history"] == NEVER:
            wanted = [(life, seq) for seq in range(max(1, last - read["newest"] + 1), last + 1)]
            require("read", "the last N are the last N", found == wanted, read)
    for read in channel.all("read"):
        if read.get("code") == "NOT_HELD" and (send := channel.sent_at.get(read["first"])):
            was_read = all(channel.offered[g].before(read["end"])[0] >= read["first"] for g in channel.groups)
            require("8", "a message past its history is held while it is unread", was_read, read)
            aged = read["end"] >= send["start"] + channel.topic["history"] / 1000 - CLOCK_ERROR
            require("read", "a message is held for its history", aged, send, read)


def refusals(channel, require):
    """The load gives cause for only these, besides overload."""
    # Whether the loan had cause to end is a matter for loans.py.
    stale = ("DISPLACED", "HOLD_LOST") + ("LOAN_OVERRUN", "LOAN_ENDED") * ("pooled" in channel.topic)
    causes = {
        "send": [code for setting, code in LIMITS.items() if setting in channel.topic],
        "read": ("NO_SUCH_CHANNEL", "NOT_HELD"),
        "delete": ("NO_SUCH_CHANNEL", "UNREAD"),
        "attach": ("NOT_AVAILABLE",) if "pooled" in channel.topic else (),
        "join": ("UNKNOWN_TOPIC", "UNKNOWN_GROUP"),
        "fail": ("NOTHING_UNREAD", *stale),
    }
    for call in channel.calls.values():
        if call["outcome"] == "refused":
            allowed = ("OVERLOADED", *causes.get(call["operation"], stale if call["token"] else ()))
            allowed += ("DISK_FULL",) * call.get("lacked_room", False)
            require("calls", "a refusal has a cause", call["code"] in allowed, call)


RULES = [identity, order, nothing_lost, positions, streams, looks, refusals]
