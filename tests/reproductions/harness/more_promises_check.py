"""Judges the record of more_promises.py, and then must notice a planted violation of each rule. `python more_promises_check.py RECORD` does so again."""

import collections
import copy
import itertools
import json
import random
import sys
from types import SimpleNamespace

SLACK, INF = 0.4, 1e18
BACKOFF, MAX_BACKOFF, MAX_ATTEMPTS = 0.5, 3.0, 4
MAX_CHANNELS, MAX_BYTES, BODY, BODY_OVERHEAD = 100, 100_000, 1000, 60
# For so long a call that ended as unknown may still take effect.
LATE = 40


def judge(events):
    checks, bad, by = collections.Counter(), [], collections.defaultdict(list)

    def check(rule, is_kept, *about):
        checks[rule] += 1
        if not is_kept:
            bad.append((rule, about))

    for e in events:
        by[e.k].append(e)
    salvaged = min((e.t0 for e in by["salvage"]), default=INF)
    salvage_end = min((e.t1 for e in by["salvage"]), default=INF)
    is_calm = lambda t0, t1: any(c.t0 <= t0 and t1 <= c.t1 for c in by["calm"])
    of = lambda kind, ch: [e for e in by[kind] if e.ch == ch]
    for e in by["stuck"]:
        check("G11 a healed cluster lets every actor finish", False, e)

    for final in by["final"]:
        ids, posts = final.ids, of("post", final.ch)
        place = {it: n + 1 for n, it in enumerate(ids)}
        check("H3 a message is stored once", len(place) == len(ids), final.ch)
        for e in posts:
            places = [place.get(it) for it in e.ids]
            is_whole = None not in places and places == list(range(places[0], places[0] + len(places)))
            check("H7 an append is whole or absent", is_whole or not any(places), e, places)
            if e.o == "ok" and (salvaged == INF or e.t1 < salvaged or e.t0 > salvage_end):
                check(
                    "H1 a 2xx is stored, at its offset", is_whole and e.end in (None, places[-1]), e, places
                )
            if e.o == "refused" and not salvaged - 15 < e.t0 < salvage_end:
                check("H7 a 4xx or 503 has no effect", not any(places), e, places)
            if e.expects is not None and is_whole:
                check("K33 If-Match holds", places[0] == e.expects + 1, e, places)
                check(
                    "G15 If-Match is not fooled by a salvage",
                    e.expected_id in (None, ids[places[0] - 2]),
                    e,
                    places,
                )
        chains = collections.defaultdict(list)
        for e in of("page", final.ch):
            chains[e.chain].append(e)
        acked = sorted((e.t1, e.end) for e in posts if e.o == "ok" and e.end)
        for pages in chains.values():
            start, seen = pages[0].start, [it for e in pages for it in e.ids]
            if salvaged == INF or pages[-1].t1 < salvaged:
                check(
                    "H2 a reader gets every message once and in order",
                    seen == ids[start : start + len(seen)],
                    pages[0],
                    len(seen),
                )
            elif pages[-1].t1 > salvage_end + 3 and pages[-1].ids:
                check(
                    "G15 a reader that goes on after a salvage has skipped nothing",
                    seen == ids[start : start + len(seen)],
                    pages[0],
                    pages[-1],
                )
            for e in pages[:: max(1, len(pages) // 50)]:
                if e.end is not None and e.t1 < salvaged:
                    check(
                        "H1 an up-to-date read has all earlier appends",
                        e.end >= max((n for t, n in acked if t < e.t0), default=0),
                        e,
                    )
        for e in of("told", final.ch):
            check("H2 only a salvage ends a reader of a kept stream", e.t1 > salvaged, e)

    for ch in {e.ch for e in by["hold"]}:
        # Each is None while a call with an unknown outcome may have changed it.
        attempts = opens_at = committed = None
        is_parked, doubt_until, expected, attached = False, 0, None, 0
        for e in of("hold", ch):
            if e.t1 > salvaged:
                if (
                    e.t0 > salvage_end
                    and attached < salvaged
                    and e.o == "ok"
                    and e.op in ("commit", "fail", "suspend")
                ):
                    check("G15 a hold from before a salvage changes nothing", False, e)
                elif e.t0 > salvage_end and attached < salvaged and e.op != "attach":
                    check("G15 a hold from before a salvage changes nothing", True)
                attached = e.t1 if e.op == "attach" and e.o == "ok" else attached
                continue
            if e.o == "unknown" and e.op != "next":
                attempts = opens_at = expected = None
                is_parked, doubt_until = False, e.t1 + LATE * e.is_http
            if e.o != "ok":
                continue
            is_sure = e.t0 > doubt_until
            if e.op == "attach":
                check("G4 an attach resumes from the last commit", committed is None or e.seq >= committed, e)
                expected, attached = e.seq + 1, e.t1
            elif e.op == "next" and e.seq and is_sure:
                check(
                    "K22 nothing comes during a back-off or suspension",
                    opens_at is None or e.t1 > opens_at - SLACK,
                    e,
                    opens_at,
                )
                check("K24 nothing comes while parked", not is_parked, e)
                check("G2 the first uncommitted message comes", expected in (None, e.seq), e, expected)
                if opens_at and is_calm(e.t0, e.t1):
                    check("K22 delivery goes on unprompted", e.t1 < max(opens_at, e.t0) + 2, e, opens_at)
                opens_at = None
            elif e.op in ("commit", "skip"):
                committed, expected, attempts = e.seq, e.seq + 1, 0
                if e.op == "skip":
                    is_parked, opens_at = False, None
            elif e.op == "resume":
                attempts, is_parked, opens_at = 0, False, None
            elif e.op == "suspend":
                check(
                    "G6 a suspension is no failure",
                    not is_sure or attempts in (None, e.attempts),
                    e,
                    attempts,
                )
                opens_at = max(opens_at or 0, e.t0 + e.span)
            elif e.op == "fail":
                wait = min(BACKOFF * 2 ** (e.attempts - 1), MAX_BACKOFF)
                check(
                    "K22 a fail counts once", not is_sure or attempts in (None, e.attempts - 1), e, attempts
                )
                check(
                    "K22 the back-off doubles to its limit",
                    e.t0 + wait - SLACK < e.retry_at < e.t1 + wait + 2 * SLACK,
                    e,
                )
                check("K24 max_attempts parks", e.parked == (e.attempts >= MAX_ATTEMPTS), e)
                attempts, is_parked, opens_at = e.attempts, e.parked, max(opens_at or 0, e.t0 + wait)

    for ch in {e.ch for e in by["loan"]}:
        loans = of("loan", ch)
        for n, (a, b) in enumerate(itertools.pairwise(loans)):
            if b.t1 > salvaged:
                break
            if a.ending == "close":
                check(
                    "K54 closing the client is no death",
                    b.attempt <= a.attempt or not is_calm(a.t0, b.t1),
                    a,
                    b,
                )
            elif is_calm(a.t0, b.t1):
                check("K51 a death counts one attempt", b.attempt == a.attempt + 1, a, b)
                if b.attempt == 2:
                    check("K51 a first death has no back-off", b.t1 < a.ended + 2, a, b)
            if a.ending == "abort" and b.attempt == a.attempt + 1 > 2:
                check("K52 a later death backs off", b.t1 > a.ended + 1 - SLACK, a, b)
            check("K52 attempts come only from loans", b.attempt <= n + 2 or not is_calm(a.t0, b.t1), a, b)
    for e in by["job"]:
        check("K52 a death never parks", not e.parked, e)

    for topic, limit, least, most in (
        ("few", MAX_CHANNELS, 1, 1),
        ("heavy", MAX_BYTES, BODY, BODY + BODY_OVERHEAD),
    ):
        sends, gone = (
            [e for e in by["fill"] if e.topic == topic],
            {e.ch: e for e in by["free"] if e.topic == topic},
        )
        stored = [(e, gone.get(e.ch)) for e in sends if e.o != "refused"]
        for e in sends:
            if e.t1 > salvaged and not e.t0 > salvage_end:
                continue
            if e.o == "ok" and is_calm(e.t0 - 2, e.t1) and e.t1 < salvaged:
                surely = sum(
                    s.o == "ok" and s.t1 < e.t0 - 2 and (d is None or d.t0 > e.t1) for s, d in stored
                )
                check(
                    f"K43 {topic}: a limit is passed by at most two seconds' traffic",
                    surely * least < limit,
                    e,
                    surely,
                )
            if e.code in ("TOO_MANY_CHANNELS", "TOPIC_FULL") and is_calm(e.t0 - 3, e.t1) and e.t1 < salvaged:
                maybe = sum(s.t0 < e.t1 and (d is None or s.o != "ok" or d.t1 > e.t0 - 3) for s, d in stored)
                check(f"K43 {topic}: only a full topic refuses", maybe * most >= limit, e, maybe)

    for e in by["echo"]:
        if is_calm(e.t0, e.t0 + 1):
            check(
                f"{e.promise} a bystander's message comes within a second", e.o == "ok" and e.t1 < e.t0 + 1, e
            )
    for e in by["memory"]:
        check("G13 memory stays bounded", e.mib < 1500, e)
    for e in by["backlog"]:
        check("G9 a frozen holder's backlog waits for it", e.got == e.sent or e.got >= e.sent > 0, e)
    for e in by["searched"]:
        check("G14 what is deleted or has expired leaves the folders", e.is_found != e.is_dead, e)
    return checks, bad


def edit(kind, wanted, change):
    def plant(events, rng):
        if found := [n for n, e in enumerate(events) if e.k == kind and wanted(e)]:
            n = rng.choice(found)
            events[n] = copy.deepcopy(events[n])
            vars(events[n]).update(change(events[n]))

    return plant


def hold(op, change, wanted=lambda e: True):
    return edit("hold", lambda e: e.op == op and e.o == "ok" and wanted(e), change)


def old_hold_works(events, rng):
    end = next((e.t1 for e in events if e.k == "salvage"), 0)
    firsts = {e.ch: n for n, e in reversed(list(enumerate(events))) if e.k == "hold" and e.t0 > end}
    for n in firsts.values():
        events[n] = SimpleNamespace(**vars(events[n]) | {"op": "commit", "o": "ok", "seq": 1})


ok = lambda e: e.o == "ok"
PLANTS = [
    ("H3", edit("final", bool, lambda e: {"ids": e.ids + e.ids[:1]})),
    ("H7 an append", edit("post", ok, lambda e: {"ids": [*e.ids, -1]})),
    ("H1 a 2xx", edit("post", ok, lambda e: {"ids": [-1]})),
    ("H7 a 4xx", edit("post", ok, lambda e: {"o": "refused"})),
    ("K33", edit("post", lambda e: ok(e) and e.expects, lambda e: {"expects": e.expects - 1})),
    ("G15 If-Match", edit("post", lambda e: ok(e) and e.expects, lambda e: {"expected_id": -1})),
    ("H2 a reader", edit("page", lambda e: e.ids, lambda e: {"ids": [-1]})),
    ("G15 a reader", edit("page", lambda e: e.ids, lambda e: {"ids": [-1]})),
    ("H1 an up-to-date", edit("page", lambda e: e.end, lambda e: {"end": 0})),
    ("H2 only", edit("page", bool, lambda e: {"k": "told"})),
    ("G15 a hold", old_hold_works),
    ("G4", hold("attach", lambda e: {"seq": -1})),
    ("K22 nothing", hold("suspend", lambda e: {"span": 30})),
    ("K24 nothing", hold("fail", lambda e: {"parked": True})),
    ("G2", hold("next", lambda e: {"seq": e.seq + 1}, lambda e: e.seq)),
    ("K22 delivery", hold("next", lambda e: {"t1": e.t1 + 2.5}, lambda e: e.seq)),
    ("G6", hold("suspend", lambda e: {"attempts": e.attempts + 1})),
    ("K22 a fail", hold("fail", lambda e: {"attempts": e.attempts + 1})),
    ("K22 the back-off", hold("fail", lambda e: {"retry_at": e.t0})),
    ("K24 max", hold("fail", lambda e: {"parked": not e.parked})),
    ("K54", edit("loan", bool, lambda e: {"ending": "close"})),
    ("K51 a death", edit("loan", bool, lambda e: {"ending": "abort"})),
    ("K51 a first", edit("loan", bool, lambda e: {"ended": e.ended - 2})),
    ("K52 a later", edit("loan", bool, lambda e: {"ended": e.ended + 9})),
    ("K52 attempts", edit("loan", bool, lambda e: {"attempt": 99})),
    ("K52 a death never", edit("job", bool, lambda e: {"parked": True})),
    ("K43 few: a limit", edit("fill", lambda e: e.code == "TOO_MANY_CHANNELS", lambda e: {"o": "ok"})),
    ("K43 heavy: a limit", edit("fill", lambda e: e.code == "TOPIC_FULL", lambda e: {"o": "ok"})),
    ("K43 few: only", edit("fill", ok, lambda e: {"o": "refused", "code": "TOO_MANY_CHANNELS"})),
    ("K43 heavy: only", edit("fill", ok, lambda e: {"o": "refused", "code": "TOPIC_FULL"})),
    ("G9 a bystander", edit("echo", lambda e: e.promise == "G9", lambda e: {"t1": e.t1 + 1})),
    ("G13 a bystander", edit("echo", lambda e: e.promise == "G13", lambda e: {"o": "refused"})),
    ("G13 memory", edit("memory", bool, lambda e: {"mib": 9999})),
    ("G9 a frozen", edit("backlog", bool, lambda e: {"got": e.sent - 1})),
    ("G14", edit("searched", lambda e: e.is_dead, lambda e: {"is_found": True})),
]
# The kinds of event that a plant's rule looks at, so that each try judges little.
PARTS = [
    {"post", "page", "told", "final"},
    {"hold"},
    {"loan", "job"},
    {"fill", "free"},
    {"echo", "memory", "backlog", "searched"},
]


def run(events):
    checks, bad = judge(events)
    print(
        "EVENTS",
        dict(
            collections.Counter(
                f"{e.k}:{getattr(e, 'op', '')}:{getattr(e, 'o', '')}:{getattr(e, 'code', '') or ''}".rstrip(
                    ":"
                )
                for e in events
            )
        ),
    )
    for rule, count in sorted(checks.items()):
        print("CHECKS", count, rule)
    for rule, count in collections.Counter(rule for rule, _ in bad).items():
        for about in [about for other, about in bad if other == rule][:3]:
            print(f"BROKEN {count}x {rule}: {str(about).replace('namespace', '')[:900]}")
    rng, missed = random.Random(1), []
    one_stream = lambda e: e.k not in PARTS[0] or e.ch == "s0"
    parts = [[e for e in events if e.k in {*part, "calm", "salvage"} and one_stream(e)] for part in PARTS]
    clean = [judge(part) for part in parts]
    for rule, plant in PLANTS:
        count = lambda found, rule=rule: sum(it.startswith(rule) for it, _ in found)
        mine = [
            (part, count(found))
            for part, (counts, found) in zip(parts, clean, strict=True)
            if any(it.startswith(rule) for it in counts)
        ]
        for part, before in (mine or ([(parts[0], 0)] if rule == "H2 only" else [])) * 60:
            planted = list(part)
            plant(planted, rng)
            if count(judge(planted)[1]) > before:
                break
        else:
            missed.append(rule)
    print(
        f"VERDICT {len(bad)} violations in {sum(checks.values())} checks; {len(PLANTS) - len(missed)} of {len(PLANTS)} plants noticed {missed}",
        flush=True,
    )
    return bad


if __name__ == "__main__":
    sys.exit(bool(run([SimpleNamespace(**json.loads(line)) for line in open(sys.argv[1])])))
