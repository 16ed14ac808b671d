"""Records what clients ask and get back, for `runnel check`. The format is in docs/history.md.

Each call is written as unknown before it is made, and again when it ends, and each line is flushed, so the
file stays true if the process is killed. Bodies must be unique within a channel.
"""

from __future__ import annotations

import hashlib
import json
import os
import time
from collections.abc import Callable
from typing import Any

from ._errors import Error, Refused
from ._limits import DEFAULT, NEVER
from ._values import Held, Message
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Topic
from .wire.codes import Code

__all__ = ["History", "now"]

FORMAT = 1
_EPOCH_NS = time.time_ns() - time.monotonic_ns()

_REASONS = {
    None: "released",
    Code.CLOSED: "released",
    Code.DISPLACED: "displaced",
    Code.LOAN_ENDED: "loan_ended",
    Code.LOAN_OVERRUN: "overrun",
}

Fields = dict[str, Any]


def now() -> int:
    """Microseconds since the Unix epoch, from a clock that never goes back."""
    return (_EPOCH_NS + time.monotonic_ns()) // 1000


class History:
    """A file of events. Give it to any number of clients as `history=`, and each process its own.

    The arguments are the header's tolerances and patience, in seconds. If one process has all the clients,
    make `clock_tolerance` 0, which is stricter.
    """

    def __init__(
        self,
        path: str | os.PathLike[str],
        *,
        clock_tolerance: float = 0.001,
        cluster_tolerance: float = 0.4,
        patience: float = 10.0,
    ) -> None:
        self._file = open(path, "w", encoding="utf-8", buffering=1)  # noqa: SIM115
        self._pid = os.getpid()
        self.write(
            "header",
            format=FORMAT,
            clock_tolerance_us=round(clock_tolerance * 1e6),
            cluster_tolerance_us=round(cluster_tolerance * 1e6),
            patience_us=round(patience * 1e6),
        )

    def topic(self, topic: Topic) -> None:
        """Records a topic's settings, from `client.admin.topics()`. Each topic that is used needs this."""
        self.write(
            "topic",
            name=topic.name,
            groups=[group.name for group in topic.groups],
            idle_ms=None if topic.idle == NEVER else topic.idle,
            history_ms=None if topic.history == NEVER else topic.history,
            max_attempts=topic.max_attempts,
            backoff_ms=topic.backoff,
            max_backoff_ms=topic.max_backoff,
        )

    def fault(self, kind: str, detail: str = "") -> None:
        """A fault such as `crash` begins now, and lasts until `healed`."""
        self.write("fault", at=now(), kind=kind, detail=detail)

    def healed(self) -> None:
        """Every fault so far is over. Also call it when a run starts on a healthy cluster."""
        self.write("healed", at=now())

    def end(self) -> None:
        """Until now, the clients took what they were given."""
        self.write("end", at=now())

    def write(self, line: str, /, **fields: object) -> None:
        """Writes any line of the format. A forked child writes nothing, since the file is its parent's."""
        if os.getpid() == self._pid:
            self._file.write(json.dumps({line: fields}, separators=(",", ":")) + "\n")

    def close(self) -> None:
        """Close the clients first."""
        self._file.close()

    def recorder(self, client: str) -> Recorder:
        return Recorder(self, client)

    def __enter__(self) -> History:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Recorder:
    """One client's part of a history."""

    def __init__(self, history: History, client: str) -> None:
        self._history, self._client = history, client
        self._last_call = 0
        self._last_hold = 0

    def tape(self, attach: pb.Call) -> Tape:
        self._last_hold += 1
        return Tape(self._history, self._last_hold, self._subject(attach))

    def begin(self, wire: pb.Call, tape: Tape | None) -> Callable[[pb.Answer | Error], None] | None:
        """Records that a call is being made, and returns what records its ending."""
        kind = wire.WhichOneof("kind") or ""
        fields = _fields(kind, wire, tape.number if tape else None)
        # A token without a tape is a lease's, for which the format has no place.
        if fields is None or (wire.token and tape is None):
            return None
        operations = {kind: fields}
        if tape and wire.suspend.HasField("commit"):
            operations = {
                "commit": {"hold": tape.number, "position": _position(wire.suspend.commit)},
                **operations,
            }
        call, first = {**self._subject(wire), "start": now()}, self._last_call + 1
        self._last_call += len(operations)

        def write(ending: pb.Answer | Error | None) -> None:
            end = call["start"] if ending is None else now()
            for number, (key, values) in enumerate(operations.items(), first):
                operation = {key: {**values, "outcome": _outcome(key, ending)}}
                self._history.write("call", **call, number=number, end=end, operation=operation)

        write(None)
        return write

    def join(self, join: pb.Call, loan: pb.Loan, room: int) -> None:
        self._history.write(
            "join",
            client=self._client,
            member=loan.member,
            topic=join.topic.decode() or DEFAULT,
            group=join.group.decode() or DEFAULT,
            prefix=join.join.prefix.decode(),
            room=room,
            deadline_ms=loan.deadline,
            turn=loan.turn,
            at=now(),
        )

    def leave(self, member: int) -> None:
        self._history.write("leave", client=self._client, member=member, at=now())

    def loan(self, wire: pb.Call, held: Held, member: int, since: int) -> Tape:
        """The application gets a loan whose offer was taken at `since`."""
        tape = self.tape(wire)
        answer = {"committed": "{}-{}".format(*held.committed), "token": held.token, "member": member}
        attach = {"group": wire.group.decode() or DEFAULT, "hold": tape.number, "outcome": {"ok": answer}}
        self._history.write(
            "call", **self._subject(wire), start=since, end=now(), operation={"attach": attach}
        )
        return tape

    def gone(self) -> None:
        self._history.write("gone", client=self._client, at=now())

    def _subject(self, wire: pb.Call) -> Fields:
        return {
            "client": self._client,
            "topic": wire.topic.decode() or DEFAULT,
            "channel": wire.channel.decode(),
        }


