"""The record: one JSON object a line, stamped by one clock that never steps.

Times are seconds since the Unix epoch. A call starts before its bytes are written and ends after its answer is
read, so whatever the broker did for it happened between the two.
"""

import hashlib
import json
import time
from sys import intern

from .wire import VERDICTS, position

_EPOCH = time.time() - time.monotonic()


def now():
    return _EPOCH + time.monotonic()


def digest(message):
    """Names a message by all of its body and headers. No two sends have the same."""
    state = hashlib.blake2b(message.get("body", b""), digest_size=8)
    for header in message.get("headers", ()):
        state.update(b"\0" + header.get("name", b"") + b"\0" + header.get("value", b""))
    return state.hexdigest()


def summary(kind, answer):
    """What is kept of an ok answer."""
    if kind == "sent":
        return {"position": position(answer)}
    if kind == "held":
        committed = position(answer.get("committed"))
        return {"token": answer["token"], "committed": committed, "round": answer.get("round", 0)}
    if kind == "paused":
        return {"paused": answer}
    if kind == "appended":
        return {"verdict": VERDICTS[answer.get("verdict", 0)], "last": position(answer.get("end"))}
    if kind in ("page", "followed"):
        messages = [(position(m["position"]), digest(m)) for m in answer.get("messages", ())]
        return {"messages": messages, "last": position(answer.get("end"))}
    if kind == "channel":
        groups = {
            group["name"].decode(): {
                "committed": position(group.get("committed")),
                "unread": group.get("unread", 0),
                "holder": group["holder"].decode() if "holder" in group else None,
                "paused": group.get("paused", {}),
            }
            for group in answer.get("groups", ())
        }
        return {"exists": bool(answer.get("exists")), "last": position(answer.get("last")), "groups": groups}
    return {}


class Record:
    def __init__(self, path):
        self.file = open(path, "w")

    def write(self, kind, **fields):
        self.file.write(json.dumps({"kind": kind, "at": now(), **fields}, default=repr) + "\n")

    def expect(self, promise, what, wanted, got):
        """Notes a single case whose right answer is known beforehand."""
        self.write("expectation", promise=promise, what=what, wanted=wanted, got=got)


def load(path):
    def compact(pairs):
        # Millions of events repeat the same few strings.
        return {
            intern(key): intern(value) if type(value) is str else tuple(value) if type(value) is list else value
            for key, value in pairs
        }

    with open(path) as file:
        return list(map(json.JSONDecoder(object_pairs_hook=compact).decode, file))
