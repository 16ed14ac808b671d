"""Appends and follows: what they are on the wire, and what a follow answers with."""

from __future__ import annotations

import asyncio
import functools
import re
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass
from datetime import datetime
from typing import Literal, NamedTuple

from . import _limits as limits
from ._calls import Call
from ._engine import Engine
from ._errors import Refused
from ._limits import Duration, Headers
from ._values import (
    Form,
    Held,
    Message,
    PageStart,
    Position,
    dated_messages,
    form_from,
    generation_of,
    held_from,
    in_generation,
    position_from,
)
from .wire import runnel_pb2 as pb
from .wire.codes import Code

# A body, or a body and its headers.
Outgoing = bytes | str | tuple[bytes | str, Headers]
Mode = Literal["any", "existing", "new"]

_MODES = {"any": pb.Append.ANY, "existing": pb.Append.EXISTING, "new": pb.Append.NEW}
_CONTENT_TYPE = re.compile(rf"[\t -~]{{0,{limits.MAX_NAME_BYTES}}}")


class Producer(NamedTuple):
    """Lets a writer repeat an append even after a restart. Each epoch counts its appends from 0."""

    id: bytes | str
    epoch: int
    seq: int


@dataclass(frozen=True, slots=True)
class Followed:
    """The answer to a follow. It may stop short of `end`."""

    messages: list[Message]
    # The position before the first of them.
    after: Position
    # The channel's last position. It is None if a lease, or a follow that awaits creation, finds no channel.
    end: Position | None
    form: Form
    # For a lease.
    held: Held | None
    # The `generation` of the next follow.
    generation: int = 0

    @property
    def next_after(self) -> Position:
        """The `after` of the next follow, which brings its own generation."""
        after = PageStart(*(self.messages[-1].position if self.messages else self.after))
        after.generation = self.generation
        return after

    @property
    def is_finished(self) -> bool:
        """Whether the channel is closed, and this reaches its end."""
        return self.form.closed and self.next_after == self.end


def _followed(items: list[Message], answer: pb.Answer) -> Followed:
    wire = answer.followed
    return Followed(
        messages=dated_messages(items, wire.generation),
        after=in_generation(position_from(wire.after), wire.generation),
        end=in_generation(position_from(wire.end), wire.generation) if wire.HasField("end") else None,
        form=form_from(wire.form),
        held=held_from(wire.held) if wire.HasField("held") else None,
        generation=wire.generation,
    )


def put_messages(append: pb.Append, messages: bytes | str | Iterable[Outgoing]) -> None:
    size = 0
    if isinstance(messages, limits.BYTES | str):
        messages = [messages]
    elif isinstance(messages, Mapping | Set) or not isinstance(messages, Iterable):
        # Iterating over a mapping would store only its keys, and a set has no order.
        why = f"an append takes a body or a list of messages, not a {type(messages).__name__}"
        raise Refused(Code.BAD_REQUEST, why)
    for message in messages:
        body, headers = message if isinstance(message, tuple) and len(message) == 2 else (message, ())
        size += limits.APPENDED_OVERHEAD if append.messages else 0
        size += limits.fill(append.messages.add(), body, headers)
        if size > limits.MAX_MESSAGE_BYTES or len(append.messages) > limits.MAX_APPENDED:
            why = f"an append may have {limits.MAX_MESSAGE_BYTES} bytes in {limits.MAX_APPENDED} messages"
            raise Refused(Code.MESSAGE_TOO_LARGE, why)


def put_form(
    form: pb.Form,
    content_type: str,
    close: bool,
    expires: Duration | datetime | None,
    abandon_after: Duration | None,
) -> None:
    if not isinstance(content_type, str) or not _CONTENT_TYPE.fullmatch(content_type):
        why = f"a content type must be printable ASCII of at most {limits.MAX_NAME_BYTES} bytes"
        raise Refused(Code.BAD_REQUEST, why)
    form.content_type, form.closed = content_type, limits.flag("close", close)
    if isinstance(expires, datetime):
        form.expires_at = limits.moment(expires)
    elif expires is not None:
        form.ttl = limits.millis(expires)
    if abandon_after is not None:
        form.abandon_after = limits.millis(abandon_after)
        # On the wire, 0 means never.
        if not form.abandon_after:
            raise Refused(Code.BAD_REQUEST, "`abandon_after` must be more than 0")


