"""The rules for holds, pauses and lives: promises 5, 6 and 8, and `fail`."""

import bisect
import math

from .channel import CLOCK_ERROR, Highest, ok, over_by, possible
from .wire import NEVER

EXPIRY_SLACK = 10


def newest_wins(channel, require):
    for group in channel.groups:
        attaches = channel.all("attach", group=group)
        # A call's `token` is the one presented, but an attach's is the one granted.
        newest = Highest(((attach["end"], attach["token"], attach) for attach in ok(attaches)), floor=0)
        for attach in ok(attaches):
            token, earlier = newest.before(attach["start"])
            require("5", "a later attach gets a higher token", attach["token"] > token, earlier, attach)

        calls = channel.all("commit", "suspend", "fail", "reattach", "extend", "detach", group=group)
        for call in calls:
            token, attach = newest.before(call["start"])
            if 0 < call["token"] < token and call["operation"] != "detach":
                require("5", "a displaced holder's calls are not ok", call["outcome"] != "ok", attach, call)

        for delivery in channel.all("delivery", group=group):
            if send := channel.sends.get(delivery["digest"]):
                token, attach = newest.before(send["start"])
                rule = "a displaced holder gets nothing that was sent afterwards"
                require("5", rule, delivery["token"] >= token, attach, send, delivery)

        losses = [event for event in channel.all("interrupt", group=group) if event["lost"]]
        losses += [call for call in calls if call.get("code") in ("DISPLACED", "HOLD_LOST")]
        detaches = channel.all("detach", group=group)
        # A loan has more ways to end, for which loans.py has the rules.
        loans = {attach["token"] for attach in ok(attaches) if "loan" in attach}
        for loss in (loss for loss in losses if loss["token"] not in loans):
            causes = [a for a in possible(attaches) if a["outcome"] == "unknown" or a["token"] > loss["token"]]
            causes += [detach for detach in detaches if detach["token"] == loss["token"]]
            caused = any(cause["start"] < loss["at"] for cause in causes)
            require("5", "a hold is lost only to a newer attach or its own detach", caused, loss)

        told = {event["token"] for event in losses + detaches + channel.all("forgotten", group=group)}
        settled = [look for look in channel.all("inspect", group=group) if "settled" in look]
        # The drain's own attaches come so close to the end that their victims may not have heard yet.
        if channel.finished and settled:
            token, _ = newest.before(settled[0]["start"])
            for attach in ok(attaches):
                if attach["token"] < token and len(settled) > 1:
                    require("5", "the old holder is told", attach["token"] in told, attach)
        for look in settled:
            state = look.get("groups", {}).get(group, {})
            require("6", "after healing, holds get the rest unprompted", state.get("unread") == 0, look)
            require("inspect", "the holder is the newest", state.get("holder") == look["settled"], look)


def silence(channel, pause, until):
    """Yields each delivery that the broker can only have sent after the pause was answered, and whether it may be."""
    for delivery in channel.all("delivery", group=pause["group"]):
        if pause["end"] < delivery["at"] < pause["end"] + 10:
            causes = (channel.sends.get(delivery["digest"]), channel.calls.get(delivery["stream"]))
            afterwards = any(cause and cause["start"] > pause["end"] for cause in causes)
            if afterwards or delivery["client"] == pause["client"]:
                yield delivery, delivery["at"] >= until


def suspended_until(channel, suspend):
    """The time until which a suspension certainly stood."""
    overridden = channel.first_override(suspend, ("suspend", "resume"))
    return min(suspend["start"] + suspend["duration"] - CLOCK_ERROR, overridden)


def latest_resume_time(channel, suspend, look):
    """The latest resume time that `look` may show while `suspend` stands.

    A holder's suspension lasts at least as long as an operator's that is in force, and can lengthen it.
    """
    calls, resumes = [suspend], ok(channel.all("resume", group=suspend["group"]))
    for other in possible(channel.all("suspend", group=suspend["group"])):
        if bool(other["token"]) != bool(suspend["token"]) and other["start"] < look["end"]:
            operators, holders = (other, suspend) if suspend["token"] else (suspend, other)
            is_lifted = any(over_by(other) < r["start"] and r["end"] < suspend["start"] for r in resumes)
            if over_by(holders) > operators["start"] and not is_lifted:
                calls.append(other)
    return max(min(over_by(call), look["end"]) + call["duration"] for call in calls) + CLOCK_ERROR


def suspensions(channel, require):
    for suspend in ok(channel.all("suspend")):
        until = suspended_until(channel, suspend)
        for delivery, allowed in silence(channel, suspend, until):
            require("6", "nothing is delivered before the resume time", allowed, suspend, delivery)
        for look in ok(channel.all("inspect")):
            if suspend["end"] < look["start"] and look["end"] < until:
                shown = look["groups"][suspend["group"]]["paused"].get("suspended_until", 0) / 1000
                right = until <= shown <= latest_resume_time(channel, suspend, look)
                require("6", "inspect shows the resume time", right, suspend, look)


