"""The rules for pulses, which are promises 11 and 12 during faults, and a plant for each rule.

A window is a span in which one fault stood. It names the shards that docs/guarantees.md says must serve meanwhile, and
the causes and nodes that status may blame. Whether a shard had stopped is taken from its pulses alone.
"""

import itertools
import math

from .planted import change, first

# Promises 11 and 12.
SERVES_WITHIN = NAMED_AFTER = 10
# A shard is clearly serving if each of its pulses took less than this, for as long as status looks back.
PROMPT, LOOKS_BACK = 1, 6
# Status may see a shard recover before the audit's client does, which gives a silent node 4 s.
CLIENT_LAG = 5


def served(pulses):
    """Each pulse, with the time at which it or a later one was first done. A refused pulse is made good so."""
    times = itertools.accumulate((pulse["done"] or math.inf for pulse in reversed(pulses)), min)
    return list(zip(pulses, reversed(list(times))))


def waits(pulses, window):
    """The pulses that the window covers, each with how long it waited while the fault stood."""
    for pulse, done in served(pulses):
        if pulse["start"] <= window["end"] and done > window["start"]:
            yield pulse, done - max(pulse["start"], window["start"])


def had_stopped(trial, report):
    """Whether the shard had served nothing for 10 s when status was asked, and was still stopped when it answered."""
    since, until = report["start"] - NAMED_AFTER, report["end"] + (0 if window_of(trial, report) else CLIENT_LAG)
    return any(pulse["start"] <= since and done > until for pulse, done in served(trial["pulses"]))


def was_serving(trial, report):
    """Whether the shard served promptly before status was asked, meanwhile, and for one more pulse."""
    since, until = report["start"] - LOOKS_BACK, report["end"] + PROMPT
    recent = [pulse for pulse in trial["pulses"] if since <= pulse["start"] <= until]
    return len(recent) >= LOOKS_BACK and all((pulse["done"] or math.inf) - pulse["start"] < PROMPT for pulse in recent)


def window_of(trial, report):
    """The window whose fault had stood for 10 s when status was asked, and still stood when it answered."""
    return first(
        w for w in trial["windows"] if w["start"] + NAMED_AFTER <= report["start"] and report["end"] <= w["end"]
    )


def serving(trial, require):
    for window in trial["windows"]:
        if trial["shard"] in window["owed"]:
            longest = max(waits(trial["pulses"], window), key=lambda pair: pair[1], default=(None, math.inf))
            rule = "a shard with a majority accepts and delivers within 10 s, while the fault stands"
            require("11", rule, longest[1] <= SERVES_WITHIN, longest, window)
        elif trial["shard"] in window["repaired"]:
            recovers = any(
                window["start"] < p["start"] and (p["done"] or math.inf) < window["at"] for p in trial["pulses"]
            )
            require("11", "a damaged replica is repaired while another node is down", recovers, window)
        elif trial["shard"] in window["no_room"]:
            longest = max(waits(trial["commits"], window), key=lambda pair: pair[1], default=(None, math.inf))
            require("11", "commits go on in a shard without room", longest[1] <= SERVES_WITHIN, longest, window)


def truthful(trial, require):
    was_doubted = False
    for report in trial.get("reports", ()):
        window = window_of(trial, report)
        if window:
            require("12", "status answers while a node does", report["state"] is not None, report, window)
        if report["state"] is None:
            continue
        if had_stopped(trial, report):
            named = report["state"] != "serving" and not report["healthy"]
            require("12", "status names a shard that has stopped for 10 s", named, report)
            explained = report["remedies"] and any(cause["cause"] != "unknown" for cause in report["causes"])
            require("12", "status gives a cause and a remedy", explained, report)
            if window:
                true = any(
                    cause["cause"] in window["causes"] and set(cause["nodes"]) & set(window["harmed"])
                    for cause in report["causes"]
                )
                require("12", "status blames the fault that there is", true, report, window)
        if was_serving(trial, report):
            # One report may catch a handover that fits between two pulses, or a fault that begins while it asks.
            # Once a fault has stood for 10 s, such a report must admit that it knows no cause.
            may_pass = not was_doubted and (not window or any(c["cause"] == "unknown" for c in report["causes"]))
            was_doubted = report["state"] != "serving"
            require("12", "status calls no shard stopped that is serving", not was_doubted or may_pass, report, window)
        else:
            was_doubted = False