def put_conditions(
    append: pb.Append,
    mode: Mode,
    order: bytes | str,
    producer: Producer | None,
    expected_last: Position | Literal["any"],
) -> None:
    if mode not in _MODES:
        raise Refused(Code.BAD_REQUEST, f"a mode is one of {', '.join(_MODES)}")
    append.mode, append.order = _MODES[mode], _short("an order", order, 0)
    if expected_last is None:
        # `inspect` gives None for a channel that does not exist, and that must not turn the condition off.
        raise Refused(
            Code.BAD_REQUEST, '`expected_last` must be a Position, Position() for no channel, or "any"'
        )
    if expected_last != "any":
        limits.put_position(append.expected_last, expected_last)
    if producer is not None:
        append.producer.id = _short("a producer's id", producer.id, 1)
        append.producer.epoch = limits.integer("a producer's epoch", producer.epoch)
        append.producer.seq = limits.integer("a producer's seq", producer.seq)


def generation_for(named: int | None, *positions: object) -> int | None:
    """The generation that the caller has named, or else the earliest of those that its positions bring."""
    if named is not None:
        return limits.integer("a generation", named)
    given = (it.position if isinstance(it, Message) else it for it in positions)
    return min((generation_of(it) or 0 for it in given if isinstance(it, Position)), default=0) or None


def put_generation(wire: pb.Call, named: int | None, position: Message | Position) -> None:
    """Has the position of a skip or a commit checked against restores and salvages."""
    if (generation := generation_for(named, position)) is not None:
        wire.generation = generation


def _short(what: str, value: bytes | str, shortest: int) -> bytes:
    encoded = limits.data(what, value)
    if not shortest <= len(encoded) <= limits.MAX_NAME_BYTES:
        raise Refused(Code.BAD_REQUEST, f"{what} must have {shortest} to {limits.MAX_NAME_BYTES} bytes")
    return encoded


def reading(channel: str, topic: str, after: object, generation: int | None, await_creation: bool) -> pb.Call:
    """What the calls of a follow and a tail have in common, apart from their start."""
    wire = limits.call_on(channel, topic)
    # `await_creation` lets a reader start before the writer. The gain was not measured, and no journal
    # entry is about it. It is off because a misspelt name would wait instead of being refused. Turn it on
    # when the writer may not have begun.
    wire.follow.await_creation = limits.flag("await_creation", await_creation)
    if generation is None and isinstance(after, PageStart):
        generation = after.generation
    if generation is not None:
        wire.follow.generation = limits.integer("a generation", generation)
    return wire


def put_start(wire: pb.Call, after: Position | Literal["end"] | None) -> None:
    if after == "end":
        wire.follow.at_end.SetInParent()
    elif after is not None:
        limits.put_position(wire.follow.after, after)


def follow(
    engine: Engine,
    wire: pb.Call,
    after: Position | Literal["end"] | None,
    wait: Duration,
    max_bytes: int,
    timeout: float | None,
) -> asyncio.Future[Followed]:
    """Makes a follow, whose timeout counts from the end of its wait."""
    wait_ms = limits.millis(wait)
    if limits.MAX_WAIT_MS < wait_ms < limits.NEVER:
        raise Refused(Code.BAD_REQUEST, "a follow can wait 30 s at most; use `tail` to wait for longer")
    wire.follow.wait = min(wait_ms, limits.MAX_WAIT_MS)
    wire.follow.max_bytes = limits.integer("max_bytes", max_bytes, 0, limits.MAX_UINT32)
    put_start(wire, after)
    call, seconds = Call(wire, functools.partial(_followed, engine.items)), wire.follow.wait / 1000
    return engine.ask(
        call, seconds + (engine.settings.timeout if timeout is None else limits.seconds(timeout))
    )
