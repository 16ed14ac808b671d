"""Shows that the judge can fail: plants one violation at a time in a channel of the run's own record.

Each plant changes the events in place and returns a true value, or returns nothing if the channel does not suit it.
"""

import copy

from .channel import Channel, Tally, ok, possible
from .holds import suspended_until
from .judge import judge_channel

MOST_EVENTS = 4000


def first(items):
    return next(iter(items), None)


def change(event, **fields):
    if event:
        event.update(fields)
    return event


def drop(events, doomed):
    count = len(events)
    events[:] = [event for event in events if not doomed(event)]
    return len(events) < count


def late_view(channel):
    """An attach that began after a commit was acknowledged and after an answer had shown a position in its life."""
    attaches = [attach for attach in ok(channel.all("attach", group="default")) if attach["committed"][1]]
    attaches = [attach for attach in attaches if attach["committed"][0] == attaches[-1]["committed"][0]]
    if attaches and attaches[0]["end"] < attaches[-1]["start"]:
        return attaches[-1] if channel.accepted["default"].before(attaches[-1]["start"])[1] else None


def lose_message(events, channel):
    read = first(read for read in channel.all("read") if read.get("final") and read.get("messages"))
    return read and change(read, messages=read["messages"][:-1])


def lose_commit(events, channel):
    attach = late_view(channel)
    return attach and change(attach, committed=(attach["committed"][0], 0))


def invent_commit(events, channel):
    attach = late_view(channel)
    return attach and change(attach, committed=(attach["committed"][0], 10**6))


def swap_sends(events, channel):
    sends = ok(channel.all("send"))
    if len(sends) > 1 and sends[0]["client"] == sends[1]["client"]:
        swap = {sends[0]["id"]: sends[1]["id"], sends[1]["id"]: sends[0]["id"]}
        return [change(send, id=swap[send["id"]]) for send in sends[:2]]


def skip_delivery(events, channel):
    deliveries = [d for d in channel.all("delivery", group="default") if d["stream"]]
    for a, b, c in zip(deliveries, deliveries[1:], deliveries[2:]):
        uncommitted = channel.offered["default"].before(c["at"])[0] < b["position"]
        if a["stream"] == b["stream"] == c["stream"] and uncommitted:
            return drop(events, lambda event: event is b)


def repeat_delivery(events, channel):
    if delivery := first(d for d in channel.all("delivery") if d["stream"]):
        events.append({**delivery, "at": delivery["at"] + 1e-5})
    return delivery


def apply_twice(events, channel):
    deliveries = channel.all("delivery")
    if len(deliveries) > 1 and deliveries[0]["digest"] != deliveries[-1]["digest"]:
        return change(deliveries[-1], digest=deliveries[0]["digest"])


def obey_zombie(events, channel):
    for commit in channel.all("commit"):
        attaches = ok(channel.all("attach", group=commit["group"]))
        if any(attach["token"] > commit["token"] and attach["end"] < commit["start"] for attach in attaches):
            return change(commit, outcome="ok")


def lose_hold(events, channel):
    attach = max(ok(channel.all("attach")), key=lambda attach: attach["token"], default=None)
    if attach and all(call["outcome"] == "ok" for call in channel.all("attach")):
        place = {key: attach[key] for key in ("group", "token", "at")}
        events.append({"kind": "interrupt", "lost": "HOLD_LOST", **place})
        return attach


def wake_early(events, channel):
    for suspend in ok(channel.all("suspend")):
        if suspended_until(channel, suspend) > suspend["end"] + 0.2:
            for delivery in channel.all("delivery", group=suspend["group"]):
                if channel.sends[delivery["digest"]]["start"] > suspend["end"]:
                    return change(delivery, at=suspend["end"] + 0.1)


def count_suspension(events, channel):
    return change(first(ok(channel.all("suspend"))), paused={"attempts": 10**6})


def drop_silently(events, channel):
    send = first(ok(channel.all("send")))
    return send and drop(events, lambda event: event["kind"] == "delivery" and event["digest"] == send["digest"])


def store_refused(events, channel):
    delivered = {delivery["digest"] for delivery in channel.all("delivery")}
    send = first(send for send in channel.all("send") if send["digest"] in delivered)
    return change(send, outcome="refused", code="OVERLOADED")