def pulse(trial, require):
    stored = [digest for _, digest in trial["stored"]]
    present, sent = set(stored), {pulse["digest"] for pulse in trial["pulses"]}
    kept = [
        p["digest"] for p in trial["pulses"] if p.get("outcome") == "ok" or p["digest"] in present and not p.get("code")
    ]
    require("1", "just the acknowledged pulses are stored, once and in order", [d for d in stored if d in sent] == kept)
    for pulse in trial["pulses"] if trial["library"] else ():
        exchanged = (pulse["outcome"], pulse["received"]) == ("ok", pulse["sent"])
        require("2", "a library's holder gets each pulse next, through relays", exchanged, pulse)
    serving(trial, require)
    truthful(trial, require)


def marker(trial, require):
    intact = [digest for _, digest in trial["read"].get("messages", ())] == [trial["digest"]]
    require("10", "a message that one replica has damaged is read intact", intact, trial["read"])


# ---- Plants, in the form of planted_trials.py ----


def stall(shards, calls):
    def stall_through_a_window(trial):
        window = first(window for window in trial["windows"] if trial["shard"] in window[shards])
        for call in trial[calls] if window else ():
            if call["start"] > window["start"] - 2:
                call["done"] = max(call["done"] or 0, window["at"] + 0.1)
        return window

    return stall_through_a_window


def misreport(is_suitable, **fields):
    def alter_a_report(trial):
        reports = (report for report in trial.get("reports", ()) if report["state"] and window_of(trial, report))
        return change(first(report for report in reports if is_suitable(trial, report)), **fields)

    return alter_a_report


def lose_a_pulse(trial):
    return change(trial, stored=trial["stored"][:-1])


def repeat_a_pulse(trial):
    return trial["library"] and change(trial["pulses"][1], received=trial["pulses"][0]["sent"])


def deliver_the_damage(trial):
    return change(trial["read"], messages=[((1, 1), "damaged")])


ANOTHER_FAULT = [{"cause": "slow_links", "nodes": [1, 2, 3]}]
# Each act has only some kinds of windows, so a plant names the kind that it needs.
PLANTS = [
    (
        "pulse owed",
        stall("owed", "pulses"),
        "a shard with a majority accepts and delivers within 10 s, while the fault stands",
    ),
    ("pulse repaired", stall("repaired", "pulses"), "a damaged replica is repaired while another node is down"),
    ("pulse no_room", stall("no_room", "commits"), "commits go on in a shard without room"),
    ("pulse", misreport(was_serving, state=None), "status answers while a node does"),
    ("pulse stopped", misreport(had_stopped, state="serving"), "status names a shard that has stopped for 10 s"),
    ("pulse stopped", misreport(had_stopped, remedies=0), "status gives a cause and a remedy"),
    ("pulse stopped", misreport(had_stopped, causes=ANOTHER_FAULT), "status blames the fault that there is"),
    ("pulse", misreport(was_serving, state="leaderless"), "status calls no shard stopped that is serving"),
    ("pulse", lose_a_pulse, "just the acknowledged pulses are stored, once and in order"),
    ("pulse library", repeat_a_pulse, "a library's holder gets each pulse next, through relays"),
    ("marker", deliver_the_damage, "a message that one replica has damaged is read intact"),
]


def kinds(trial):
    """The names under which PLANTS may ask for this trial."""
    windows = trial.get("windows", ())
    found = [kind for kind in ("owed", "repaired", "no_room") if any(trial["shard"] in w[kind] for w in windows)]
    found += ["library"] * bool(windows and trial["library"])
    found += ["stopped"] * any(window_of(trial, r) and had_stopped(trial, r) for r in trial.get("reports", ()))
    return [trial["story"], *(f"pulse {kind}" for kind in found)]


def count(trial, found):
    found["pulses"] += len(trial["pulses"])
    for report in trial.get("reports", ()):
        found["reports of a stopped shard"] += bool(report["state"]) and had_stopped(trial, report)
    for window in trial["windows"]:
        if trial["shard"] in window["owed"]:
            longest = max((wait for _, wait in waits(trial["pulses"], window)), default=0)
            name = f"ms longest wait of {trial['library'] or 'the audit'}'s client"
            found[name] = max(found[name], round(min(longest, 10**6) * 1000))
