"""The rules for loans. The rules for messages and holds apply to them as well."""

import collections
import math

from .channel import Highest, ok, over_by, possible
from .holds import suspended_until

# Monotonic clocks may differ by a tenth.
RATE = 0.9
ABSENCE = 3
RECONNECT_GRACE = 0.5
# No document says how soon after its deadline a loan is recalled.
RECALL_SLACK = 2
RENEWALS = ("commit", "extend")


class Holding:
    """One granted attach, with everything that carries its token."""

    def __init__(self, channel, attach, events):
        self.channel, self.attach, self.events, self.terms = channel, attach, events, attach.get("loan")
        self.calls = [event for event in events if event["kind"] == "call"]

    def made(self, *operations):
        return [call for call in self.calls if call["operation"] in operations]

    def let_go(self, time):
        return any(call["start"] < time for call in self.made("detach"))

    def may_be_done(self, time):
        for commit in possible(self.made("commit")):
            caught_up = commit["position"] >= self.channel.newest.before(commit["start"])[0]
            had_turn = commit["position"][1] - self.attach["committed"][1] >= self.terms["turn"]
            if commit["start"] < time and (caught_up or had_turn):
                return True
        pauses = possible(self.channel.all("suspend", "fail", group=self.attach["group"]))
        return any(pause["start"] < time and over_by(pause) > self.attach["start"] for pause in pauses)

    def may_have_overrun(self, time):
        renewed = max(call["start"] for call in [self.attach, *ok(self.made(*RENEWALS))])
        return time >= renewed + self.terms["deadline"] / 1000 * RATE

    def latest_deadline(self, call):
        """The latest that the calls before this one can have made the deadline."""
        deadline = self.terms["deadline"] / 1000
        renewals = [other for other in possible(self.made(*RENEWALS)) if other["id"] < call["id"]]
        ends = [over_by(renewal) + deadline for renewal in [self.attach, *renewals]]
        reattaches = [other for other in possible(self.made("reattach")) if other["id"] < call["id"]]
        for reattach in reattaches:
            # One that was given up for another took effect before that one, or never.
            over = min(over_by(other) for other in reattaches if other["id"] >= reattach["id"])
            ends.append(over + max(0, deadline - reattach.get("elapsed", 0) / 1000 * RATE))
        return max(ends)

    def may_be_absent(self, time):
        return time >= max(call["start"] for call in [self.attach, *ok(self.calls)]) + ABSENCE * RATE

    def may_have_died(self, time):
        """A loan has outlived each closed connection that came before a call of its that was ok."""
        alive = max(call["start"] for call in [self.attach, *ok(self.calls)])
        return any(alive < closed <= time - RECONNECT_GRACE * RATE for closed in self.attach.get("hang_ups", ()))

    def may_have_ended(self, time):
        if self.let_go(time) or self.may_have_died(time):
            return True
        return bool(self.terms) and (self.may_be_done(time) or self.may_have_overrun(time))


def holdings(channel, group):
    events = collections.defaultdict(list)
    for event in channel.all(*RENEWALS, "reattach", "suspend", "fail", "detach", "interrupt", "delivery", group=group):
        events[event["token"]].append(event)
    attaches = sorted(ok(channel.all("attach", group=group)), key=lambda attach: attach["token"])
    return [Holding(channel, attach, events[attach["token"]]) for attach in attaches]


def lending(channel, held, sent, require):
    group = held[0].attach["group"]
    unknown = [attach for attach in channel.all("attach", group=group) if attach["outcome"] == "unknown"]
    unseen = [attach for attach in unknown if "loan" not in attach]
    suspensions = [(call, suspended_until(channel, call)) for call in ok(channel.all("suspend", group=group))]
    for before, holding in zip([None, *held], held):
        loan = holding.attach
        if before:
            require("pools", "no two holds have one token", before.attach["token"] < loan["token"], before.attach, loan)
        if not holding.terms:
            continue
        require("pools", "a loan lies within its pool", loan["channel"].startswith(holding.terms["prefix"]), loan)
        # A retry is answered with the position of now.
        if loan["tries"] == 1:
            require("pools", "a loan has something unread", loan["committed"][1] < sent.before(loan["end"])[0][1], loan)
        for suspend, until in suspensions:
            if suspend["end"] < loan["start"] < until + 5:
                require("pools", "a suspended channel is not lent", loan["end"] >= until, suspend, loan)
        if before and not any(attach["start"] < loan["end"] for attach in unseen):
            free = before.may_have_ended(loan["end"]) or before.may_be_absent(loan["end"])
            require("pools", "a channel is lent only when it has no holder", free, before.attach, loan)


