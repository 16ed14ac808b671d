"""Rules for holds over HTTP, and for native ones beside them. A channel that is judged here has one life and group."""

import collections
import math

from .channel import CLOCK_ERROR, Highest, ok, over_by, possible
from .web_holders import DEFAULT_LEASE, ENDS_A_HOLD
from .web_log import base, is_held


def seq_of(text):
    return int(text.split("-")[1]) if text else 0


class Holds:
    def __init__(self, log):
        self.log, self.attaches = log, [call for call in log.calls if call.get("attaches")]
        self.newest = Highest(((call["end"], call["given"], call) for call in ok(self.attaches)), 0)
        commits = [call for call in log.calls if call.get("commits")]
        self.accepted = Highest(((call["end"], call["after"][1], call) for call in ok(commits)), 0)
        self.tried = Highest(((call["start"], call["after"][1], call) for call in possible(commits)), 0)
        self.pauses = sorted(possible(log.all("suspend", "fail")), key=lambda call: call["start"])
        self.uses = collections.defaultdict(list)
        for call in log.calls:
            self.uses[call.get("hold")].append(call)

    def over_http(self):
        return [(attach, self.uses[attach["given"]]) for attach in ok(self.attaches) if not attach.get("native")]

    def sent(self, page):
        """When the page's newest message was first sent."""
        return max(self.log.first_sent.get(message, 0) for message in page["ids"])


def fences(holds, require):
    tokens = collections.Counter(attach["given"] for attach in ok(holds.attaches))
    for attach in ok(holds.attaches):
        newest, witness = holds.newest.before(attach["start"])
        rises = attach["given"] > newest and tokens[attach["given"]] == 1
        require("5", "each attach has a higher hold", rises, witness, attach)
    for call in holds.log.calls:
        if not call.get("hold"):
            continue
        newest, witness = holds.newest.before(call["start"])
        if newest > call["hold"]:
            require("5", "a request with a displaced hold is not ok", call["outcome"] != "ok", witness, call)
        if call.get("given"):
            require("5", "no request with a holder's offset attaches", call["given"] == call["hold"], call)
        if call.get("ids"):
            newest, witness = holds.newest.before(holds.sent(call))
            require("5", "an open read gets nothing sent after a newer attach", newest <= call["hold"], witness, call)


def endings(holds, require):
    unexplained = 0
    for attach, uses in sorted(holds.over_http(), key=lambda pair: pair[0]["given"]):
        endings = [call for call in uses if call.get("code") in ENDS_A_HOLD]
        over = min(endings + [call for call in ok(uses) if call["op"] == "detach"], key=over_of, default=None)
        for call in uses if over else ():
            if call["start"] > over["end"]:
                require("leases", "a hold that has ended stays so", call["outcome"] != "ok", over, call)
        if not (told := min(endings, key=over_of, default=None)):
            continue
        rivals = [call for call in possible(holds.attaches) if call["start"] < told["end"]]
        displaced = any(call["given"] > attach["given"] for call in ok(rivals))
        detached = any(call["op"] == "detach" and call["start"] < told["end"] for call in possible(uses))
        used = max(call["start"] for call in ok([attach, *uses]) if call is attach or call["end"] < told["start"])
        lapsed = told["end"] >= used + attach["lease"] - CLOCK_ERROR
        caused = displaced or (told["code"] == "HOLD_LOST" and (detached or lapsed))
        # An attach whose answer was lost displaces one hold.
        unexplained += not caused
        caused |= unexplained <= len(rivals) - len(ok(rivals))
        require("leases", "a hold ends only by an attach, a detach or its lease", caused, attach, told)


def over_of(call):
    return call["end"]


def lapses(holds, require):
    for attach, uses in holds.over_http():
        for call in uses if attach["lease"] < DEFAULT_LEASE else ():
            before = [use for use in possible([attach, *uses]) if use is not call and use["start"] < call["end"]]
            if call["start"] > max(map(over_by, before)) + 1.25 * attach["lease"] + 11 + CLOCK_ERROR:
                require("leases", "an unused lease lapses", call["outcome"] != "ok", attach, call)


