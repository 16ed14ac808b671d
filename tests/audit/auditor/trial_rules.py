"""The rules for the trials of trials.py, libraries.py and failovers.py. Each trial is judged by itself."""

import collections

from . import agents, pulse_rules
from .channel import CLOCK_ERROR, Highest, ok, possible
from .failovers import SERVES_WITHIN

FLAW_CODES = {
    "over the topic's size": "MESSAGE_TOO_LARGE",
    "over any size": "MESSAGE_TOO_LARGE",
    "over the unread limit": "LIMIT_REACHED",
    "wrong position": "WRONG_POSITION",
}
ERROR_STATUS, REFUSED_STATUS = 1, 3
# Spans of a monotonic clock are given a tenth.
SURELY = 0.9


def digests(trial):
    return [digest for _, digest in trial["stored"]]


def pipeline(trial, require):
    stored = digests(trial)
    present = set(stored)
    # A send that is refused and made again has the same digest, so the last time decides.
    last = {send["digest"]: send for round in trial["rounds"] for send in round["sends"]}
    require("pipelines", "sends are stored once each, in their order", stored == [d for d in last if d in present])
    for send in last.values():
        if send["outcome"] == "ok":
            require("pipelines", "an acknowledged send is stored", send["digest"] in present, send)
        if send["outcome"] == "refused" or send["flaw"]:
            require("pipelines", "a refused send is not stored", send["digest"] not in present, send)
    for round in trial["rounds"]:
        refused = missing = None
        for send in round["sends"]:
            if refused:
                rule = "every send behind a refused one is refused"
                require("pipelines", rule, send["outcome"] == "refused", refused, send)
            elif send["outcome"] == "refused":
                refused = send
                first_refusal(round, send, require)
            if missing and send["made"] < missing["start"] + SURELY * round["timeout"]:
                rule = "a send behind an unknown one is stored only if that one is"
                require("pipelines", rule, send["digest"] not in present, missing, send)
            if send["outcome"] == "unknown" and send["digest"] not in present:
                missing = send


def first_refusal(round, send, require):
    """Every earlier round has been awaited, and none of its sends was unknown, so the channel was free."""
    if send["code"] in ("OVERLOADED", "UNAVAILABLE"):
        waited = send["seen"] - send["start"] >= SURELY * round["timeout"]
        require("pipelines", "a send waits out an overload or an outage until its deadline", waited, send)
    elif send["code"] == "EARLIER_SEND_REFUSED":
        earlier = round["sends"][: round["sends"].index(send)]
        caused = any(other["outcome"] == "unknown" for other in earlier)
        require("pipelines", "a channel is free again once its refusal has been seen", caused, send)
    else:
        require("pipelines", "a refusal has a cause", send["code"] == FLAW_CODES.get(send["flaw"]), send)


def lines(trial, require):
    # The status of a refusal says that nothing has happened, so it is right only if the first line failed.
    status = ERROR_STATUS if trial["before"] else REFUSED_STATUS
    exact = digests(trial) == list(trial["before"]) and trial["status"] == status
    require("pipelines", "`send --lines` stores just the lines before the one that fails", exact, trial["errors"])


def copy(trial, require):
    stored = {tuple(position): digest for position, digest in trial["stored"]}
    acknowledged = ok(trial["sends"])
    for send in acknowledged:
        rule = "a copy's acknowledged send is stored at its position"
        require("copies", rule, stored.get(send["position"]) == send["digest"], send)
    distinct = len({send["position"] for send in acknowledged}) == len(acknowledged)
    require("copies", "a copy's send is not taken for a retry of the other's", distinct, *acknowledged)
    made = collections.Counter(send["digest"] for send in possible(trial["sends"]))
    require("copies", "no send of a copy takes effect twice", collections.Counter(stored.values()) <= made)
    require("copies", "one of two copies is told", any(trial["told"]), *trial["sends"])


def fork(trial, require):
    ended = [call.get("code") for call in trial["in_child"]] == ["CLIENT_COPIED"] * 3
    require("copies", "a forked child's calls and holds end with CLIENT_COPIED", ended, trial["in_child"])
    wanted = [trial["digests"]["before"], trial["digests"]["after"]]
    goes_on = len(ok(trial["in_parent"])) == 2 and trial["received"] == trial["sent"] and digests(trial) == wanted
    require("copies", "the parent's calls and holds go on, and only its sends are stored", goes_on, trial)


def idle(trial, require):
    if trial["news"] == "newer hold":
        told = trial["received"] in ("DISPLACED", "HOLD_LOST")
        require("5", "a library's idle hold is told of a newer one", told, trial)
    else:
        require(
            "7", "a library's idle hold gets its next message unprompted", trial["received"] == trial["wanted"], trial
        )


