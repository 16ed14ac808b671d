"""Rules for what a stream stores and what its readers get, over HTTP. The last read is taken as the stream's log."""

import collections
import math

from .channel import CLOCK_ERROR, Highest, ok, over_by, possible

PASSING = ("UNAVAILABLE", "DEADLINE", "OVERLOADED")
# Each of these has a rule that looks for its cause.
EXPLAINED = ("GAP", "EPOCH_BEGUN_LATE", "STALE_EPOCH", "OUT_OF_ORDER", "CHANNEL_CLOSED", "DISPLACED", "HOLD_LOST")


class Log:
    def __init__(self, events):
        self.notes = {event["kind"]: event for event in events if event["kind"] != "http"}
        self.readers = [event for event in events if event["kind"] == "reader"]
        self.calls = [event for event in events if event["kind"] == "http"]
        self.pages, self.appends = ok(self.all("read")), self.all("append")
        final = [page for page in self.pages if page.get("final")]
        self.is_whole = any(page["fresh"] for page in final)
        self.messages = [message for page in final for message in page["ids"]]
        self.seqs, self.batches, self.first_sent = collections.defaultdict(list), collections.defaultdict(list), {}
        for seq, message in enumerate(self.messages, 1):
            self.seqs[message].append(seq)
        for append in sorted(self.appends, key=lambda append: append["start"]):
            if append["sent"]:
                self.batches[tuple(append["sent"])].append(append)
            for message in append["sent"]:
                self.first_sent.setdefault(message, append["start"])
        self.seen = Highest(((call["end"], call["next"][1], call) for call in ok(self.calls) if call.get("next")), 0)

    def all(self, *operations):
        return [call for call in self.calls if call["op"] in operations]

    def stored(self, field):
        """The requests of each stored batch that has the field, in the order of the log."""
        batches = [(self.seqs[s[0]][0], tries) for s, tries in self.batches.items() if self.seqs.get(s[0])]
        return [tries for _, tries in sorted(batches, key=lambda pair: pair[0]) if tries[0].get(field)]


def base(page):
    """The seq after which the page began."""
    return page["next"][1] - len(page.get("ids", ()))


def is_held(call):
    return bool(call.get("hold") or call.get("attaches"))


def is_duplicate(append):
    return bool(append.get("producer")) and append["status"] == 204


def appends(log, require):
    for message in log.messages:
        require("10", "a message is, bit for bit, one that was sent to that stream", message in log.first_sent, message)
    for sent, tries in log.batches.items():
        seqs = log.seqs.get(sent[0], [])
        whole = all(log.seqs.get(message, []) == [seq + n for seq in seqs] for n, message in enumerate(sent))
        require("7", "an append is stored whole and in one piece, or not at all", whole, *tries)
        if not possible(tries):
            require("7", "a refused append never appears", not seqs, *tries)
        if ok(tries):
            least = 1 if tries[0].get("producer") else len(ok(tries))
            require("1", "an acknowledged append is there at the end", len(seqs) >= least, *tries)
        require("3", "one request takes effect once", len(seqs) <= len(possible(tries)), *tries)
        if tries[0].get("producer"):
            once = len(seqs) <= 1 and sum(append["status"] == 200 for append in tries) <= 1
            require("3", "a producer's append is stored once, through any nodes", once, *tries)
        for append in ok(tries):
            if is_duplicate(append):
                earlier = any(other is not append and other["start"] < append["end"] for other in possible(tries))
                require("3", "only a repeated append is called a duplicate", earlier, append)
            elif seqs:
                first = append["next"][1] - len(sent) + 1
                require("2", "an append's offset is that of its last message", first in seqs, append, seqs)
                seen, witness = log.seen.before(append["start"])
                require("2", "an append comes after all that was seen before it", first > seen, witness, append)


def pages(log, require):
    for page in log.pages:
        if page["ids"]:
            same = list(page["ids"]) == log.messages[base(page) : page["next"][1]]
            require("1", "what was read is there at the end, at the same place", same, page)
        if not is_held(page) and not page.get("from_now"):
            follows = base(page) == (page["after"] or (0, 0))[1]
            require("2", "a read goes on from its offset, with no gap and no repeat", follows, page)
    for call in log.pages + ok(log.all("head")):
        if not is_held(call) and (call.get("fresh") or call["op"] == "head"):
            seen, witness = log.seen.before(call["start"])
            require("2", "a read sees all that was seen before it began", call["next"][1] >= seen, witness, call)
    for reader in log.readers:
        own = [page for page in log.pages if page.get("reader") == reader["reader"]]
        reached = max((page["next"][1] for page in own), default=0)
        require("7", "every reader gets to the end unprompted", reached == len(log.messages), reader, reached)


