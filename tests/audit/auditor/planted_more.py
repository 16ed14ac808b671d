"""Plants for the rules of loans, members and salvages, as in planted.py, and the trial of all plants on one record."""

import copy

from . import farewells, messages, operations, planted, workers
from .channel import Channel, Tally, ok
from .cluster import CLIENTS
from .holds import suspended_until
from .judge import by_channel, note_lack_of_room, salvage_of, sessions
from .loans import holdings
from .planted import change, first, tried
from .salvage import seen_before

# ---- Loans ----


def loans(channel):
    return [holding for holding in holdings(channel, "default") if holding.terms and holding.attach["tries"] == 1]


def fresh_loan(channel):
    """One that has no cause to end just after its answer."""
    return first(loan for loan in loans(channel) if not loan.may_have_ended(loan.attach["end"] + 1e-6) and loan.calls)


def interrupt(events, loan, lost, stream=None):
    """Ends it just after its answer."""
    if loan:
        place = {key: loan.attach[key] for key in ("group", "token")}
        events.append({"kind": "interrupt", "lost": lost, "stream": stream, "at": loan.attach["end"] + 1e-6, **place})
    return loan


def lend_outside(events, channel):
    loan = first(loans(channel))
    return loan and change(loan.attach, loan={**loan.terms, "prefix": "elsewhere"})


def lend_nothing(events, channel):
    loan = first(loans(channel))
    return loan and change(loan.attach, committed=max(channel.sent_at))


def lend_suspended(events, channel):
    for suspend in ok(channel.all("suspend", group="default")):
        if suspended_until(channel, suspend) > suspend["end"] + 0.2:
            loan = first(loan for loan in loans(channel) if loan.attach["start"] > suspend["end"])
            return loan and change(loan.attach, start=suspend["end"] + 0.1, end=suspend["end"] + 0.11)


def lend_twice(events, channel, step=0.5):
    if (loan := fresh_loan(channel)) and all(attach["outcome"] != "unknown" for attach in channel.all("attach")):
        events.append({**loan.attach, "id": 0, "token": loan.attach["token"] + step})
        return loan


def reuse_token(events, channel):
    return lend_twice(events, channel, step=0)


def end_early(events, channel):
    return interrupt(events, fresh_loan(channel), "LOAN_ENDED")


def recall_early(events, channel):
    return interrupt(events, fresh_loan(channel), "LOAN_OVERRUN")


def lose_loan(events, channel):
    loan, attaches = fresh_loan(channel), channel.all("attach")
    if loan and all(attach["outcome"] != "unknown" for attach in attaches):
        # A newer attach that began before the loan's answer would be a cause.
        newer = [attach for attach in ok(attaches) if attach["token"] > loan.attach["token"]]
        if all(attach["start"] > loan.attach["end"] + 1e-6 for attach in newer):
            return interrupt(events, loan, "HOLD_LOST")


def displace_by_loan(events, channel):
    loan = fresh_loan(channel)
    if loan and all("loan" in attach or attach["start"] > loan.attach["end"] + 1 for attach in channel.all("attach")):
        return interrupt(events, loan, "DISPLACED", stream=1)


def exceed_turn(events, channel):
    loan = first(loan for loan in loans(channel) if sum(event["kind"] == "delivery" for event in loan.events) > 1)
    return loan and change(loan.attach, loan={**loan.terms, "turn": 1})


def obey_ended_loan(events, channel):
    for loan in loans(channel):
        if told := first(event["at"] for event in loan.events if event.get("lost")):
            if call := first(call for call in loan.made("extend", "commit") if call["start"] > told):
                return change(call, outcome="ok")


def feed_ended_loan(events, channel):
    deliveries = channel.all("delivery", group="default")
    for loan in loans(channel):
        told = first(event["at"] for event in loan.events if event.get("lost"))
        if told and channel.sends[deliveries[-1]["digest"]]["start"] > told:
            return change(deliveries[-1], token=loan.attach["token"])


def outlast_deadline(events, channel):
    for loan in loans(channel):
        commit = first(ok(loan.made("commit")))
        if commit and len(loan.calls) == 1 and commit["opening"] == loan.attach["opening"]:
            return change(commit, start=commit["start"] + 20, end=commit["end"] + 20)


def failed_over(events, channel):
    """Gives a loan a deadline of 8 s, and another leader after 6 s. Returns it, and its one call."""
    for loan in loans(channel):
        if len(loan.calls) == 1 and (commit := first(ok(loan.made("commit")))):
            attach = change(loan.attach, loan={**loan.terms, "deadline": 8000})
            reattach = {key: value for key, value in attach.items() if key != "loan"}
            reattach.update(operation="reattach", id=commit["id"] - 0.25, opening=attach["opening"] + 1, elapsed=6000)
            reattach.update(start=attach["end"] + 6, end=attach["end"] + 6.01, taken=(0, 0), asked_round=0)
            events.append(reattach)
            return attach, change(commit, opening=reattach["opening"])
    return None, None