def race(trial, require):
    positions = {digest: tuple(position) for position, digest in trial["stored"]}
    known = Highest((append["end"], append["last"], append) for append in ok(trial["appends"]))
    for append in trial["appends"]:
        found, (life, seq) = [positions.get(digest) for digest in append["digests"]], append["expected"]
        added = append.get("verdict") in ("ADDED", "CREATED")
        if append["outcome"] != "unknown":
            rule = "an append is stored if it is answered so, and not otherwise"
            require("conditions", rule, all(found) if added else not any(found), append, found)
        if any(found):
            life = life or trial["stored"][0][0][0]
            follows = found == [(life, seq + 1 + n) for n in range(len(found))]
            require("conditions", "an append is stored whole, right after the expected position", follows, append)
        if append["outcome"] == "ok" and not added:
            newest, witness = known.before(append["start"])
            caused = append["verdict"] == "WRONG_POSITION" and newest <= append["last"] != append["expected"]
            require(
                "conditions", "an append is turned away only for another, current position", caused, witness, append
            )


def lives(trial, require):
    for append in trial["appends"]:
        turned_away = append.get("verdict") == "WRONG_POSITION" and not set(append["digests"]) & set(digests(trial))
        require("conditions", "a position from before a deletion never matches, nor 0-0 a channel", turned_away, append)


def outrank(trial, require):
    suspend = trial["suspend"]
    until = suspend["start"] + suspend["duration"] - CLOCK_ERROR
    require("outrank", "an operator's suspension is accepted", suspend["outcome"] == "ok", suspend)
    for call in trial["attempts"]:
        if call["end"] < until and call["operation"] == "resume":
            refused = call.get("code") == "SUSPENDED_BY_OPERATOR"
            require("outrank", "a holder's resume is refused", refused, suspend, call)
        elif call["end"] < until:
            shown = call.get("paused", {}).get("suspended_until", 0) / 1000
            require("outrank", "a holder's suspend is answered with the later time", shown >= until, suspend, call)
    for delivery in trial["deliveries"]:
        require(
            "outrank", "nothing is delivered before the operator's time", delivery["at"] >= until, suspend, delivery
        )
    free = trial["deliveries"] and trial["afterwards"] and trial["afterwards"]["outcome"] == "ok"
    require("outrank", "afterwards delivery continues, and the holder may resume", free, trial["afterwards"])


def late_requests(trial):
    rival = trial["rival"]
    return [request for request in trial["requests"] if rival["outcome"] == "ok" and request["start"] > rival["end"]]


def fence(trial, require):
    for request in late_requests(trial):
        rule = "a holder gets nothing that it asked for after a suspend or a newer hold was answered"
        require("fences", rule, not request["got"], trial["fault"], trial["rival"], request)


def serve(trial, require):
    delivered = trial["deliveries"] and trial["deliveries"][0]["at"] - trial["start"] <= SERVES_WITHIN
    served = delivered and trial["send"]["outcome"] == "ok" and trial["send"]["end"] - trial["start"] <= SERVES_WITHIN
    require("11", "every shard serves within 10 s, with one node down or full", served, trial)
    if trial["send"]["outcome"] == "ok":
        require("11", "what it then acknowledges is kept", digests(trial) == [trial["send"]["digest"]], trial)


RULES = {rule.__name__: rule for rule in (pipeline, lines, copy, fork, idle, race, lives, outrank, fence, serve)}
RULES |= {"pulse": pulse_rules.pulse, "marker": pulse_rules.marker} | agents.RULES


def judge_trial(trial, tally):
    def require(promise, rule, holds, *evidence):
        tally.require(promise, rule, holds, {key: trial.get(key) for key in ("channel", "library")}, *evidence)

    require("nodes", "a healed cluster answers a read", trial["stored"] is not None)
    if trial["stored"] is not None:
        RULES[trial["story"]](trial, require)


def counts(trials):
    """How often the trials met what they aim at."""
    found = collections.Counter(trials=len(trials))
    for trial in trials:
        for round in trial.get("rounds", ()):
            found["pipelined sends"] += len(round["sends"])
            if failed := next((send for send in round["sends"] if send["outcome"] != "ok"), None):
                found[f"{trial['library']} pipelines stopped by {failed['code']}"] += 1
        found.update(f"copies told by {how}" for how in trial.get("told", ()) if how)
        agents.count(trial, found)
        if trial["story"] == "pulse":
            pulse_rules.count(trial, found)
        if trial["story"] == "fence":
            at_old = any(request["node"] == trial["old_leader"] for request in late_requests(trial))
            found["late requests to an old leader"] += at_old
    return found
