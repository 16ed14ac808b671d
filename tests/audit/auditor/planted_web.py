"""Shows that the rules of the act `http` can fail: one violation at a time, in a stream of the run's own record.

Each plant changes the events in place and returns a true value, or returns nothing if the stream does not suit it.
"""

import copy

from .channel import Tally, ok, possible
from .planted import change, drop, first
from .web_judge import by_stream, judge_stream
from .web_log import Log, base

PLANTS = []
LATER = 1e-4


def caught_by(*rules):
    def register(plant):
        PLANTS.extend((plant, rule) for rule in rules)
        return plant

    return register


def rewrite(log, messages):
    """Makes the last read show other messages."""
    *earlier, page = [page for page in log.pages if page.get("final")]
    for other in earlier:
        other["final"] = False
    return change(page, after=None, ids=messages, next=(page["next"][0], len(messages)))


def appended(log, wanted=lambda append: True):
    """Appends that were stored at their only request."""
    batches = log.batches.values() if log.is_whole else ()
    return [a for a, *more in batches if not more and a["outcome"] == "ok" and wanted(a)]


def swap(log, one, other):
    one, other = one["sent"][0], other["sent"][0]
    return rewrite(log, [{one: other, other: one}.get(message, message) for message in log.messages])


def refused(log, *codes):
    return first(call for call in log.calls if call.get("code") in codes)


def held(log):
    """Pages that continued a hold over HTTP in the same round, and had messages."""
    return [p for p in log.pages if p["hold"] and p["ids"] and p.get("round", -1) == p.get("asked_round")]


def moved(page, by):
    return page and change(page, next=(page["next"][0], page["next"][1] + by))


def probes(log, status):
    return [probe for probe in log.all("head") if probe["status"] == status and "expiring" in log.notes]


@caught_by("an acknowledged append is there at the end", "what was read is there at the end, at the same place")
def lose_append(events, log):
    return (append := first(appended(log))) and rewrite(log, [m for m in log.messages if m not in append["sent"]])


@caught_by("an append is stored whole and in one piece, or not at all")
def tear_batch(events, log):
    append = first(appended(log, lambda append: len(append["sent"]) > 1))
    return append and rewrite(log, [message for message in log.messages if message != append["sent"][-1]])


@caught_by("one request takes effect once", "a producer's append is stored once, through any nodes")
def store_twice(events, log):
    append = first(appended(log, lambda append: append.get("producer")))
    return append and rewrite(log, log.messages + list(append["sent"]))


@caught_by("a refused append never appears")
def store_refused(events, log):
    return change(first(appended(log)), outcome="refused", status=503)


@caught_by("only a repeated append is called a duplicate")
def invent_duplicate(events, log):
    return change(first(appended(log, lambda append: append.get("producer"))), status=204)


@caught_by("a message is, bit for bit, one that was sent to that stream")
def damage(events, log):
    return log.messages and rewrite(log, ["damaged"] + log.messages[1:])


@caught_by("an append comes after all that was seen before it")
def reorder(events, log):
    appends = appended(log)
    return appends[1:] and change(appends[0], start=appends[-1]["end"] + LATER)


@caught_by("a read goes on from its offset, with no gap and no repeat")
def skip_message(events, log):
    page = first(page for page in log.pages if "reader" in page and page["ids"])
    return page and change(page, ids=page["ids"][1:])


@caught_by("a read sees all that was seen before it began")
def stale_head(events, log):
    heads = ok(log.all("head")) if log.is_whole else ()
    return moved(first(h for h in heads if 0 < h["next"][1] == log.seen.before(h["start"])[0]), -1)


@caught_by("every reader gets to the end unprompted", "every reader is told of a close")
def strand_reader(events, log):
    closed = log.readers and any(page.get("closed") for page in log.pages)
    return closed and drop(events, lambda e: "reader" in e and e.get("next", (0, 0))[1] == len(log.messages))


@caught_by("a producer's appends have no gap, and no epoch falls")
def swap_producer(events, log):
    own = appended(log, lambda append: append.get("producer") and append["producer"][0] == "a")
    return own[1:] and swap(log, *own[:2])


@caught_by("a producer's older self is refused")
def obey_old_epoch(events, log):
    late = [append for append in log.appends if append.get("code") == "STALE_EPOCH"]
    return [change(append, outcome="ok", status=204, code=None, next=(0, 0)) for append in late]


@caught_by("GAP needs a missing append")
def invent_gap(events, log):
    append = first(appended(log, lambda append: append.get("producer") and append["producer"][0] == "model"))
    return change(append, outcome="refused", status=409, code="GAP")


@caught_by("EPOCH_BEGUN_LATE needs an epoch that has not begun")
def forget_epoch(events, log):
    own = appended(log, lambda append: append.get("producer") and append["producer"][:2] == ("a", 1))
    late = first(append for append in own if append["start"] > own[0]["end"])
    return change(late, outcome="refused", status=400, code="EPOCH_BEGUN_LATE")


@caught_by("stored Stream-Seqs rise")
def swap_orders(events, log):
    own = appended(log, lambda append: append.get("order"))
    return own[1:] and swap(log, *own[:2])


@caught_by("OUT_OF_ORDER needs a Stream-Seq as high")
def invent_disorder(events, log):
    return change(refused(log, "OUT_OF_ORDER"), order="~")


