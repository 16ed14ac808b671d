"""What calls answer with. Each value owns its bytes, so keeping one never keeps the frame that it came in.

Fields that end in `_ms` are milliseconds since the Unix epoch on the cluster's clock.
"""

from __future__ import annotations

from dataclasses import dataclass
from datetime import datetime, timezone
from typing import NamedTuple

from .wire import runnel_pb2 as pb

# The generation for a position that is known to be from after the last restore or salvage, such as one that a
# send or a delivery has just given. A read or a follow from it is not checked.
ANY_GENERATION: int = 2**53 - 1


class Position(NamedTuple):
    """A message's place in its channel. Positions compare as they should, and so do their texts."""

    life: int = 0
    seq: int = 0

    def __str__(self) -> str:
        return f"{self.life:016}-{self.seq:016}"

    @staticmethod
    def parse(text: str) -> Position:
        """Reads `LIFE-SEQ`, such as `7-42`."""
        life, _, seq = text.partition("-")
        if not (text.isascii() and life.isdigit() and seq.isdigit()):
            raise ValueError(f"a position is LIFE-SEQ, such as 7-42, and {text!r} is not")
        return Position(int(life), int(seq))

    def next(self) -> Position:
        """The position that follows this one in the same life."""
        return Position(self.life, self.seq + 1)


class PageStart(Position):
    """A position with the generation of its answer, since a restore gives out positions again."""

    generation: int | None = None

    def __repr__(self) -> str:
        return repr(Position(*self))

    def next(self) -> Position:
        return in_generation(super().next(), self.generation)


def in_generation(position: Position, generation: int | None) -> Position:
    """An equal position that brings its generation to any call that takes it."""
    if not generation:
        return position
    dated = PageStart(*position)
    dated.generation = generation
    return dated


def generation_of(position: object) -> int | None:
    return position.generation if isinstance(position, PageStart) else None


def dated_messages(messages: list[Message], generation: int) -> list[Message]:
    """A copy of an answer's list, in which each position brings the answer's generation."""
    if generation:
        for message in messages:
            message.position = in_generation(message.position, generation)
    return messages.copy()


@dataclass(slots=True)
class Message:
    """One message of a channel."""

    position: Position
    body: bytes
    # Names may repeat. `dict(message.headers)` keeps the last of each.
    headers: tuple[tuple[str, bytes], ...]
    time_ms: int
    # The hold's round in which it was delivered. 0 if it was read.
    round: int

    @property
    def text(self) -> str:
        """The body, as UTF-8."""
        return self.body.decode()

    @property
    def time(self) -> datetime:
        """When the broker took it."""
        return datetime.fromtimestamp(self.time_ms / 1000, timezone.utc)


@dataclass(frozen=True, slots=True)
class Paused:
    """Why a group gets no deliveries from a channel. All zero if it does."""

    suspended_until_ms: int
    # The end of the back-off after a `fail`.
    retry_at_ms: int
    # Failures since the position last advanced.
    attempts: int
    # The attempts are used up, and only `resume` helps.
    parked: bool


@dataclass(frozen=True, slots=True)
class Held:
    """A hold as the broker described it, at the attach or when messages were handed back."""

    # Unique in the shard and higher for each attach, so it can fence writes to other systems.
    token: int
    # Delivery starts after this position.
    committed: Position
    # Rises whenever what is uncommitted is handed back. Within a round no message comes twice.
    round: int
    paused: Paused


@dataclass(frozen=True, slots=True)
class Finished:
    """The channel is closed, and its messages have all been taken or committed, up to `end`."""

    end: Position


@dataclass(frozen=True, slots=True)
class Form:
    """What one life of a channel has beyond its messages."""

    content_type: str = ""
    # It takes no more messages.
    closed: bool = False
    # It may go before its topic's `idle`: after so many milliseconds without activity, or at a time.
    ttl_ms: int | None = None
    expires_at_ms: int | None = None
    # It closes by itself after so many milliseconds without a send or an append.
    abandon_after_ms: int | None = None
    # It has closed in that way, so its writer may not have finished.
    abandoned: bool = False