def positions(holds, require):
    def between(seq, call, since):
        accepted, witness = holds.accepted.before(since)
        require("4", "an attach or an inspect shows every commit answered before it", seq >= accepted, witness, call)
        require("4", "only a good commit moves a position", seq <= holds.tried.before(call["end"])[0], call)

    for attach in ok(holds.attaches):
        between(base(attach), attach, attach["start"])
    for call in ok(holds.log.all("inspect")):
        (group,) = call["answer"]["groups"]
        between(seq_of(group["committed"]), call, call["start"])
        seen, witness = holds.log.seen.before(call["start"])
        require("inspect", "the last position is never stale", seq_of(call["answer"]["last"]) >= seen, witness, call)
        fails = sum(fail["op"] == "fail" and fail["start"] < call["end"] for fail in holds.pauses)
        require("6", "only a fail counts as a failure, and once", group["paused"]["attempts"] <= fails, call)


def rounds(holds, require):
    for attach, uses in holds.over_http():
        pages = [page for page in ok(uses) if page["op"] == "read"]
        causes = [call["start"] for call in holds.pauses if over_by(call) > attach["start"]]
        # The nth new round can't have begun before the nth call that could begin one.
        later = sorted({page["round"] for page in pages} - {attach["round"]})
        begun = {attach["round"]: 0} | dict(zip(later, causes))
        for page in pages:
            since, same = begun.get(page["round"], math.inf), page["round"] == page["asked_round"]
            caused = since < page["end"] and page["round"] >= page["asked_round"]
            require("2", "a round rises only by a suspension or a fail", caused, attach, page)
            after = page["after"][1] if same else 0
            require("2", "a holder sees no gap", base(page) <= max(after, holds.tried.before(page["end"])[0]), page)
            if page["ids"] and caused:
                require("2", "a holder gets nothing twice in a round", base(page) >= after, page)
                accepted, witness = holds.accepted.before(max(page["start"], since))
                require("2", "a holder gets nothing that was committed before", base(page) >= accepted, witness, page)


def pauses(holds, require):
    changes = possible(holds.log.all("suspend", "resume"))
    pages = [page for page in holds.log.pages if is_held(page)]
    pages = [(page, max(page["start"], holds.sent(page)) if page["ids"] else page["start"]) for page in pages]
    for pause in ok(holds.pauses):
        if pause["op"] == "suspend":
            promise, until = ("6", "nothing is delivered before the resume time"), pause["start"] + pause["span"]
        else:
            promise, until = ("fail", "nothing is delivered while backing off"), pause["answer"]["retry_at"] / 1000
        rivals = [call["start"] for call in changes if call is not pause and over_by(call) > pause["start"]]
        until = min([until - CLOCK_ERROR, *rivals])
        for page, since in pages:
            if pause["end"] < since and page["end"] < until:
                require(*promise, not page["ids"], pause, page)
        for call in ok(holds.log.all("inspect")) if pause["op"] == "suspend" else ():
            if pause["end"] < call["start"] and call["end"] < until:
                shown = call["answer"]["groups"][0]["paused"]["suspended_until"]
                require("6", "inspect shows the resume time", shown == pause["answer"]["suspended_until"], pause, call)


def conclusion(holds, require):
    newest, _ = holds.newest.before(math.inf)
    for attach, uses in holds.over_http():
        told = any(call.get("code") in ENDS_A_HOLD for call in uses)
        if attach["given"] < newest:
            require("5", "every displaced holder is told", told, attach)
        elif not told:
            last = max((page for page in ok([attach, *uses]) if page.get("next")), key=over_of)
            whole = last["next"][1] == len(holds.log.messages)
            require("6", "the last holder gets everything unprompted", whole, attach, last)


RULES = [fences, endings, lapses, positions, rounds, pauses]