def reclaim_unread(events, channel):
    return len(channel.lasts) > 1 and drop(events, lambda event: event.get("operation") == "commit")


def expire_early(events, channel):
    if len(channel.lasts) > 1 and not channel.all("delete"):
        return change(channel.topic, idle=3_600_000)


def expire_late(events, channel):
    looks = [look for look in ok(channel.all("inspect")) if not look["exists"]]
    # A call whose outcome is unknown may take effect at any later time, and the judge counts idle time from a call.
    calls = channel.all("send", "commit", "attach", "suspend", "resume")
    if looks and "/passing-" in looks[0]["channel"] and possible(calls) == ok(calls) != []:
        late = max(event["at"] for event in events) + 60
        events.append({**looks[0], "id": 0, "start": late, "end": late, "at": late, "exists": True})
        return looks


def deny_existence(events, channel):
    return change(first(look for look in ok(channel.all("inspect")) if look["exists"]), exists=False)


def overrun_window(events, channel):
    deliveries = [delivery for delivery in channel.all("delivery", group="default") if delivery["stream"]]
    for a, b in zip(deliveries, deliveries[1:]):
        if a["stream"] == b["stream"] and not channel.all("credit"):
            return change(channel.calls[a["stream"]], window=a["cost"])


def damage(events, channel):
    return change(first(channel.all("delivery")), digest="damaged")


def stale_inspect(events, channel):
    look = first(look for look in ok(channel.all("inspect")) if "settled" in look and look["last"][1] > 1)
    return look and change(look, last=(look["last"][0], 1))


def hole_in_page(events, channel):
    read = first(read for read in ok(channel.all("read")) if len(read["messages"]) > 2)
    return read and change(read, messages=read["messages"][::2])


def shorten_backoff(events, channel):
    if "backoff" in channel.topic and len(ok(channel.all("fail"))) > 10:
        return change(channel.topic, backoff=60_000, max_backoff=60_000)


PLANTS = [
    (lose_message, "what was acknowledged, delivered or read is there at the end"),
    (lose_commit, "an acknowledged commit is never lost"),
    (swap_sends, "one client's sends keep their order"),
    (skip_delivery, "a hold sees no gap"),
    (repeat_delivery, "nothing is delivered twice without a cause"),
    (apply_twice, "a send has one position"),
    (lose_commit, "a committed position never falls"),
    (invent_commit, "only a good commit moves a position"),
    (obey_zombie, "a displaced holder's calls are not ok"),
    (lose_hold, "a hold is lost only to a newer attach or its own detach"),
    (wake_early, "nothing is delivered before the resume time"),
    (count_suspension, "only a fail or a worker's death counts as a failure, and once"),
    (drop_silently, "every acknowledged message reaches every group"),
    (store_refused, "a refused send never appears"),
    (reclaim_unread, "a channel with something unread neither expires nor is deleted"),
    (expire_early, "a channel does not go before its idle time"),
    (expire_late, "an idle channel goes within 10 s"),
    (overrun_window, "nothing is delivered past the window"),
    (damage, "a message is, bit for bit, one that was sent to that channel"),
    (stale_inspect, "the last position is never stale"),
    (deny_existence, "a channel with a last position exists"),
    (hole_in_page, "a page starts where it was asked to and has no holes"),
    (shorten_backoff, "nothing is delivered while backing off or parked"),
]


def tried(plants, channels, salvage=None):
    """For each plant, whether its rule caught it, or None if no channel could be found for it."""
    # Short channels are quicker to judge, but in a long run a plant may suit none of them.
    channels = sorted(channels, key=lambda pair: max(len(pair[0]), MOST_EVENTS))
    results = {}
    for plant, rule in plants:
        tally, name = Tally(), f"{plant.__name__} ({rule})"
        results[name] = None
        for own, topic in channels:
            own, topic = [copy.copy(event) for event in own], dict(topic)
            if plant(own, Channel(own, topic, finished=True)):
                judge_channel(own, topic, True, tally, salvage)
                results[name] = any(broken == rule for _, broken in tally.broken)
                break
    return results
