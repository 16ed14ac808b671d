"""The rules for tokens, certificates, limits, metrics and logs. Each kind of event has one function."""

import collections
import math

from .channel import CLOCK_ERROR, ok, possible

HOLD_CALLS = ("borrow", "commit", "extend", "suspend", "reattach", "resume", "fail", "detach", "holder's follow")
READ_CALLS = ("read", "follow", "inspect", "list")
OPERATORS_CALLS = ("operator's suspend", "operator's resume", "delete")
TOPIC_CALLS = ("create_topic", "set_topic", "delete_topic")
CLUSTER_CALLS = ("drain_node", "undrain_node", "remove_node", "heal_after")
OPEN_ROUTES = ("/", "/console/main.js", "/healthz", "/readyz")
# "Two seconds' births", and a tenth.
COUNT_LAG = 2.2
# A name of up to 20 bytes, and "about 12 more".
MOST_OVERHEAD = 48


def is_granted(grants, call, topic, channel, prefix):
    """`prefix` is that of a `list` or a `join`. Every call of an intruder's is for the group `default`."""
    operators = call in OPERATORS_CALLS + TOPIC_CALLS + CLUSTER_CALLS
    needed = "send" if call == "send" else "admin" if operators else "consume"
    enough = {needed, "admin"} | ({"read"} if call in READ_CALLS else set())
    for grant in grants:
        if grant["action"] not in enough or grant["topic"] not in (topic, "*"):
            continue
        if call not in READ_CALLS and grant.get("group", "default") != "default":
            continue
        start = grant.get("prefix", grant.get("starts_with"))
        if call in TOPIC_CALLS + CLUSTER_CALLS:
            covers = start == "" and (call in TOPIC_CALLS or grant["topic"] == "*")
        elif call in ("list", "join"):
            covers = start is not None and prefix.startswith(start)
        else:
            covers = channel.startswith(start) if start is not None else channel == grant["channel"]
        if covers:
            return True
    return False


def visit(event, require):
    if "grants" not in event:
        require("access", "a bad token is told nothing but that it is bad", set(event["heard"]) <= {"fatal"}, event)
        wanted = "TOKEN_EXPIRED" if event["how"] == "expired" else "UNAUTHENTICATED"
        require("access", "a bad token gets its code", event["fatal"] in (None, wanted, "OVERLOADED"), event)
        return
    grants, (topic, channel) = event["grants"], event["place"]
    for call, outcome in event["answers"].items():
        if not is_granted(grants, call, topic, channel, event["prefix"]):
            require("access", "a call without the right to it is FORBIDDEN", outcome == "FORBIDDEN", call, event)
        elif call in HOLD_CALLS:
            require("access", "another's hold is of no use", outcome != "ok", call, event)
        else:
            require("access", "a call with the right to it is not FORBIDDEN", outcome != "FORBIDDEN", call, event)
    if event["how"] != "guest":
        require("access", "nothing is delivered to an intruder", "delivery" not in event["heard"], event)
    for name in event["named"]:
        allowed = is_granted(grants, "read", topic, name, "")
        require("access", "only granted channels are listed or offered", allowed, name, event)
    if event.get("victim") and event["session"]:
        require("access", "another's client id does not give its session", event["session"] != event["victim"], event)


def lapse(event, require):
    """A connection whose token ran out, or lost its key, at `ends`."""
    late = [start for start in event["served"] if start > event["ends"] + CLOCK_ERROR]
    require("access", "nothing is served once a token has lapsed", not late, event["how"], event["ends"], late)
    if event["fatal"] and "begins" in event:
        wanted = "TOKEN_EXPIRED" if event["how"] == "expiry" else "UNAUTHENTICATED"
        timely = event["fatal"] == wanted and event["at"] > event["begins"] - CLOCK_ERROR
        require("access", "a lapse is told by its code, and not early", timely, event)


def stranger(event, require):
    """A caller that speaks as a node, or as a client without a token, and shows some certificate."""
    if event["how"] != "node":
        require("access", "only a node's certificate is told of the cluster", not event["told"], event)


def request(event, require):
    if event["route"] in OPEN_ROUTES:
        require("access", "open routes need no token", event["status"] in (None, 200, 503), event)
    elif event["how"] == "admin":
        require("access", "an admin token opens every route", event["status"] not in (401, 403), event)
    else:
        require("access", "other routes need an admin token", event["status"] in (None, 401, 403), event)
    if event["how"] != "admin" or event["route"] == "/metrics":
        require("access", "strangers and metrics are shown no channel or body", not event["leaks"], event)