class Tape:
    """One hold's part of a history."""

    def __init__(self, history: History, number: int, subject: Fields) -> None:
        self.number = number
        self._history, self._subject = history, {**subject, "hold": number}

    def delivery(self, message: Message) -> None:
        life, seq = message.position
        self._write("delivery", position=f"{life}-{seq}", body=_digest(message.body))

    def hand_back(self) -> None:
        self._write("hand_back")

    def end(self, code: Code | None) -> None:
        """Without a code, the application let go of it."""
        self._write("hold_end", reason=_REASONS.get(code, "lost"))

    def _write(self, line: str, **fields: object) -> None:
        self._history.write(line, **self._subject, at=now(), **fields)


def _digest(body: bytes) -> int:
    return int.from_bytes(hashlib.sha256(body).digest()[:6], "big")


def _position(position: pb.Position) -> str:
    return f"{position.life}-{position.seq}"


def _fields(kind: str, wire: pb.Call, hold: int | None) -> Fields | None:
    """What the format has of a call, or None if it has no place for it."""
    group = wire.group.decode()
    by = {"hold": hold} if hold else {"group": group} if group else "every_group"
    match kind:
        case "send":
            return {"body": _digest(wire.send.body)}
        case "attach":
            return {"group": group or DEFAULT, "hold": hold} if hold else None
        case "extend":
            return {"hold": hold, "deadline_ms": wire.extend}
        case "commit":
            return {"hold": hold, "position": _position(wire.commit)}
        case "suspend":
            suspend = wire.suspend
            end = {"until_ms": suspend.until} if suspend.HasField("until") else {"for_ms": suspend.duration}
            return {"by": by, "end": end}
        case "resume":
            return {"by": by}
        case "fail" | "detach":
            return {"hold": hold}
        case "read":
            return {"start": _start(wire.read), "limit": wire.read.limit}
        case "inspect":
            return {}
        case "delete":
            return {"force": wire.delete.force}
    return None


def _start(read: pb.Read) -> object:
    match read.WhichOneof("start"):
        case "from":
            return {"from": _position(getattr(read, "from"))}
        case "since":
            return {"since_ms": read.since}
        case "last":
            return {"last": read.last}
    return "oldest"


def _outcome(kind: str, ending: pb.Answer | Error | None) -> object:
    if isinstance(ending, pb.Answer):
        return {"ok": None if kind == "commit" else _answer(ending)}
    return {"refused": ending.code.name} if isinstance(ending, Refused) else "unknown"


def _answer(answer: pb.Answer) -> Fields | None:
    match answer.WhichOneof("kind"):
        case "sent":
            return {"position": _position(answer.sent)}
        case "held":
            return {"committed": _position(answer.held.committed), "token": answer.held.token}
        case "paused":
            return _paused(answer.paused)
        case "page":
            page = answer.page
            messages = [{"position": _position(m.position), "body": _digest(m.body)} for m in page.messages]
            return {"messages": messages, "end": _position(page.end)}
        case "channel":
            info = answer.channel
            first, last = _position(info.first), _position(info.last)
            return {
                "exists": info.exists,
                "first": first,
                "last": last,
                "groups": [*map(_group, info.groups)],
            }
    return None


def _group(group: pb.GroupInfo) -> Fields:
    holder = {"holder": group.holder} if group.HasField("holder") else {}
    committed, paused = _position(group.committed), _paused(group.paused)
    return {"name": group.name, "committed": committed, "unread": group.unread, "paused": paused, **holder}


def _paused(paused: pb.Paused) -> Fields:
    return {
        "suspended_until_ms": paused.suspended_until,
        "retry_at_ms": paused.retry_at,
        "attempts": paused.attempts,
        "parked": paused.parked,
    }
