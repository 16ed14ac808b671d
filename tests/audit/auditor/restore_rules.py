"""The rules of the act `restores`, each channel by itself, and a plant for each rule.

Whatever a request shows of a channel is a *sighting* in the era that answered it. A reader whose offset is accepted is
thereby told that the channel still has all that it has read, so all of that is sighted again.
"""

import collections
import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from . import judge
from .channel import Tally, ok
from .record import load

Event = dict[str, Any]
Position = tuple[int, int]

GONE = ("NOT_HELD", "NO_SUCH_CHANNEL")
ONE_LOG = "a position has one message in an era, also for a reader or a condition from an earlier one"
KEPT = "a backup or a surviving copy has all that it must, at the same positions"
NOT_UNDONE = "nothing appears that was refused, undone or sent to a replaced cluster"
ONCE = "a message is stored once, and a producer's follows the one before it"
OFFSET_WORKS = "an offset works if the channel has all that its reader had read"
OLD_HOLD = "a hold from an earlier era gets nothing, and commits nothing"
RISES = "tokens and new lives are above all of earlier eras"
COMMITTED = "an attach starts after all that was committed and kept, and after nothing else"
READABLE = "no message is lost to the damage of one disk"


class Eras:
    def __init__(self, events: list[Event]) -> None:
        self.begun = {event["era"]: event for event in events if event["kind"] == "era"}
        # For each era and each that it descends from, the `safe` and `cut` times of the copy that it has of that one.
        self.lineage: dict[int, dict[int, tuple[float, float]]] = {}
        for era, it in sorted(self.begun.items()):
            inherited = self.lineage[it["source"]] | {it["source"]: (it["safe"], it["cut"])} if era else {}
            self.lineage[era] = inherited | {era: (math.inf, math.inf)}

    def must_have(self, era: int, answered_in: int, answered_at: float) -> bool:
        return answered_at < self.lineage[era].get(answered_in, (0, 0))[0]

    def may_have(self, era: int, call: Event) -> bool:
        """A leader that is cut off may have taken a call that ends in any way after the salvage has begun."""
        own, lineage = self.begun[call["era"]], self.lineage[era]
        if own.get("is_salvage") and call["start"] < own["cut"] and call["outcome"] != "ok":
            return call["era"] in lineage
        is_possible = call["outcome"] != "refused" or self.begun.get(call["era"] + 1, {}).get("is_salvage", False)
        is_old_hold = call.get("held_in", call["era"]) != call["era"]
        return is_possible and not is_old_hold and call["start"] < lineage.get(call["era"], (0, 0))[1]


def sightings(
    events: list[Event], transcripts: dict[int, list[str]], tally: Tally
) -> Iterator[tuple[Event, Position, str]]:
    """Also fills in what each reader has read."""
    sighted: dict[tuple[int, int], int] = collections.defaultdict(int)
    for event in ok([event for event in events if event["kind"] == "http"]):
        # A producer's repeat is answered with the channel's end.
        if event["op"] not in ("read", "append") or ("follows" in event and event["status"] == 204):
            continue
        (life, last), ids = event["next"], event.get("ids", event.get("sent"))
        if reader := event.get("reader"):
            known, after = transcripts[reader], (event.get("expects") or event["after"] or (life, 0))
            tally.require("2", "a page begins at its offset", tuple(after) == (life, last - len(ids)), event)
            for seq in range(sighted[reader, event["era"]], after[1]):
                yield event, (life, seq + 1), known[seq]
            sighted[reader, event["era"]] = max(
                sighted[reader, event["era"]], after[1] if "revisits" in event else last
            )
            if "revisits" not in event:
                known[after[1] :] = ids
        for seq, digest in enumerate(ids, last - len(ids) + 1):
            yield event, (life, seq), digest