def producers(log, require):
    last = {}
    for append, *_ in log.stored("producer"):
        who, epoch, seq = append["producer"]
        before = last.get(who, (epoch, -1))
        follows = (epoch, seq) == (before[0], before[1] + 1) or (epoch > before[0] and seq == 0)
        require("streams", "a producer's appends have no gap, and no epoch falls", follows, before, append)
        last[who] = (epoch, seq)
    for who in {append["producer"][0] for append in log.appends if append.get("producer")}:
        own = [append for append in log.appends if append.get("producer") and append["producer"][0] == who]
        accepted = Highest(((append["end"], tuple(append["producer"][1:]), append) for append in ok(own)), (0, -1))
        tried = Highest(((append["start"], append["producer"][1], append) for append in possible(own)), 0)
        for append in own:
            _, epoch, seq = append["producer"]
            newest, witness = accepted.before(append["start"])
            if epoch < newest[0]:
                require("streams", "a producer's older self is refused", append["outcome"] != "ok", witness, append)
            if append.get("code") == "STALE_EPOCH":
                require("streams", "STALE_EPOCH needs a later epoch", tried.before(append["end"])[0] > epoch, append)
            if append.get("code") == "GAP":
                require("streams", "GAP needs a missing append", seq > 0 and newest < (epoch, seq - 1), witness, append)
            if append.get("code") == "EPOCH_BEGUN_LATE":
                unbegun = seq > 0 and newest[0] < epoch
                require("streams", "EPOCH_BEGUN_LATE needs an epoch that has not begun", unbegun, witness, append)


def orders(log, require):
    stored = log.stored("order")
    for (before, *_), (after, *_) in zip(stored, stored[1:]):
        require("streams", "stored Stream-Seqs rise", before["order"] < after["order"], before, after)
    for tries in stored:
        require("streams", "a Stream-Seq is accepted once", len(log.seqs[tries[0]["sent"][0]]) == 1, *tries)
    taken = Highest(((a["start"], a["order"], a) for tries in stored for a in possible(tries)), "")
    for append in log.appends:
        if append.get("code") == "OUT_OF_ORDER":
            caused = taken.before(append["end"])[0] >= append["order"]
            require("streams", "OUT_OF_ORDER needs a Stream-Seq as high", caused, append)


def closure(log, require):
    closes = possible([append for append in log.appends if append.get("closes")])
    asked = min((close["start"] for close in closes), default=math.inf)
    done = min((call["end"] for call in ok(log.calls) if call.get("closed") or call.get("closes")), default=math.inf)
    for call in log.calls:
        if call.get("closed") or call.get("code") == "CHANNEL_CLOSED":
            require("streams", "only a close closes a stream", asked < call["end"], call)
        if call["outcome"] != "ok":
            continue
        if call.get("closed"):
            require("streams", "no message follows a close", call["next"][1] == len(log.messages), call)
        if call["start"] > done and call["op"] == "append" and call["sent"]:
            require("streams", "a closed stream takes no append", is_duplicate(call), call)
        if call["start"] > done and (call["op"] == "head" or call.get("fresh")):
            require("streams", "a read at the end of a closed stream says so", call.get("closed"), call)
    for close, *_ in log.stored("closes"):
        at_once = log.messages[-1] == close["sent"][-1] and done < math.inf
        require("streams", "a close and its messages take effect together", at_once, close)
    for reader in log.readers if ok(closes) else ():
        told = any(page.get("closed") for page in log.pages if page.get("reader") == reader["reader"])
        require("streams", "every reader is told of a close", told, reader)


def refusals(log, require):
    for call in log.calls:
        if call["status"] and call["outcome"] != "ok" and call.get("code"):
            allowed = EXPLAINED + PASSING + ("NOTHING_UNREAD",) * (call["op"] == "fail")
            require("calls", "a stream that lasts refuses nothing without a cause", call["code"] in allowed, call)
        if call["status"] and call["status"] >= 400:
            documented = call["status"] < 500 or call["status"] in (503, 504)
            documented &= call["op"] != "head" or call["status"] >= 500
            require("calls", "a failure has a documented status", documented, call)


def bystanders(log, require):
    if stall := log.notes.get("stall"):
        reached = [page["next"][1] for page in log.pages if page.get("bystander") and page["end"] < stall["at"]]
        for append in ok(log.appends):
            on_time = append["next"][1] <= max(reached, default=0)
            require("9", "readers that have stopped delay neither a writer nor another reader", on_time, append)


def expiry(log, require):
    terms = log.notes["expiring"]
    activity = log.all("create", "append", "read", "attach", "commit", "suspend")
    commits, suspensions = [call for call in activity if call.get("commits")], log.all("suspend")
    for probe in log.all("head"):
        if probe["status"] == 404:
            before = [call for call in ok(activity) if call["end"] < probe["start"] and call["op"] != "suspend"]
            due = terms["date"] or max(call["start"] for call in before) + terms["ttl"]
            require("8", "a channel does not expire early", probe["end"] >= due - CLOCK_ERROR, terms, probe, due)
            if terms["grouped"]:
                read = any(commit["start"] < probe["end"] for commit in possible(commits))
                require("8", "no expiry takes what is unread, even after a GET", read, terms, probe)
            for call in ok(suspensions):
                over = probe["end"] >= call["start"] + call["span"] - CLOCK_ERROR
                require("8", "no expiry takes a suspended channel", over, call, probe)
        elif probe["status"] == 200:
            before = [call for call in possible(activity) if call["start"] < probe["end"]]
            due = terms["date"] or max(map(over_by, before)) + terms["ttl"]
            due = max([due] + [call["answer"]["suspended_until"] / 1000 for call in ok(suspensions)])
            if due < math.inf and (not terms["grouped"] or any(c["end"] < probe["start"] for c in ok(commits))):
                on_time = probe["start"] <= due + CLOCK_ERROR
                require("8", "a channel expires on time, and a HEAD does not keep it", on_time, terms, probe, due)


RULES = [appends, pages, producers, orders, closure, refusals, bystanders]