def possible_deaths(channel, group):
    """The times at which a member closed a connection while it may still have had a loan of this channel."""
    attaches = channel.all("attach", group=group)
    # Another attach ends a loan, and so does a pause. A suspension must not pass for a death that came after it.
    endings = ok(attaches + channel.all("suspend", "fail", group=group))
    deaths = []
    for loan in possible(attaches):
        if (time := min(loan.get("hang_ups", ()), default=math.inf)) < math.inf:
            ended = (call["end"] for call in endings if call["start"] > over_by(loan))
            if time < min(ended, default=math.inf):
                deaths.append(time)
    return deaths


def failures(channel, require):
    topic = channel.topic
    for group in channel.groups:
        fails = channel.all("fail", group=group)
        starts = [fail["start"] for fail in possible(fails)]
        shown = [(call, call["paused"]) for call in ok(fails + channel.all("suspend", group=group))]
        shown += [(look, look["groups"][group]["paused"]) for look in ok(channel.all("inspect"))]
        starts = sorted(starts + possible_deaths(channel, group))
        for call, paused in shown:
            counted = paused.get("attempts", 0) <= bisect.bisect(starts, call["end"])
            require("6", "only a fail or a worker's death counts as a failure, and once", counted, call)
        for fail in ok(fails) if "backoff" in topic else ():
            # A commit that was made before the fail has taken effect before it, even if it is answered later.
            commits = [c["start"] for c in possible(channel.all("commit", group=group)) if c["id"] > fail["id"]]
            cleared = min([channel.first_override(fail, ("resume",)), *commits])
            attempts, parked = fail["paused"].get("attempts", 0), bool(fail["paused"].get("parked"))
            if cleared > fail["end"]:
                require("fail", "a fail counts an attempt", attempts > 0, fail)
                require("fail", "the last attempt parks", parked == (attempts >= topic["max_attempts"]), fail)
            backoff = math.inf if parked else min(topic["backoff"] * 2 ** (attempts - 1), topic["max_backoff"]) / 1000
            for delivery, allowed in silence(channel, fail, min(fail["start"] + backoff - CLOCK_ERROR, cleared)):
                require("fail", "nothing is delivered while backing off or parked", allowed, fail, delivery)


def lives(channel, require):
    if channel.topic["idle"] == NEVER:
        return
    idle, (group,) = channel.topic["idle"] / 1000, channel.groups
    views = channel.views(group)
    deleted = possible(channel.all("delete"))
    for life, last in channel.lasts.items():
        born = min(time for time, position, _, _ in channel.sightings if position[0] == life)
        signs = [(time, event) for time, position, _, event in channel.sightings if position[0] > life]
        signs += [(call["end"], call) for call, committed in views if committed == (0, 0) and call["start"] > born]
        if not signs:
            continue
        dead, sign = min(signs, key=lambda pair: pair[0])
        was_read = channel.offered[group].before(dead)[0] >= (life, last)
        require("8", "a channel with something unread neither expires nor is deleted", was_read, (life, last), sign)

        activity = [send for position, send in channel.sent_at.items() if position[0] == life and send]
        began = min((send["start"] for send in activity), default=0)
        if not was_read or any(call["start"] < dead and over_by(call) > began for call in deleted):
            continue
        activity += [attach for attach in ok(channel.all("attach")) if attach["committed"][0] == life]
        finishing = [commit for commit in possible(channel.all("commit")) if commit["position"] >= (life, last)]
        activity.append(min(finishing, key=lambda commit: commit["start"]))
        latest = max(activity, key=lambda call: call["start"])
        alive = latest["start"] + idle - CLOCK_ERROR
        require("8", "a channel does not go before its idle time", dead >= alive, latest, sign)
        for suspend in ok(channel.all("suspend")):
            if born < suspend["start"] and suspend["end"] < alive:
                outlasted = dead >= suspended_until(channel, suspend)
                require("8", "a suspended channel does not go", outlasted, suspend, sign)

    stirrings = possible(channel.all("send", "commit", "attach", "suspend", "resume"))
    for look in ok(channel.all("inspect")):
        ends = [over_by(call) + call.get("duration", idle) for call in stirrings if call["start"] < look["end"]]
        if ends and look["start"] > max(ends) + EXPIRY_SLACK + CLOCK_ERROR:
            gone = not look["exists"] or look["groups"][group]["unread"]
            require("8", "an idle channel goes within 10 s", gone, look)


RULES = [newest_wins, suspensions, failures, lives]