@caught_by("no message follows a close", "a closed stream takes no append")
@caught_by("a close and its messages take effect together")
def append_after_close(events, log):
    close = first(appended(log, lambda append: append.get("closes")))
    late = close and first(a for a in log.appends if a["start"] > close["end"] and not a["producer"])
    if late:
        rewrite(log, log.messages + list(late["sent"]))
        return change(late, outcome="ok", status=204, code=None, closed=False, next=(0, 0))


@caught_by("a read at the end of a closed stream says so")
def forget_close(events, log):
    return change(first(page for page in log.pages if page.get("final") and page["closed"]), closed=False)


@caught_by("a stream that lasts refuses nothing without a cause")
def lose_stream(events, log):
    page = first(page for page in log.pages if "reader" in page)
    return change(page, outcome="refused", status=404, code="NO_SUCH_CHANNEL")


@caught_by("readers that have stopped delay neither a writer nor another reader")
def block_bystander(events, log):
    return [change(page, end=log.notes["stall"]["at"] + 1) for page in log.pages if page.get("bystander")]


@caught_by("a request with a displaced hold is not ok", "a hold that has ended stays so")
def obey_zombie(events, log):
    late = [call for call in log.all("suspend") if call.get("code") == "DISPLACED" and call["span"] == 60]
    return [change(call, outcome="ok", code=None, op="commit") for call in late]


@caught_by("no request with a holder's offset attaches")
def reconnect_attaches(events, log):
    return (page := first(held(log))) and change(page, given=page["hold"] + 1)


@caught_by("an open read gets nothing sent after a newer attach")
def feed_zombie(events, log):
    pages = held(log)
    return pages and pages[0]["hold"] < pages[-1]["hold"] and change(pages[0], ids=log.messages[-1:])


@caught_by("every displaced holder is told")
def tell_nobody(events, log):
    told = refused(log, "DISPLACED")
    return told and drop(events, lambda e: e.get("hold") == told["hold"] and e.get("code"))


@caught_by("an attach or an inspect shows every commit answered before it")
def lose_commit(events, log):
    commit = first(ok(log.all("commit")))
    attach = commit and first(a for a in ok(log.all("attach")) if a["start"] > commit["end"])
    return attach and moved(attach, -attach["next"][1])


@caught_by("only a good commit moves a position")
def invent_commit(events, log):
    return moved(first(ok(log.all("attach"))), 1_000_000)


@caught_by("a holder sees no gap")
def skip_for_holder(events, log):
    return moved(first(held(log)), 1_000_000)


@caught_by("a holder gets nothing twice in a round")
def repeat_for_holder(events, log):
    return moved(first(page for page in held(log) if base(page) == page["after"][1] > 0), -1)


@caught_by("a holder gets nothing that was committed before")
def redeliver_committed(events, log):
    commit = first(ok(log.all("commit")))
    page = commit and first(page for page in held(log) if page["start"] > commit["end"])
    return page and moved(page, -base(page))


@caught_by("a round rises only by a suspension or a fail")
def invent_round(events, log):
    return any(page.get("round") for page in log.pages) and drop(events, lambda e: e.get("op") in ("suspend", "fail"))


def wake(events, log, operation):
    pause, page = first(ok(log.all(operation))), first(held(log))
    if pause and page and pause["end"] - pause["start"] < 0.1:
        drop(events, lambda event: event.get("op") in ("suspend", "resume") and event is not pause)
        return change(page, start=pause["end"] + LATER, end=pause["end"] + 2 * LATER, ids=log.messages[:1])


@caught_by("nothing is delivered before the resume time")
def wake_early(events, log):
    return wake(events, log, "suspend")


@caught_by("nothing is delivered while backing off")
def shorten_backoff(events, log):
    return wake(events, log, "fail")


@caught_by("a hold ends only by an attach, a detach or its lease")
def lapse_early(events, log):
    use = "/lease-" in events[0]["stream"] and len(possible(log.all("attach"))) == 1 and first(ok(log.all("commit")))
    if use and use["end"] < min(call["start"] for call in log.calls) + 1.5:
        return change(use, outcome="refused", code="HOLD_LOST")


@caught_by("an unused lease lapses")
def never_lapse(events, log):
    if "/lease-" in events[0]["stream"] and len(ok(log.calls)) == len(log.calls) - 1 == 4:
        return change(refused(log, "HOLD_LOST"), outcome="ok", code=None)


@caught_by("a channel does not expire early", "no expiry takes what is unread, even after a GET")
def reclaim_unread(events, log):
    probe = log.all("attach") and first(probes(log, 200))
    return probe and probe["end"] < log.appends[0]["start"] + 1 and change(probe, status=404)


@caught_by("no expiry takes a suspended channel")
def reclaim_suspended(events, log):
    pause = first(ok(log.all("suspend")))
    return pause and change(first(p for p in probes(log, 200) if 0 < p["end"] - pause["start"] < 3), status=404)


@caught_by("a channel expires on time, and a HEAD does not keep it")
def expire_late(events, log):
    gone = probes(log, 404)
    return gone[3:] and len(possible(log.calls)) == len(ok(log.calls)) and change(gone[-1], status=200)


def caught(events):
    """For each plant, whether its rule caught it, or None if no stream could be found for it."""
    streams, results = sorted(by_stream(events), key=len), {}
    for plant, rule in PLANTS:
        tally, name = Tally(), f"{plant.__name__} ({rule})"
        results[name] = None
        for own in streams:
            own = [copy.copy(event) for event in own]
            if plant(own, Log(own)):
                judge_stream(own, tally.require)
                results[name] = any(broken == rule for _, broken in tally.broken)
                break
    return results