def judge_logs(events: list[Event], eras: Eras, tally: Tally) -> None:
    appends, predecessors = collections.defaultdict(list), {}
    for event in (event for event in events if event.get("op") == "append"):
        for digest, before in zip(event["sent"], (event.get("follows"), *event["sent"]), strict=False):
            appends[digest].append(event)
            predecessors[digest] = before

    transcripts: dict[int, list[str]] = collections.defaultdict(list)
    logs: dict[int, dict[Position, tuple[str, Event]]] = collections.defaultdict(dict)
    for event, position, digest in sightings(events, transcripts, tally):
        first = logs[event["era"]].setdefault(position, (digest, event))
        tally.require("15", ONE_LOG, first[0] == digest, position, first[1], event)

    for era, log in logs.items():
        earlier = [position for other in logs if other < era for position in logs[other]]
        inherited = {life for other in eras.lineage[era] if other < era for life, _ in logs.get(other, ())}
        for life in {life for life, _ in log} - inherited if earlier else ():
            is_born = all(
                call["era"] == era for (own, _), (it, _) in log.items() if own == life for call in appends[it]
            )
            tally.require("15", RISES, not is_born or life > max(earlier)[0], life, max(earlier))
        places: dict[str, Position] = {}
        for position, (digest, event) in log.items():
            tally.require(
                "15", NOT_UNDONE, any(eras.may_have(era, call) for call in appends[digest]), event, *appends[digest]
            )
            tally.require("3", ONCE, places.setdefault(digest, position) == position, digest, event)

    for read_back in (event for event in events if event["kind"] == "read_back"):
        era, whole = read_back["era"], transcripts[read_back["reader"]]
        places = {digest: seq for seq, digest in enumerate(whole)}
        for seq, digest in enumerate(whole):
            if before := predecessors.get(digest):
                tally.require("3", ONCE, places.get(before, math.inf) < seq, read_back, *appends[digest])
        for source in eras.lineage[era]:
            for (_, seq), (digest, event) in logs.get(source, {}).items():
                if event["end"] < read_back["start"] and eras.must_have(era, source, event["end"]):
                    tally.require("1", KEPT, whole[seq - 1 : seq] == [digest], read_back, seq, event)
        for call in ok([event for event in events if "follows" in event]):
            if call["end"] < read_back["start"] and eras.must_have(era, call["era"], call["end"]):
                tally.require("1", KEPT, call["sent"][-1] in places, read_back, call)


def judge_requests(events: list[Event], eras: Eras, tally: Tally) -> None:
    requests = [event for event in events if event["kind"] == "http"]
    commits = [event for event in requests if event["op"] == "commit"]
    attaches = ok([event for event in requests if event["op"] == "attach"])
    for event in requests:
        era = event["era"]
        tally.require("10", READABLE, event.get("code") != "DAMAGED", event)
        # An SSE response that ends with a problem may have gone on from the offset that its notes are about.
        is_about_offset = "given_in" in event and (event["outcome"] == "ok" or event["status"] != 200)
        if is_about_offset and eras.must_have(era, event["given_in"], event["given_at"]):
            tally.require("15", OFFSET_WORKS, event.get("code") not in GONE, event)
        if event.get("held_in", era) != era:
            tally.require("15", OLD_HOLD, event["outcome"] != "ok", event)
    for attach in attaches:
        era = attach["era"]
        for earlier in (other for other in attaches if other["era"] < era):
            tally.require("15", RISES, earlier["given"] < attach["given"], earlier, attach)
        kept = [it for it in ok(commits) if it["end"] < attach["start"] and eras.must_have(era, it["era"], it["end"])]
        possible = [it for it in commits if it["start"] < attach["end"] and eras.may_have(era, it)]
        least, most = (max((it["after"][1] for it in calls), default=0) for calls in (kept, possible))
        tally.require("4", COMMITTED, least <= attach["next"][1] <= most, least, most, attach)


def judge_channel(events: list[Event], eras: Eras, tally: Tally) -> None:
    judge_logs(events, eras, tally)
    judge_requests(events, eras, tally)


def is_undone_offset(event: Event) -> bool:
    return event.get("code") == "NOT_HELD" and event.get("given_in", math.inf) < event["era"]


def is_old_offset_that_works(event: Event) -> bool:
    return event.get("given_in", math.inf) < event["era"] and event["outcome"] == "ok"


def is_attach(event: Event) -> bool:
    return event.get("op") == "attach" and event["outcome"] == "ok" and event["era"] > 0


