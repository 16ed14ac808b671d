"""The answer to an append, which is also part of the error of one whose condition was not met."""

from __future__ import annotations

import enum
from dataclasses import dataclass

from ._values import Position, in_generation, position_from
from .wire import runnel_pb2 as pb


class Verdict(enum.Enum):
    """What became of an append. Only the first two change the channel. See docs/reference/protocol.md."""

    ADDED = pb.Appended.ADDED
    CREATED = pb.Appended.CREATED
    EXISTS = pb.Appended.EXISTS
    REPEATED = pb.Appended.REPEATED
    OTHER_FORM = pb.Appended.OTHER_FORM
    IS_CLOSED = pb.Appended.IS_CLOSED
    OUT_OF_ORDER = pb.Appended.OUT_OF_ORDER
    STALE_EPOCH = pb.Appended.STALE_EPOCH
    EPOCH_BEGUN_LATE = pb.Appended.EPOCH_BEGUN_LATE
    GAP = pb.Appended.GAP
    WRONG_POSITION = pb.Appended.WRONG_POSITION
    # One that is newer than this library.
    UNRECOGNIZED = -1

    @classmethod
    def _missing_(cls, value: object) -> Verdict:
        return cls.UNRECOGNIZED


@dataclass(frozen=True, slots=True)
class Appended:
    """The answer to an append. If a condition was not met, it comes inside a `ConditionFailed`."""

    verdict: Verdict
    # The channel's last position after the call, and whether it is closed then.
    end: Position
    closed: bool
    # The producer's epoch with STALE_EPOCH, the seq that is due with GAP, and otherwise its highest.
    producer: int
    # Store it with `end` if you store that.
    generation: int = 0


def appended_from(wire: pb.Appended) -> Appended:
    end = in_generation(position_from(wire.end), wire.generation)
    return Appended(Verdict(wire.verdict), end, wire.closed, wire.producer, wire.generation)