@dataclass(frozen=True, slots=True)
class Page:
    """A run of a channel's messages, and the channel's last position when it was read."""

    messages: list[Message]
    end: Position
    # Store it with any of these positions that you store, and give both to a later `read` or `replay`.
    generation: int = 0

    @property
    def next_start(self) -> Position | None:
        """Where the next page starts, or `None` if this one reaches the end."""
        if self.messages and self.messages[-1].position < self.end:
            start = PageStart(*self.messages[-1].position.next())
            start.generation = self.generation
            return start
        return None


@dataclass(frozen=True, slots=True)
class GroupInfo:
    """Where one group stands in a channel."""

    committed: Position
    unread: int
    # The name of the holder's client.
    holder: str | None
    paused: Paused
    # Why the latest of `paused.attempts` failed. It is empty if no reason was given.
    failure_reason: str = ""


@dataclass(frozen=True, slots=True)
class Location:
    """Where a channel lives."""

    shard: int
    leader: int | None
    nodes: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Stats:
    """A client's counters. Follows are neither queued nor in flight, because they wait on purpose."""

    # How often a node that the client had been connected to has been connected to again.
    reconnects: int
    # How often a call has had to be sent again, after a failover, a reconnect or an overload.
    retries: int
    # The calls that wait in the client now: for a leader, for an overload to pass, or to be written.
    queued_calls: int
    # The calls that have been written to a leader, and now wait for its answer.
    calls_in_flight: int


@dataclass(frozen=True, slots=True)
class ChannelInfo:
    """A channel as it is now."""

    name: str
    exists: bool
    # The oldest message that is held, and the newest that was sent.
    first: Position | None
    last: Position | None
    # The latest send, commit or attach.
    active_at_ms: int
    # About the size of the messages that some group has not committed, and a time before which none was sent.
    unread_bytes: int
    unread_since_ms: int
    groups: dict[str, GroupInfo]
    location: Location
    form: Form
    # Store it with any of these positions that you store.
    generation: int = 0


def position_from(wire: pb.Position) -> Position:
    return Position(wire.life, wire.seq)


def message_from(wire: pb.Message, round: int) -> Message:
    position, headers = wire.position, wire.headers
    pairs = tuple((header.name, header.value) for header in headers) if headers else ()
    return Message(Position(position.life, position.seq), wire.body, pairs, wire.time, round)


def paused_from(wire: pb.Paused) -> Paused:
    return Paused(wire.suspended_until, wire.retry_at, wire.attempts, wire.parked)


def held_from(wire: pb.Held) -> Held:
    return Held(wire.token, position_from(wire.committed), wire.round, paused_from(wire.paused))


def form_from(wire: pb.Form) -> Form:
    ttl = wire.ttl if wire.HasField("ttl") else None
    expires_at = wire.expires_at if wire.HasField("expires_at") else None
    return Form(wire.content_type, wire.closed, ttl, expires_at, wire.abandon_after or None, wire.abandoned)


def channel_from(wire: pb.ChannelInfo) -> ChannelInfo:
    def dated(position: pb.Position) -> Position:
        return in_generation(position_from(position), wire.generation)

    groups = {
        group.name: GroupInfo(
            dated(group.committed),
            group.unread,
            group.holder if group.HasField("holder") else None,
            paused_from(group.paused),
            group.failure_reason,
        )
        for group in wire.groups
    }
    return ChannelInfo(
        name=wire.name.decode(),
        exists=wire.exists,
        first=dated(wire.first) if wire.HasField("first") else None,
        last=dated(wire.last) if wire.HasField("last") else None,
        active_at_ms=wire.active_at,
        unread_bytes=wire.unread_bytes,
        unread_since_ms=wire.unread_since,
        groups=groups,
        location=Location(wire.shard, wire.leader or None, tuple(wire.nodes)),
        form=form_from(wire.form),
        generation=wire.generation,
    )