def restart_deadline(events, channel):
    attach, commit = failed_over(events, channel)
    return attach and change(commit, start=attach["end"] + 11, end=attach["end"] + 11.01)


def count_time_twice(events, channel):
    attach, commit = failed_over(events, channel)
    late = attach and {"start": attach["start"] + 7, "end": attach["start"] + 7.01, "at": attach["start"] + 7.01}
    return attach and change(commit, outcome="refused", code="LOAN_OVERRUN", **late)


def leave_unread(events, channel):
    if look := first(look for look in channel.all("inspect") if "worked_off" in look):
        return change(look, groups={name: {**state, "unread": 1} for name, state in look["groups"].items()})


LOANS = [
    (lend_outside, "a loan lies within its pool"),
    (lend_nothing, "a loan has something unread"),
    (lend_suspended, "a suspended channel is not lent"),
    (lend_twice, "a channel is lent only when it has no holder"),
    (reuse_token, "no two holds have one token"),
    (end_early, "a loan ends when it is caught up, paused or has had its turn"),
    (recall_early, "a loan is not recalled before its deadline"),
    (lose_loan, "a loan is not lost without a cause"),
    (displace_by_loan, "only a named attach displaces a holder that is connected"),
    (exceed_turn, "a loan gets no more than its turn"),
    (obey_ended_loan, "no call of a loan that is over is ok"),
    (feed_ended_loan, "a loan that is over gets nothing new"),
    (outlast_deadline, "a loan does not outlast its deadline"),
    (restart_deadline, "a loan's deadline runs on through failovers, handovers and reconnects"),
    (count_time_twice, "a loan is not recalled before its deadline"),
    (leave_unread, "a pool leaves nothing unread"),
]

# ---- Salvaged channels ----


def salvage_plants(salvage):
    def finals(channel):
        return [read for read in channel.all("read") if read.get("final") and read.get("messages")]

    def lose_early_message(events, channel):
        read, sends = first(finals(channel)), ok(channel.all("send"))
        if len(sends) > 1 and sends[1]["at"] < salvage["safe"] and sends[0]["shard"] not in salvage["emptied"]:
            return change(read, messages=read["messages"][1:])

    def reuse_life(events, channel):
        if (read := first(finals(channel))) and (old := seen_before(events, salvage["start"])):
            known = all(send["outcome"] == "ok" for send in channel.all("send"))
            return known and change(read, messages=[((old[0]["position"][0], 1), "new")])

    def keep_hold(events, channel):
        return change(first(call for call in channel.calls.values() if call.get("forgotten")), outcome="ok")

    def feed_old_hold(events, channel):
        return change(first(d for d in channel.all("delivery") if d["at"] > salvage["start"]), token=0)

    def lose_later_message(events, channel):
        if (reads := finals(channel)) and ok(channel.all("send"))[-1]["start"] > salvage["at"]:
            return change(reads[-1], messages=reads[-1]["messages"][:-1])

    return [
        (lose_early_message, "what the remaining copy had is kept"),
        (lose_early_message, "only a channel's last messages are lost"),
        (reuse_life, "a channel that is born again has a higher life"),
        (keep_hold, "a hold from before is over"),
        (feed_old_hold, "only a new hold is delivered to"),
        (lose_later_message, "what was acknowledged, delivered or read is there at the end"),
    ]


# ---- Members: each changes a copy of the first event of its kind. ----


def share_zone(rest):
    nodes = [node for node in rest["nodes"] if node["id"] in rest["shards"][1]]
    nodes[0]["zone"] = nodes[1]["zone"]
    return len({node["zone"] for node in rest["nodes"]}) >= 3