def is_new_send(event: Event) -> bool:
    return "native" in event and event["op"] == "append" and event["outcome"] == "ok" and event["era"] == 2


# A rule, the events that suit its plant, and the falsehood.
PLANTS: list[tuple[str, Callable[[Event], bool], Callable[[Event], Event]]] = [
    (ONE_LOG, is_undone_offset, lambda it: {"outcome": "ok", "ids": (), "next": it["after"], "revisits": True}),
    (
        ONE_LOG,
        lambda it: "aimed" in it and it.get("status") == 412,
        lambda it: {"outcome": "ok", "sent": (), "next": it["expects"]},
    ),
    (KEPT, lambda it: it["kind"] == "read_back" and it["era"] == 1, lambda _: {"reader": None}),
    (NOT_UNDONE, is_new_send, lambda _: {"era": 1, "outcome": "unknown"}),
    (ONCE, is_new_send, lambda it: {"next": (it["next"][0], it["next"][1] + 10**6)}),
    (
        OFFSET_WORKS,
        is_old_offset_that_works,
        lambda _: {"outcome": "refused", "status": 410, "code": "NOT_HELD", "revisits": True},
    ),
    (OLD_HOLD, lambda it: it.get("op") == "commit" and it["held_in"] < it["era"], lambda _: {"outcome": "ok"}),
    (RISES, is_attach, lambda _: {"given": 1}),
    (COMMITTED, is_attach, lambda it: {"next": (it["next"][0], 0)}),
    (COMMITTED, is_attach, lambda it: {"next": (it["next"][0], it["next"][1] + 1000)}),
    (READABLE, is_undone_offset, lambda _: {"code": "DAMAGED"}),
]
# Not every event that suits a plant makes it a violation: an offset may be refused although its messages were kept.
TRIES = 8


def is_caught(
    channels: list[list[Event]],
    eras: Eras,
    rule: str,
    suits: Callable[[Event], bool],
    falsify: Callable[[Event], Event],
) -> bool:
    places = [(events, at) for events in channels for at, event in enumerate(events) if suits(event)]
    for events, at in places[:: len(places) // TRIES + 1]:
        tally, false = Tally(), events[at] | falsify(events[at])
        # A reader goes on from the true event, so that stays in the record too.
        true = events[at : at + 1] * ("reader" in false and false["kind"] == "http")
        judge_channel([*events[:at], false, *true, *events[at + 1 :]], eras, tally)
        if any(broken == rule for _, broken in tally.broken):
            return True
    return False


def verdict(path: Path, verbose: bool) -> bool:
    events, tally = load(path), Tally()
    eras, channels = Eras(events), collections.defaultdict(list)
    for event in events:
        if "stream" in event:
            channels[event["stream"]].append(event)
    for own in channels.values():
        judge_channel(own, eras, tally)
    judge.expectations(events, tally.require)
    tally.require("nodes", "the recorder gets to the end", any(event["kind"] == "end" for event in events))

    requests = [event for event in events if event["kind"] == "http"]
    counts = {
        "requests": len(requests),
        "acknowledged messages": sum(len(event.get("sent", ())) for event in ok(requests)),
        "undone offsets refused": sum(map(is_undone_offset, requests)),
        "pages after an earlier era's offset": sum(map(is_old_offset_that_works, requests)),
        "requests of old holds": sum(event.get("held_in", math.inf) < event["era"] for event in requests),
        "gaps of producers": sum(event.get("code") == "GAP" for event in requests),
        "repaired messages": sum(event["repairs"] for event in events if event["kind"] == "damage"),
    }
    print("\n" + ", ".join(f"{count} {name}" for name, count in counts.items()) + "\n")
    tally.require("nodes", "the act meets all that it aims at", all(counts.values()), counts)
    passed = judge.report(tally, verbose, set(judge.PROMISES) - {"1", "2", "3", "4", "10", "15"})
    if passed:
        missed = [plant[0] for plant in PLANTS if not is_caught(list(channels.values()), eras, *plant)]
        print(f"\nPlanted violations caught: {len(PLANTS) - len(missed)} of {len(PLANTS)}", *missed, sep="\n    ")
        passed = not missed
    print("PASSED" if passed else "FAILED", flush=True)
    return passed
