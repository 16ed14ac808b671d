"""Plants for the rules of rights.py. Each changes one recorded event, and its rule must then object."""

import base64

from . import rights
from .channel import Tally
from .credentials import CANARY
from .secured import secrets_in


def answered(event, outcome):
    return [call for call, got in event["answers"].items() if got == outcome]


def answer(old, new):
    return lambda e: answered(e, old) and {"answers": {**e["answers"], answered(e, old)[0]: new}}


def leak(text):
    return lambda _: {"found": secrets_in(b'{"message":"' + text + b'"}', [b"a-line-of-a-key"])}


SECRET = "no token, key or body is in a log"
# The kind of event, its `how` if that matters, the change, and the rule.
PLANTS = [
    ("visit", "forged", lambda e: {"heard": ["welcome"]}, "a bad token is told nothing but that it is bad"),
    ("visit", "expired", lambda e: {"fatal": "BAD_FRAME"}, "a bad token gets its code"),
    *(
        ("visit", how, answer("FORBIDDEN", "ok"), "a call without the right to it is FORBIDDEN")
        for how in ("longer prefix", "other channel", "other topic", "crossed", "send only", "consume only")
    ),
    *(
        ("visit", how, answer("FORBIDDEN", "ok"), "a call without the right to it is FORBIDDEN")
        for how in ("read only", "other group")
    ),
    *(
        ("visit", how, answer("ok", "FORBIDDEN"), "a call with the right to it is not FORBIDDEN")
        for how in ("guest", "read only", "other group")
    ),
    ("visit", "another's hold", lambda e: {"answers": {"detach": "ok"}}, "another's hold is of no use"),
    ("visit", "another's id", lambda e: {"heard": ["delivery"]}, "nothing is delivered to an intruder"),
    (
        "visit",
        "another's id",
        lambda e: e["victim"] and {"session": e["victim"]},
        "another's client id does not give its session",
    ),
    ("visit", "browser", lambda e: {"named": ["x0/chat-1"]}, "only granted channels are listed or offered"),
    *(
        ("lapse", how, lambda e: {"served": [e["ends"] + 1]}, "nothing is served once a token has lapsed")
        for how in ("expiry", "withdrawal")
    ),
    ("lapse", "expiry", lambda e: e["fatal"] and {"at": e["begins"] - 1}, "a lapse is told by its code, and not early"),
    (
        "stranger",
        "node",
        lambda e: e["told"] and {"how": "foreign"},
        "only a node's certificate is told of the cluster",
    ),
    (
        "request",
        "admin",
        lambda e: e["route"] == "/api/messages" and e["status"] == 200 and {"how": "forged"},
        "other routes need an admin token",
    ),
    ("request", "admin", lambda e: e["route"] == "/metrics" and {"status": 403}, "an admin token opens every route"),
    ("request", "none", lambda e: e["route"] == "/healthz" and {"status": 401}, "open routes need no token"),
    ("request", "none", lambda e: {"leaks": ["a body"]}, "strangers and metrics are shown no channel or body"),
    (
        "scrape",
        None,
        lambda e: {"got": {name: got - 1 for name, got in e["got"].items()}},
        "metrics agree with the record",
    ),
    ("log", None, leak(b"eyJ0eXAiOiJKV1QifQ.eyJzdWIiOiJ0aGllZiJ9.c2ln"), SECRET),
    ("log", None, leak(b"a-line-of-a-key"), SECRET),
    ("log", None, leak(CANARY), SECRET),
    ("log", None, leak(base64.b64encode(CANARY)), SECRET),
]
LIMITS = ("max_unread_bytes", "max_channels", "max_topic_unread_bytes")


def breaks(rule, judge, *arguments):
    tally = Tally()
    judge(*arguments, tally.require)
    return any(broken == rule for _, broken in tally.broken)


def caught(events, harms):
    """For each plant, whether its rule caught it, or None if this record has no place for it."""
    if not any(event["kind"] == "log" for event in harms):
        return {}
    own, results = [event for event in events + harms if event["kind"] in rights.RULES], {}
    for number, (kind, how, plant, rule) in enumerate(PLANTS):
        suited = ({**e, **plant(e)} for e in own if e["kind"] == kind and e.get("how") == how and plant(e))
        event = next(suited, None)
        results[f"{kind} {number} ({rule})"] = event and breaks(rule, rights.RULES[kind], event)
    silent = [{**event, "status": None} for event in own if event["kind"] == "request"]
    results["silence"] = breaks("every kind of attempt is answered", rights.exercised, silent)
    return results | dict(limit_plants(events))


def limit_plants(events):
    for setting in LIMITS:
        for topic in (event for event in events if event["kind"] == "topic" and setting in event):
            sends = [event for event in events if "size" in event and event["topic"] == topic["name"]]
            rule = "a limit refuses nothing below it"
            raised = {**topic, setting: topic[setting] * 4}
            yield f"{setting} ({rule})", breaks(rule, rights.limits, [raised, *sends])
            rule = "a limit is passed by no more than it says"
            refused = [send for send in sends if send["outcome"] == "refused"]
            let_in = [{**send, "outcome": "ok", "position": (1, 1)} for send in refused[len(refused) // 2 :][:1]]
            yield f"{setting} ({rule})", breaks(rule, rights.limits, [topic, *sends, *let_in])
