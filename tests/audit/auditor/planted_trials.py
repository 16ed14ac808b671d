"""Shows that each rule of trial_rules.py can fail, by planting one violation at a time in a trial of the run.

Each plant changes the trial in place and returns a true value, or returns nothing if the trial does not suit it.
"""

import copy

from . import agents, pulse_rules
from .channel import Tally, ok
from .planted import change, first
from .trial_rules import SERVES_WITHIN, judge_trial, late_requests


def store(trial, send):
    return change(trial, stored=[*trial["stored"], [[1, 10**6], send["digest"]]])


def refused(trial):
    return [send for send in trial["rounds"][0]["sends"] if send["outcome"] == "refused"]


def refuse_first(code):
    def refuse_at_once(trial):
        send = trial["rounds"][0]["sends"][0]
        return change(send, outcome="refused", code=code, flaw=None, seen=send["start"])

    return refuse_at_once


def reverse(trial):
    return len(trial["stored"]) > 1 and change(trial, stored=trial["stored"][::-1])


def lose_all(trial):
    sends = trial["rounds"][0]["sends"] if "rounds" in trial else trial.get("sends", [trial.get("send")])
    return ok(sends) and change(trial, stored=[])


def store_flawed(trial):
    send = first(send for send in refused(trial) if send["flaw"])
    return send and store(trial, send)


def pass_a_refusal(trial):
    return len(refused(trial)) > 1 and change(refused(trial)[-1], outcome="ok")


def pass_an_unknown(trial):
    sends = trial["rounds"][0]["sends"]
    if len(sends) == len(ok(sends)) and trial["rounds"][0]["timeout"] > 1:
        change(sends[0], outcome="unknown")
        return change(trial, stored=trial["stored"][1:])


def store_one_more(trial):
    return store(trial, {"digest": "another"})


def answer_as_retry(trial):
    sends = ok(trial["sends"])
    return len(sends) > 1 and change(sends[-1], position=sends[-2]["position"], digest=sends[-2]["digest"])


def store_twice(trial):
    return store(trial, trial["sends"][0])


def tell_neither(trial):
    return change(trial, told=[None, None])


def serve_the_child(trial):
    return change(trial, in_child=[{"outcome": "ok"}, *trial["in_child"][1:]])


def forget_the_displaced(trial):
    return trial["news"] == "newer hold" and change(trial, received=None)


def forget_the_holder(trial):
    return trial["news"] != "newer hold" and change(trial, received=None)


def turned_away(trial):
    return first(append for append in trial["appends"] if append.get("verdict") == "WRONG_POSITION")


def let_the_loser_win(trial):
    return change(turned_away(trial), verdict="ADDED")


def ignore_the_condition(trial):
    append = first(append for append in trial["appends"] if append.get("verdict") == "ADDED")
    return append and change(append, expected=(append["expected"][0], append["expected"][1] - 1))


def refuse_the_right_position(trial):
    append = turned_away(trial)
    return append and change(append, expected=append["last"])


def early(trial, operation):
    limit = trial["suspend"]["start"] + 2
    return first(call for call in trial["attempts"] if call["operation"] == operation and call["end"] < limit)


def refuse_the_operator(trial):
    return change(trial["suspend"], outcome="refused")


def lift(trial):
    return change(early(trial, "resume"), outcome="ok", code=None)


def shorten(trial):
    call = early(trial, "suspend")
    return call and change(call, paused={"suspended_until": call["end"] * 1000 + 50})


def deliver_early(trial):
    return change(first(trial["deliveries"]), at=trial["suspend"]["start"] + 2)


def never_deliver(trial):
    return change(trial, deliveries=[])


def deliver_when_deposed(trial):
    request = first(late_requests(trial))
    return request and change(request, got=[request["start"] + 0.001])


def serve_late(trial):
    return change(first(trial["deliveries"]), at=trial["start"] + SERVES_WITHIN + 0.1)


PLANTS = [
    ("pipeline", reverse, "sends are stored once each, in their order"),
    ("pipeline", lose_all, "an acknowledged send is stored"),
    ("pipeline", store_flawed, "a refused send is not stored"),
    ("pipeline", pass_a_refusal, "every send behind a refused one is refused"),
    ("pipeline", pass_an_unknown, "a send behind an unknown one is stored only if that one is"),
    ("pipeline", refuse_first("OVERLOADED"), "a send waits out an overload or an outage until its deadline"),
    ("pipeline", refuse_first("EARLIER_SEND_REFUSED"), "a channel is free again once its refusal has been seen"),
    ("pipeline", refuse_first("LIMIT_REACHED"), "a refusal has a cause"),
    ("lines", store_one_more, "`send --lines` stores just the lines before the one that fails"),
    ("copy", lose_all, "a copy's acknowledged send is stored at its position"),
    ("copy", answer_as_retry, "a copy's send is not taken for a retry of the other's"),
    ("copy", store_twice, "no send of a copy takes effect twice"),
    ("copy", tell_neither, "one of two copies is told"),
    ("fork", serve_the_child, "a forked child's calls and holds end with CLIENT_COPIED"),
    ("fork", store_one_more, "the parent's calls and holds go on, and only its sends are stored"),
    ("idle", forget_the_displaced, "a library's idle hold is told of a newer one"),
    ("idle", forget_the_holder, "a library's idle hold gets its next message unprompted"),
    ("race", let_the_loser_win, "an append is stored if it is answered so, and not otherwise"),
    ("race", ignore_the_condition, "an append is stored whole, right after the expected position"),
    ("race", refuse_the_right_position, "an append is turned away only for another, current position"),
    ("lives", let_the_loser_win, "a position from before a deletion never matches, nor 0-0 a channel"),
    ("outrank", refuse_the_operator, "an operator's suspension is accepted"),
    ("outrank", lift, "a holder's resume is refused"),
    ("outrank", shorten, "a holder's suspend is answered with the later time"),
    ("outrank", deliver_early, "nothing is delivered before the operator's time"),
    ("outrank", never_deliver, "afterwards delivery continues, and the holder may resume"),
    (
        "fence",
        deliver_when_deposed,
        "a holder gets nothing that it asked for after a suspend or a newer hold was answered",
    ),
    ("serve", serve_late, "every shard serves within 10 s, with one node down or full"),
    ("serve", lose_all, "what it then acknowledges is kept"),
]


def caught(trials):
    """For each plant whose story the record has, whether its rule caught it, or None if no trial suited it."""
    results = {}
    for story, plant, rule in PLANTS + pulse_rules.PLANTS + agents.PLANTS:
        name, tally = f"{plant.__name__} ({rule})", Tally()
        for trial in (copy.deepcopy(trial) for trial in trials if story in pulse_rules.kinds(trial)):
            results[name] = None
            if plant(trial):
                judge_trial(trial, tally)
                results[name] = any(broken == rule for _, broken in tally.broken)
                break
    return results
