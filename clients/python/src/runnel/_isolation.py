"""Keeps apart the loans of channels that workers have died with, so that the right message is blamed.

All of a client's members share this, because they die together. `docs/protocol.md` has the rules.
"""

from __future__ import annotations

from .wire import runnel_pb2 as pb

# A last attempt begins no sooner than this after the latest other borrow, which may yet kill the process.
SETTLING = 1.0


class Isolation:
    def __init__(self) -> None:
        self._isolated: set[object] = set()
        self._last_attempt: object | None = None
        # Another channel has been taken since the last attempt, so there is no use in putting off more.
        self._is_broken = False
        self._settles_at = 0.0

    def declines(self, offer: pb.Offer) -> bool:
        if self._last_attempt is not None:
            return offer.isolated or not (offer.overdue or self._is_broken)
        return offer.isolated and bool(self._isolated) and not offer.overdue

    def begin(self, borrow: object, offer: pb.Offer, now: float) -> float:
        """Notes that an offer is being taken. Returns how many seconds the borrow has to wait first."""
        self.add(borrow, offer.isolated, offer.last_attempt)
        self._is_broken = not offer.last_attempt
        if offer.last_attempt:
            return max(self._settles_at - now, 0)
        self._settles_at = now + SETTLING
        return 0

    def has_rival(self, borrow: object) -> bool:
        """Whether another borrow is a last attempt, beside which there may be no isolated loan."""
        return self._last_attempt not in (None, borrow)

    def add(self, borrow: object, is_isolated: bool, is_last_attempt: bool) -> None:
        if is_isolated:
            self._isolated.add(borrow)
        if is_last_attempt:
            self._last_attempt = borrow

    def remove(self, borrow: object) -> None:
        self._isolated.discard(borrow)
        if self._last_attempt is borrow:
            self._last_attempt = None
