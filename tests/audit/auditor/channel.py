"""One channel's part of a record, indexed for the rules, and the tally that the rules write to.

A rule accuses only where every order of overlapping calls would be wrong. A call of unknown outcome may have taken
effect at any time after its start.
"""

import bisect
import collections
import itertools
import math

# docs/operate/clocks.md.
CLOCK_ERROR = 0.4


class Tally:
    def __init__(self):
        self.checked = collections.Counter()
        self.broken = collections.defaultdict(list)

    def require(self, promise, rule, holds, *evidence):
        self.checked[promise, rule] += 1
        if not holds:
            self.broken[promise, rule].append(evidence)

    def add(self, other):
        self.checked.update(other.checked)
        for key, cases in other.broken.items():
            self.broken[key] += cases


class Highest:
    """Of (time, value, event) triples, the highest value before a time."""

    def __init__(self, triples, floor=(0, 0)):
        triples = sorted(triples, key=lambda triple: triple[0])
        self.times = [time for time, _, _ in triples]
        pairs = ((value, event) for _, value, event in triples)
        self.best = list(itertools.accumulate(pairs, lambda a, b: b if b[0] > a[0] else a, initial=(floor, None)))

    def before(self, time):
        return self.best[bisect.bisect_left(self.times, time)]


def ok(calls):
    return [call for call in calls if call["outcome"] == "ok"]


def possible(calls):
    return [call for call in calls if call["outcome"] != "refused"]


def over_by(call):
    """The time after which the call can no longer take effect."""
    return call["end"] if call["outcome"] == "ok" else math.inf


class Channel:
    def __init__(self, events, topic, finished):
        self.topic, self.finished, self.groups = topic, finished, topic["add_groups"]
        self.index = collections.defaultdict(list)
        for event in events:
            self.index[event.get("operation", event["kind"])].append(event)
        self.calls = {event["id"]: event for event in events if event["kind"] == "call"}
        self.sends = {send["digest"]: send for send in self.all("send")}

        # Each time that a message was seen at a position: (when, position, digest, event).
        self.sightings = [(s["end"], s["position"], s["digest"], s) for s in ok(self.all("send"))]
        self.sightings += [(d["at"], d["position"], d["digest"], d) for d in self.all("delivery")]
        for read in ok(self.all("read")):
            self.sightings += [(read["end"], tuple(position), digest, read) for position, digest in read["messages"]]
        self.positions = {digest: position for _, position, digest, _ in self.sightings}
        self.sent_at = {position: self.sends.get(digest) for digest, position in self.positions.items()}
        self.newest = Highest((time, position, event) for time, position, _, event in self.sightings)
        self.lasts = dict(sorted(self.sent_at))

        self.offered, self.accepted = {}, {}
        for group in self.groups:
            commits = self.all("commit", group=group)
            self.offered[group] = Highest((c["start"], c["position"], c) for c in possible(commits))
            self.accepted[group] = Highest((c["end"], c["position"], c) for c in ok(commits))

    def all(self, *kinds, group=None):
        return [event for kind in kinds for event in self.index[kind] if group in (None, event["group"])]

    def views(self, group):
        """Each answer that shows the group's committed position, with that position."""
        views = [(call, call["committed"]) for call in ok(self.all("attach", "reattach", group=group))]
        return views + [(call, call["groups"][group]["committed"]) for call in ok(self.all("inspect"))]

    def first_override(self, call, kinds):
        """The earliest start of a call of these kinds that may have taken effect after this one."""
        others = possible(self.all(*kinds, group=call["group"]) + self.all("delete"))
        if call["operation"] == "suspend" and not call["token"]:
            # A holder can neither lift nor shorten an operator's suspension.
            others = [other for other in others if not other["token"]]
        return min((o["start"] for o in others if o is not call and over_by(o) > call["start"]), default=math.inf)
