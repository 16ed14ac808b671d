"""The limits that both ends of a connection know, and the units of the wire.

Whatever passes the checks here fits in a frame, so one bad call can't cost a client its connection.
"""

from __future__ import annotations

import math
import re
from collections.abc import Iterable, Mapping
from datetime import datetime, timedelta, timezone

from ._errors import Refused
from ._values import Message, Position
from .wire import runnel_pb2 as pb
from .wire.codes import Code

MAX_MESSAGE_BYTES = 1 << 20
MAX_HEADERS = 64
MAX_NAME_BYTES = 255
MAX_APPENDED = 10_000
# What each message of an append but the first counts for beside its bytes.
APPENDED_OVERHEAD = 16
MAX_WAIT_MS = 30_000
MAX_LEASE_MS = 3_600_000
DEFAULT_WINDOW = 256 << 10
MAX_WINDOW = 16 << 20
MAX_REASON_BYTES = 256
MAX_UINT32 = (1 << 32) - 1
# Every number on the wire but NEVER is below NUMBER_LIMIT.
NUMBER_LIMIT = 1 << 53
NEVER = (1 << 64) - 1

DEFAULT = "default"
_LABEL = re.compile(rf"[A-Za-z0-9._-]{{1,{MAX_NAME_BYTES}}}")
_HEADERS_RULE = "headers must be a mapping or a list of (name, value) pairs, and each name must be text"

# Seconds. `math.inf` means never.
Duration = float | timedelta
Headers = Mapping[str, bytes | str] | Iterable[tuple[str, bytes | str]]
BYTES = bytes | bytearray | memoryview


def integer(what: str, value: int, least: int = 0, most: int = NUMBER_LIMIT - 1) -> int:
    """Refuses anything but a whole number within the bounds."""
    if not isinstance(value, int) or isinstance(value, bool) or not least <= value <= most:
        raise Refused(
            Code.BAD_REQUEST, f"{what} must be a whole number from {least} to {most}, not {value!r}"
        )
    return value


def flag(what: str, value: bool) -> bool:
    """Refuses anything but a bool. The text "false", for example, would otherwise count as true."""
    if not isinstance(value, bool):
        raise Refused(Code.BAD_REQUEST, f"`{what}` must be True or False, not {value!r}")
    return value


def seconds(span: Duration) -> float:
    """Converts a duration to seconds, and refuses one that is negative or not a number."""
    value = span.total_seconds() if isinstance(span, timedelta) else span
    # NaN fails every comparison, so this one must be negated.
    if not isinstance(value, int | float) or isinstance(value, bool) or not value >= 0:
        raise Refused(Code.BAD_REQUEST, f"a duration must be 0 or more seconds, or a timedelta, not {span!r}")
    return value


def millis(span: Duration) -> int:
    """Converts a duration to milliseconds, rounding up so that a wait never ends earlier than was asked."""
    value = seconds(span)
    if value * 1000 >= NUMBER_LIMIT or span == timedelta.max:
        return NEVER
    # Rounding to microseconds first keeps 1.1 s from becoming 1,101 ms.
    return math.ceil(round(value * 1000, 3))


def moment(time: datetime, *, round_down: bool = False) -> int:
    """Converts a time to milliseconds since the Unix epoch. Any earlier time counts as the epoch.

    An end is rounded up, so that nothing ends early. A start must be rounded down, as messages' times are.
    """
    if time.utcoffset() is None:
        # Python would take it for local time, which shifts a `datetime.utcnow()` by hours.
        raise Refused(Code.BAD_REQUEST, "a datetime needs a time zone, as in datetime.now(timezone.utc)")
    count, rest = divmod(time - datetime.fromtimestamp(0, timezone.utc), timedelta(milliseconds=1))
    return max(count + (bool(rest) and not round_down), 0)


def suspension(end: Duration | datetime) -> pb.Suspend:
    if isinstance(end, datetime):
        return pb.Suspend(until=moment(end))
    return pb.Suspend(duration=millis(end))


def position_of(of: Message | Position) -> tuple[int, int]:
    """The life and the seq of a `Position` or of a message's."""
    position = of.position if isinstance(of, Message) else of
    if not isinstance(position, tuple) or len(position) != 2:
        raise Refused(Code.BAD_REQUEST, f"{of!r} is not a Position; `Position.parse` reads one from text")
    life, seq = position
    if type(life) is int and type(seq) is int and 0 <= life | seq < NUMBER_LIMIT:
        return position
    return integer("a life", life), integer("a seq", seq)