def scrape(event, require):
    for name, wanted in event["wanted"].items():
        low, high = wanted if isinstance(wanted, (list, tuple)) else (wanted, wanted)
        require("metrics", "metrics agree with the record", low <= event["got"].get(name, -1) <= high, name, event)


def log(event, require):
    require("logs", "no token, key or body is in a log", not event["found"], event)


RULES = {rule.__name__: rule for rule in (visit, lapse, stranger, request, scrape, log)}


def exercised(events, require):
    """Silence breaks no rule above, so each kind of attempt must have had an answer, and good callers their way."""
    answered = collections.defaultdict(bool)
    for event in events:
        kind, how = event["kind"], event.get("how")
        if kind in ("visit", "lapse"):
            answered[kind, how] |= bool(event.get("answers") or event["fatal"] or how in ("swap", "narrowing"))
        for call, outcome in event["answers"].items() if kind == "visit" else ():
            answered["forbidden", call] |= outcome == "FORBIDDEN"
            if how in ("guest", "browser") and is_granted(event["grants"], call, *event["place"], event["prefix"]):
                answered["allowed", call] |= outcome == "ok"
        if kind == "stranger":
            answered[kind, how, event["speaks"]] |= event["told"] if how == "node" else event["connected"]
        if kind == "request":
            answered[kind, how, event["route"]] |= event["status"] == 200 if how == "admin" else bool(event["status"])
    for attempt, was in answered.items():
        require("access", "every kind of attempt is answered", was, attempt)


def limits(events, require):
    """Nothing of these topics is read before the cluster is healed, so all that was stored counts."""
    healed = next((event["at"] for event in events if event["kind"] == "healed"), math.inf)
    for topic in (event for event in events if event["kind"] == "topic"):
        sends = [e for e in events if "size" in e and e.get("topic") == topic["name"] and e["start"] < healed]
        if not sends:
            continue
        refused = [send for send in sends if send.get("code") in ("LIMIT_REACHED", "TOO_MANY_CHANNELS", "TOPIC_FULL")]
        require("limits", "each limit is reached", refused, topic)
        stored, acknowledged = possible(sends), ok(sends)

        def use(sends, of, overhead):
            if "max_channels" in topic:
                return len({send["channel"] for send in sends}) / topic["max_channels"]
            own = [s for s in sends if "max_unread_bytes" not in topic or s["channel"] == of["channel"]]
            limit = topic.get("max_unread_bytes") or topic["max_topic_unread_bytes"]
            return sum(send["size"] + overhead for send in own) / limit

        for send in refused:
            before = [other for other in stored if other["start"] < send["end"]]
            require("limits", "a limit refuses nothing below it", use(before, send, MOST_OVERHEAD) >= 1, send)
            if "max_channels" in topic:
                exists = any(s["channel"] == send["channel"] and s["end"] < send["start"] for s in acknowledged)
                require("limits", "sends to channels that exist go on", not exists, send)
        for send in acknowledged:
            lag = 0 if "max_unread_bytes" in topic else COUNT_LAG
            is_birth = send["position"][1] == 1
            if is_birth or "max_channels" not in topic:
                before = [other for other in acknowledged if other["end"] < send["start"] - lag]
                require("limits", "a limit is passed by no more than it says", use(before, send, 0) < 1, send)


def census(events, harms, require):
    """At the end every channel of these topics has been read, and none has expired. One recorder alone uses them."""
    for sums in (event["sums"] for event in harms if event["kind"] == "census"):
        for topic in {event["topic"] for event in events if "size" in event and "topic" in event}:
            live = {e["channel"] for e in events if e["kind"] == "delivery" and e["topic"] == topic}
            wanted = {"live_channels": len(live), "unread_channels": 0, "unread_bytes": 0}
            got = {name: sums.get(f'{name}{{topic="{topic}"}}', -1) for name in wanted}
            scrape({"topic": topic, "wanted": wanted, "got": got}, require)


def judge(events, harms, require):
    for event in events:
        if event["kind"] in RULES:
            RULES[event["kind"]](event, require)
    exercised(events, require)
    limits(events, require)
    census(events, harms, require)
