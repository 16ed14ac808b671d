"""What docs/operate/disasters.md says holds after a salvage, and what is left of a salvaged channel for the other rules.

Shards that kept a majority get no allowance at all. The remaining copy may be a deposed leader's, and then has
calls that were retried with its successor. Those take effect as that copy has them, whatever the successor answered.
"""

import math

from .channel import ok
from .client import ENDS_A_HOLD
from .wire import NEVER


def seen_before(events, time):
    """The acknowledgments and deliveries up to that time."""
    sightings = [e for e in events if e["kind"] == "delivery" or e.get("operation") == "send" and "position" in e]
    return [event for event in sightings if event["at"] < time]


def remains(events, topic, salvage, require):
    """Judges a salvaged channel's break. Returns its events without what was lost, or None if that is unknown."""
    for call in events:
        if call.get("forgotten"):
            require("salvage", "a hold from before is over", call["outcome"] != "ok", call)
    if topic["history"] != NEVER:
        # It can't be read back, so only one that was first used afterwards is judged.
        return events if events[0].get("start", 0) > salvage["start"] else None

    calls = [event for event in events if event["kind"] == "call"]
    safe = -math.inf if calls[0]["shard"] in salvage["emptied"] else salvage["safe"]
    final = {
        digest: tuple(position) for call in calls if call.get("final") for position, digest in call.get("messages", ())
    }
    old = seen_before(events, salvage["start"])
    retried = [call for call in calls if call["tries"] > 1 and safe < call["at"] < salvage["start"]]
    doubtful = {call["digest"] for call in retried if "digest" in call}
    kept = [event["position"] for event in old if event["digest"] in final and event["digest"] not in doubtful]
    lost = [event for event in old if event["digest"] not in final]
    newest_kept = max(kept, default=(0, 0))
    for event in old:
        if event["at"] < safe:
            require("salvage", "what the remaining copy had is kept", event["digest"] in final, event)
    for event in lost:
        require("salvage", "only a channel's last messages are lost", event["position"] > newest_kept, event)
    if lost and final and not kept:
        higher = min(final.values())[0] > max(event["position"][0] for event in lost)
        # A first message that the remaining copy alone had keeps its life.
        unseen = doubtful | {call.get("digest") for call in calls if call["outcome"] == "unknown"}
        if unseen.isdisjoint(final):
            require("salvage", "a channel that is born again has a higher life", higher, lost[0], min(final.values()))
    fresh = {
        attach["token"] for attach in ok(calls) if attach["operation"] == "attach" and attach["end"] > salvage["start"]
    }
    for event in events:
        if event["kind"] == "delivery" and event["at"] > salvage["start"]:
            require("salvage", "only a new hold is delivered to", event["token"] in fresh, event)

    # What was answered after the remaining copy was last known to be current may or may not have happened.
    rest = []
    for event in events:
        operation = event.get("operation")
        if event.get("forgotten") or operation == "read" and event["start"] < salvage["start"] < event["at"]:
            continue
        if event["at"] < safe or event["at"] > salvage["start"] or event["kind"] == "forgotten":
            rest.append(event)
            continue
        if event.get("lost") or event.get("code") in ENDS_A_HOLD:
            rest.append({**event, "kind": "forgotten", "operation": "forgotten"})
        if event.get("digest") in doubtful:
            rest += [{**event, "outcome": "unknown"}] * (operation == "send")
        elif event.get("outcome") == "refused" and event["tries"] == 1:
            rest += [event] * (operation == "send")
        elif "digest" in event:
            if event["digest"] in final:
                rest.append(event if operation else {**event, "stream": None})
        elif operation in ("attach", "commit", "suspend", "resume", "fail", "detach"):
            rest.append({**event, "outcome": "unknown"})
    return rest