def put_position(wire: pb.Position, of: Message | Position) -> None:
    wire.life, wire.seq = position_of(of)


def data(what: str, value: object) -> bytes:
    """Encodes text as UTF-8, copies a mutable buffer, and refuses anything else."""
    if isinstance(value, str):
        try:
            return value.encode()
        except UnicodeEncodeError:
            raise Refused(
                Code.BAD_REQUEST, f"{what} has half of a surrogate pair, which is not UTF-8"
            ) from None
    if isinstance(value, BYTES):
        return bytes(value)
    raise Refused(Code.BAD_REQUEST, f"{what} must be bytes or text, not {type(value).__name__}")


def label(kind: str, name: str) -> bytes:
    """The name of a topic or a group."""
    if not isinstance(name, str) or not _LABEL.fullmatch(name):
        message = f"a {kind}'s name must be 1 to {MAX_NAME_BYTES} letters, digits, '.', '_' or '-'"
        raise Refused(Code.BAD_NAME, message)
    return name.encode()


def text(what: str, name: str, shortest: int) -> bytes:
    if not isinstance(name, str):
        raise Refused(Code.BAD_NAME, f"{what} must be text, not {type(name).__name__}")
    try:
        encoded = name.encode()
    except UnicodeEncodeError:
        raise Refused(Code.BAD_NAME, f"{what} must be UTF-8") from None
    if not shortest <= len(encoded) <= MAX_NAME_BYTES:
        message = f"{what} must have {shortest} to {MAX_NAME_BYTES} bytes, and this one has {len(encoded)}"
        raise Refused(Code.BAD_NAME, message)
    return encoded


def topic_name(topic: str) -> bytes:
    return b"" if topic == DEFAULT else label("topic", topic)


def channel_name(channel: str) -> bytes:
    return text("a channel's name", channel, 1)


def call_in(topic: str, group: str | None = None) -> pb.Call:
    """A call in a topic, which has no channel and no kind yet."""
    wire = pb.Call(topic=topic_name(topic))
    if group is not None:
        wire.group = label("group", group)
    return wire


def call_on(channel: str, topic: str, group: str | None = None) -> pb.Call:
    """A call on a channel, which has no kind yet."""
    wire = call_in(topic, group)
    wire.channel = channel_name(channel)
    return wire


def message(body: object, headers: Headers) -> tuple[bytes, bytes]:
    """A send's body and headers, as the core takes them."""
    encoded = body if type(body) is bytes else data("a body", body)
    if headers == () and len(encoded) <= MAX_MESSAGE_BYTES:
        return encoded, b""
    send = pb.Send()
    _put_headers(send, headers, len(encoded))
    return encoded, send.SerializeToString()


def fill(send: pb.Send, body: object, headers: Headers) -> int:
    """Puts a message in a send, and returns its size."""
    send.body = encoded = data("a body", body)
    return _put_headers(send, headers, len(encoded))


def _put_headers(send: pb.Send, headers: Headers, size: int) -> int:
    """Takes the body's size, and returns the message's. A topic's own limit is the node's to enforce."""
    if isinstance(headers, str | BYTES) or not isinstance(headers, Iterable):
        raise Refused(Code.BAD_REQUEST, _HEADERS_RULE)
    for pair in headers.items() if isinstance(headers, Mapping) else headers:
        # A string of two letters would unpack as a name and a value.
        if not isinstance(pair, tuple | list) or len(pair) != 2 or not isinstance(pair[0], str):
            raise Refused(Code.BAD_REQUEST, _HEADERS_RULE)
        name, value = data("a header's name", pair[0]), data("a header's value", pair[1])
        send.headers.add(name=pair[0], value=value)
        size += len(name) + len(value)
        if len(send.headers) > MAX_HEADERS:
            raise Refused(Code.MESSAGE_TOO_LARGE, f"a message may have {MAX_HEADERS} headers")
    if size > MAX_MESSAGE_BYTES:
        message = f"a message may have {MAX_MESSAGE_BYTES} bytes with its headers, and this one has {size}"
        raise Refused(Code.MESSAGE_TOO_LARGE, message)
    return size


def failure(reason: str) -> pb.Fail:
    """Cuts a reason to what the broker keeps. No text is refused, since the attempt must be counted."""
    if not isinstance(reason, str):
        raise Refused(Code.BAD_REQUEST, f"a reason must be a string, not {type(reason).__name__}")
    kept = reason[:MAX_REASON_BYTES].encode(errors="replace")[:MAX_REASON_BYTES]
    return pb.Fail(reason=kept.decode(errors="ignore").encode())