MEMBERS = [
    ("rest", lambda rest: rest["shards"][1].pop(), "at rest a shard is on three nodes that are not drained"),
    ("rest", share_zone, "a shard's replicas lie in different zones"),
    ("rest", lambda rest: change(rest, shards=[[1, 2], *rest["shards"][1:]]), "the control group has its seats"),
    ("rest", lambda rest: change(rest["nodes"][0], serving=False), "after `cluster wait` every node serves"),
    ("rest", lambda rest: change(rest["nodes"][0], id=99), "every node is used"),
    ("rest", lambda rest: change(rest["nodes"][0], leads=len(rest["shards"]) // 2), "leaders even out"),
    ("voters", lambda event: change(event["fewest"], voters=(1, 2)), "a move never leaves fewer than three voters"),
    ("dead", lambda event: change(event, at=event["start"] + 1), "a node is not dead before `heal_after`"),
    ("stopped", lambda event: change(event, at=event["start"] + 21), "SIGTERM ends a node with status 0 within 20 s"),
]


# ---- Connections that a node ends: each changes one fact of the only case that has a cause. ----

LOST_HELLO = {"kind": "fatal", "code": "LIMIT_REACHED", "message": "--handshake-time", "host": "a", "welcomed": False}
LOST_HELLO |= {"dialled": 10, "greeted": 10.1, "unacknowledged": 13}
CUT = [
    {"kind": "filter", "pairs": [[CLIENTS, "a"]], "start": 10, "at": 10.05},
    {"kind": "filter", "pairs": [], "start": 12, "at": 12.05},
]
FAREWELLS = {
    "refuse_arrived_hello": {"unacknowledged": 12.1},
    "refuse_hello_early": {"unacknowledged": 11},
    "refuse_on_another_node": {"host": "b"},
    "refuse_before_the_cut": {"dialled": 9, "greeted": 9.1},
    "refuse_after_the_cut": {"dialled": 13, "greeted": 13.1, "unacknowledged": 16},
    "refuse_welcomed_client": {"welcomed": True},
    "refuse_for_another_limit": {"message": "--max-connections"},
    "refuse_with_another_code": {"code": "BAD_FRAME"},
}
FAILED_RELAY = LOST_HELLO | {"code": "UNAVAILABLE", "relay_to": 2, "at": 11}
FAULT = [{"kind": "fault", "start": 10, "at": 12}]
RELAYS = {
    "refuse_a_relay_without_a_fault": {"dialled": 13, "at": 14},
    "refuse_a_direct_connection": {"relay_to": None},
    "end_a_relayed_connection": {"welcomed": True},
}
NO_ROOM = [{"kind": "no_room", "shards": [1], "start": 10, "end": 12}]
FULL_SEND = {"kind": "call", "id": 1, "operation": "send", "digest": "", "token": 0, "shard": 1, "start": 11, "end": 11}
FULL_SEND |= {"group": "", "outcome": "refused", "code": "DISK_FULL"}
FULL_DISKS = {
    "refuse_a_shard_with_room": {"shard": 2},
    "refuse_before_the_disks_fill": {"start": 9, "end": 9},
    "refuse_after_room_returns": {"start": 13, "end": 13},
    "refuse_a_read_for_room": {"operation": "read"},
}


def breaks(rule, judge, *arguments):
    tally = Tally()
    judge(*arguments, tally.require)
    return any(broken == rule for _, broken in tally.broken)


def is_uncaused(call):
    note_lack_of_room([call], NO_ROOM)
    return breaks("a refusal has a cause", messages.refusals, Channel([call], {"add_groups": []}, True))


def other_plants(events, harms):
    for kind, plant, rule in MEMBERS:
        for event in copy.deepcopy([event for event in harms if event["kind"] == kind]):
            if plant(event):
                yield rule, breaks(rule, operations.judge, [event])
                break
    for window in (event for event in harms if event["kind"] == "window" and event["shards"]):
        send = first(operations.timed(events, window))
        stalled = send and [{**send, "end": window["at"] + 1}]
        yield window["rule"], stalled and breaks(window["rule"], operations.outages, stalled, [window])
    if worked := first(event for event in events if event["kind"] == "worked"):
        rule = "Rust client: a worker prints what was sent, at its position"
        yield rule, breaks(rule, workers.judge, [*events, {**worked, "position": (0, 0)}])
        rule = "Rust client: workers print every message, for a later group too"
        yield rule, breaks(
            rule, workers.judge, [e for e in events if e["kind"] != "worked" or e["body"] != worked["body"]]
        )
    excused = not breaks(farewells.RULE, farewells.judge, [LOST_HELLO], CUT)
    for name, fields in FAREWELLS.items():
        yield name, excused and breaks(farewells.RULE, farewells.judge, [LOST_HELLO | fields], CUT)
    excused = not breaks(farewells.RULE, farewells.judge, [FAILED_RELAY], FAULT)
    for name, fields in RELAYS.items():
        yield name, excused and breaks(farewells.RULE, farewells.judge, [FAILED_RELAY | fields], FAULT)
    for name, fields in FULL_DISKS.items():
        yield name, not is_uncaused(dict(FULL_SEND)) and is_uncaused(FULL_SEND | fields)
    forgetting = {"kind": "forgetting", "shard": -1, "at": events[-1]["at"]}
    yield "forget_session", breaks("a session outlasts a short absence", sessions, [forgetting], salvage_of(harms))


def caught(events, harms):
    """For each plant, whether its rule caught it, or None if this record has no place for it."""
    salvage, whole, broken = salvage_of(harms), [], []
    for own, topic in by_channel(events):
        salvaged = salvage and any(event.get("shard") in salvage["shards"] for event in own)
        (broken if salvaged else whole).append((own, topic))
    pooled = any("pooled" in topic for _, topic in whole + broken)
    # With three nodes every shard is salvaged.
    results = tried(LOANS if pooled else planted.PLANTS, whole) if whole else {}
    if salvage:
        results |= tried(
            salvage_plants(salvage), [pair for pair in broken if pair[1]["name"] in ("kept", "pooled")], salvage
        )
    return results | dict(other_plants(events, harms))