def ending(channel, holding, attaches, require):
    attach = holding.attach
    for event in holding.events:
        code, time = event.get("lost") or event.get("code"), event["at"]
        if code not in ("LOAN_ENDED", "LOAN_OVERRUN", "DISPLACED", "HOLD_LOST"):
            continue
        newer = (
            a for a in attaches if a["start"] < time and (a["outcome"] == "unknown" or a["token"] > attach["token"])
        )
        # The retry of an attach is answered even if its hold ended while the client was away. Any cause will do then.
        unused = attach["tries"] > 1 and not any(other["at"] < time for other in holding.events)
        if code == "LOAN_ENDED" and not (unused and holding.terms):
            done = holding.terms and holding.may_be_done(time)
            require("pools", "a loan ends when it is caught up, paused or has had its turn", done, attach, event)
        elif code == "LOAN_OVERRUN":
            late = holding.terms and holding.may_have_overrun(time)
            require("pools", "a loan is not recalled before its deadline", late, attach, *holding.calls[-3:], event)
        elif code == "DISPLACED" and event.get("stream") and not unused:
            named = any("loan" not in other for other in newer)
            require("pools", "only a named attach displaces a holder that is connected", named, attach, event)
        elif holding.terms:
            require(
                "pools", "a loan is not lost without a cause", holding.may_have_ended(time) or any(newer), attach, event
            )


def limits(channel, holding, sent, pauses, require):
    loan, terms = holding.attach, holding.terms
    ends = [event["at"] for event in holding.events if event.get("lost")]
    ends += [pause["end"] for pause in pauses if pause["start"] > loan["end"]]
    for commit in ok(holding.made("commit")):
        had_turn = commit["position"][1] - loan["committed"][1] >= terms["turn"]
        if had_turn or commit["position"] >= sent.before(commit["end"])[0]:
            ends.append(commit["end"])
    over = min(ends, default=math.inf)
    for event in holding.events:
        if event["kind"] == "delivery":
            within = event["position"][1] <= loan["committed"][1] + terms["turn"]
            require("pools", "a loan gets no more than its turn", within, loan, event)
            if send := channel.sends.get(event["digest"]):
                require("pools", "a loan that is over gets nothing new", send["start"] < over, loan, send, event)
        elif event["kind"] == "call" and event["start"] > over:
            require("pools", "no call of a loan that is over is ok", event["outcome"] != "ok", loan, event)


def deadlines(holding, require):
    """A late call is judged if its leader had lent the channel or been told the time. Any other counts as made."""
    loan, reattaches = holding.attach, ok(holding.made("reattach"))
    for call in holding.made(*RENEWALS):
        if call["opening"] == loan["opening"]:
            rule = "a loan does not outlast its deadline"
        elif any(told["id"] < call["id"] and told["opening"] == call["opening"] for told in reattaches):
            rule = "a loan's deadline runs on through failovers, handovers and reconnects"
        else:
            continue
        if call["start"] > holding.latest_deadline(call) + RECALL_SLACK:
            require("pools", rule, call["outcome"] != "ok", loan, *reattaches[-2:], call)


def loans(channel, require):
    if "pooled" not in channel.topic:
        return
    # A send that was never seen at a position has none, once the channel has been read back.
    sent = Highest((s["start"], channel.positions.get(s["digest"], (0, 0)), s) for s in possible(channel.all("send")))
    for group in channel.groups:
        if held := holdings(channel, group):
            lending(channel, held, sent, require)
        attaches = possible(channel.all("attach", group=group))
        pauses = ok(channel.all("suspend", "fail", group=group))
        for holding in held:
            ending(channel, holding, attaches, require)
            if holding.terms:
                limits(channel, holding, sent, pauses, require)
                deadlines(holding, require)
    for look in channel.all("inspect"):
        if "worked_off" in look:
            read = look["outcome"] == "ok" and not any(state["unread"] for state in look["groups"].values())
            require("pools", "a pool leaves nothing unread", read, look)


RULES = [loans]
