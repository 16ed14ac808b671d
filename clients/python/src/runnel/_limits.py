"""The limits that both ends of a connection know, and the units of the wire.

Whatever passes the checks here fits in a frame, so one bad call can't cost a client its connection.
"""

from __future__ import annotations

import math
import re
from collections.abc import Iterable
from datetime import datetime, timedelta

from ._errors import Refused
from .wire import runnel_pb2 as pb
from .wire.codes import Code

MAX_FRAME_BYTES = 4 << 20
MAX_MESSAGE_BYTES = 1 << 20
MAX_HEADERS = 64
MAX_NAME_BYTES = 255
MAX_AWAITED = 65_535
MAX_APPENDED = 10_000
# What each message of an append but the first counts for beside its bytes.
APPENDED_OVERHEAD = 16
MAX_WAIT_MS = 30_000
DEFAULT_WINDOW = 256 << 10
MAX_WINDOW = 16 << 20
# What a message costs its hold's window beside its bytes.
MESSAGE_OVERHEAD = 64
MAX_UINT32 = (1 << 32) - 1
# Every number on the wire but NEVER is below NUMBER_LIMIT.
NUMBER_LIMIT = 1 << 53
NEVER = (1 << 64) - 1

DEFAULT = "default"
_LABEL = re.compile(rf"[A-Za-z0-9._-]{{1,{MAX_NAME_BYTES}}}")

# Seconds. `math.inf` means never.
Duration = float | timedelta


def millis(span: Duration) -> int:
    """Rounded up, so that a wait never ends earlier than was asked."""
    seconds = span.total_seconds() if isinstance(span, timedelta) else span
    if seconds * 1000 >= NUMBER_LIMIT or span == timedelta.max:
        return NEVER
    # Rounding to microseconds first keeps 1.1 s from becoming 1,101 ms.
    return math.ceil(round(max(seconds, 0) * 1000, 3))


def suspension(end: Duration | datetime) -> pb.Suspend:
    if isinstance(end, datetime):
        return pb.Suspend(until=millis(end.timestamp()))
    return pb.Suspend(duration=millis(end))


def label(kind: str, name: str) -> bytes:
    """The name of a topic or a group."""
    if not _LABEL.fullmatch(name):
        message = f"a {kind}'s name must be 1 to {MAX_NAME_BYTES} letters, digits, '.', '_' or '-'"
        raise Refused(Code.BAD_NAME, message)
    return name.encode()


def text(what: str, name: str, shortest: int) -> bytes:
    try:
        encoded = name.encode()
    except UnicodeEncodeError:
        raise Refused(Code.BAD_NAME, f"{what} must be UTF-8") from None
    if not shortest <= len(encoded) <= MAX_NAME_BYTES:
        message = f"{what} must have {shortest} to {MAX_NAME_BYTES} bytes, and this one has {len(encoded)}"
        raise Refused(Code.BAD_NAME, message)
    return encoded


def call_in(topic: str, group: str | None = None) -> pb.Call:
    """A call in a topic, which has no channel and no kind yet."""
    wire = pb.Call()
    if topic != DEFAULT:
        wire.topic = label("topic", topic)
    if group is not None:
        wire.group = label("group", group)
    return wire


def call_on(channel: str, topic: str, group: str | None = None) -> pb.Call:
    """A call on a channel, which has no kind yet."""
    wire = call_in(topic, group)
    wire.channel = text("a channel's name", channel, 1)
    return wire


def fill(send: pb.Send, body: bytes | str, headers: Iterable[tuple[str, bytes | str]]) -> int:
    """Puts a message in a send, and returns its size. A topic's own limit is the node's to enforce."""
    send.body = body = body.encode() if isinstance(body, str) else body
    size = len(body)
    for name, value in headers:
        header = send.headers.add(name=name, value=value.encode() if isinstance(value, str) else value)
        size += len(name.encode()) + len(header.value)
        if len(send.headers) > MAX_HEADERS:
            raise Refused(Code.MESSAGE_TOO_LARGE, f"a message may have {MAX_HEADERS} headers")
    if size > MAX_MESSAGE_BYTES:
        message = f"a message may have {MAX_MESSAGE_BYTES} bytes with its headers, and this one has {size}"
        raise Refused(Code.MESSAGE_TOO_LARGE, message)
    return size
